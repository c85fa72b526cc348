# Bug K5: fixed.
"""An actor counts values in a dict, with `np.nan` for the missing ones. A checkpoint copies that float, so the
recovered actor cannot find the key, and counts from 0. It should go on. The state is plain data."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Tally:
    def __init__(self):
        self.counts = {}

    def add(self, text):
        value = float(text) if text else np.nan
        self.counts[value] = self.counts.get(value, 0) + 1
        return self.counts[value]

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    tally = Tally.remote()
    assert get([tally.add.remote("") for _ in range(5)]) == [1, 2, 3, 4, 5]
    keep_busy(tally)
    lose("Tally")
    return differs(answer(tally.add.remote("")), 6)


run(main)
