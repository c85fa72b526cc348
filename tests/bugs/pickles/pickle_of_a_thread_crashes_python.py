# Bug K357: fixed.
"""On Python 3.10 alone, an actor that has pickles has a thread that waits in a function of this shape. A checkpoint
crashes its worker. It should keep its process."""

import queue
import threading

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="pickle_every_call")
class Reader:
    def __init__(self):
        self.lines, self.items, self.seen = queue.Queue(), queue.Queue(), []
        self.lines.put("first")
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        while 1:
            line = self.lines.get()
            if not line:
                break
            words = self.items.get()
            for i in range(len(words)):
                if words[i][0] == "#":
                    del words[i:]
                    break
            if not words:
                continue
            for word in words:
                self.seen.append(word)

    def work(self):
        return sum(range(3_000_000))

    def pid(self):
        with ray.unrecorded():
            return os.readlink("/proc/self")


def main():
    start()
    reader = Reader.remote()
    first = answer(reader.pid.remote())
    keep_busy(reader)
    return differs(answer(reader.pid.remote()), first)


run(main)
