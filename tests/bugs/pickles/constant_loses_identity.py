# Bug K5: fixed.
"""An actor keeps one of its script's constants, and tests it by `is`. A checkpoint copies the string, so the test is
false after a recovery. It should stay true. The state is plain data."""

from harness import *
from tools.checkpoints import *

OPEN, CLOSED = "open", "closed"


@ray.remote
class Gate:
    def __init__(self):
        self.state = OPEN

    def admits(self):
        return self.state is OPEN

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    gate = Gate.remote()
    assert get(gate.admits.remote())
    keep_busy(gate)
    lose("Gate")
    return differs(answer(gate.admits.remote()), True)


run(main)
