# Bug F6: fixed.
"""An actor with threads counts 20 calls in a memory map, and loses its node in the last. The replay adds to what the
file already holds. Right: it counts 20."""

from harness import *
from tools.pauses import *

import numpy as np

pause = Pause(DIR)


@ray.remote(max_concurrency=2)
class Histogram:
    def __init__(self, path):
        self.bins = np.memmap(path, np.int64, "w+", shape=1)

    def add(self, is_last):
        self.bins[0] += 1
        if is_last:
            pause()

    def read(self):
        return int(self.bins[0])


def main():
    start()
    histogram = Histogram.remote(folder("counts") / "bins")
    for _ in range(19):
        get(histogram.add.remote(False))
    last = histogram.add.remote(True)
    pause.kill_node()
    return differs("count", outcome(last) or outcome(histogram.read.remote()), 20)


run(main)
