# Bug K2: fixed.
"""A plain counter has had more calls than its fallback keeps. An update replaces a library of over 64 MB that it has
loaded, and its node dies. No machine had a spare of that, so it waited for ever. It should come back."""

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
    os.truncate(library := own_library(), 65 << 20)
    counter = Counter.remote(library)
    calls = outgrow_fallback(counter, "Counter")
    upgrade(library)
    lose("Counter")
    return differs(answer(counter.work.remote()), calls + 1)


run(main)
