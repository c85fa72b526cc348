# Bug F6: fixed.
"""An actor's own thread takes items from a queue, and counts each in a memory map. The actor loses its node, and its
replay counts them again. Right: as many as were queued."""

from harness import *
from tools.pauses import *

import queue
import threading


@ray.remote
class Histogram:
    def __init__(self, path):
        self.bins, self.items = np.memmap(path, np.int64, "r+"), queue.Queue()
        threading.Thread(target=self._count, daemon=True).start()

    def _count(self):
        while True:
            self.bins[self.items.get()] += 1
            self.items.task_done()

    def add(self, item):
        self.items.put(item)

    def total(self):
        self.items.join()
        return int(self.bins.sum())


def main():
    start()
    np.zeros(4, np.int64).tofile(path := folder("maps") / "bins")
    histogram = Histogram.remote(path)
    for number in range(40):
        get(histogram.add.remote(number % 4))
        if number == 20:
            kill(node_of("actors", "Histogram"))
    return differs("totals", [outcome(histogram.total.remote()), int(np.fromfile(path, np.int64).sum())], [40, 40])


run(main)
