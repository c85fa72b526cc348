# Bug R511: fixed.
"""Threads of an actor wait in C, by `poll` and `usleep`, and do not try again if that is interrupted. The output
snapshot that goes with a reply interrupted them. Each should last for as long as it was meant to."""

import ctypes
import threading

from harness import *


@ray.remote(max_concurrency=2)
class Waiter:
    def __init__(self):
        self.results, libc = [], ctypes.CDLL(None)
        for wait in lambda: libc.poll(None, 0, 3000), lambda: libc.usleep(3_000_000):
            threading.Thread(target=self.time, args=(wait,)).start()

    def time(self, wait):
        began_s = time.monotonic()
        self.results.append((wait(), time.monotonic() - began_s >= 3))

    def tell(self):
        return self.results


def main():
    start(1)
    waiter = Waiter.remote()
    until(lambda: len(get(waiter.tell.remote())) == 2)
    return differs(get(waiter.tell.remote()), [(0, True)] * 2)


run(main)
