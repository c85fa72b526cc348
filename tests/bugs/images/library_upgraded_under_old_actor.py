# Bug K2: fixed.
"""A plain counter has had more calls than its fallback keeps. A routine update replaces a library that it has loaded,
and its node dies. No node can restore its image, so it waits for ever. It should come back."""

import ctypes

from harness import *
from tools.checkpoints import *


@ray.remote
class Counter:
    def __init__(self, library):
        self.library, self.calls = ctypes.CDLL(library), 0

    def work(self, batch=b""):
        self.calls += 1
        return self.calls


def main():
    start()
    library = own_library()
    counter = Counter.remote(library)
    calls = outgrow_fallback(counter, "Counter")
    upgrade(library)
    lose("Counter")
    return differs(answer(counter.work.remote()), calls + 1)


run(main)
