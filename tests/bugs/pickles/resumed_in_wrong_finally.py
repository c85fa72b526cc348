# Bug K6: fixed.
"""A thread waits in a `finally` on its way to a `break`. The compiler has made a copy of that line for each way out,
and the recovered thread is put in another, so it goes round its loop again. It should stop at the end marker."""

import queue
import threading

from harness import *
from tools.checkpoints import *


@ray.remote
class Consumer:
    def __init__(self):
        self.items, self.acks, self.taken = queue.Queue(), queue.Queue(), []
        threading.Thread(target=self.consume, daemon=True).start()

    def consume(self):
        while True:
            item = self.items.get()
            try:
                if item == "":
                    continue
                if item == "end":
                    break
                self.taken.append(item)
            finally:
                self.acks.get()

    def feed(self, *items):
        for item in items:
            self.items.put(item)

    def acknowledge(self):
        self.acks.put(None)
        time.sleep(0.5)
        return self.taken

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    consumer = Consumer.remote()
    consumer.feed.remote("a", "end", "not for it")
    assert get(consumer.acknowledge.remote()) == ["a"]
    keep_busy(consumer)
    lose("Consumer")
    return differs(answer(consumer.acknowledge.remote()), ["a"])


run(main)
