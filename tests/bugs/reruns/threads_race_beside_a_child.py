# Bug R540: open.
# Symptom: "got ActorDiedError"
"""A threaded actor keeps a child process, so it has no cuts. Its replies hold a clock that C has read, which differs in
its replay, and it is dead for good. It should go on with what it had shown."""

import ctypes
import threading

from _tools import *


@ray.remote(max_concurrency=2)
class Pair:
    def __init__(self):
        self.barrier, self.seen, self.child = threading.Barrier(2), [], subprocess.Popen(["sleep", "100"])

    def meet(self):
        self.barrier.wait()
        ctypes.CDLL(None).clock_gettime(time.CLOCK_REALTIME, now := (ctypes.c_long * 2)())
        self.seen.append(now[1])
        return now[1]

    def read(self):
        return sorted(self.seen)


def main():
    start()
    pair = Pair.remote()
    shown = sorted(get([pair.meet.remote(), pair.meet.remote()]))
    kill(node_of("actors", "Pair"))
    return differs(answer(pair.read.remote()), shown)


run(main)
