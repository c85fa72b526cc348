# Bug F6: fixed.
"""An actor's own coroutine takes items from a queue, and counts each in a memory map. The actor loses its node, and its
replay counts them again. Right: as many as were queued."""

from harness import *
from tools.pauses import *

import asyncio


@ray.remote
class Histogram:
    def __init__(self, path):
        self.bins, self.items, self.counter = np.memmap(path, np.int64, "r+"), asyncio.Queue(), None

    async def _count(self):
        while True:
            item = await self.items.get()
            await asyncio.sleep(0.01)
            self.bins[item] += 1
            self.items.task_done()

    async def add(self, item):
        self.counter = self.counter or asyncio.create_task(self._count())
        self.items.put_nowait(item)

    async def total(self):
        await self.items.join()
        return int(self.bins.sum())


def main():
    start()
    np.zeros(4, np.int64).tofile(path := folder("maps") / "bins")
    histogram = Histogram.remote(path)
    node = node_of("actors", "Histogram")
    for number in range(40):
        get(histogram.add.remote(number % 4))
        if number == 20:
            until(lambda: np.fromfile(path, np.int64).sum() > 10)
            kill(node)
    return differs("totals", [outcome(histogram.total.remote()), int(np.fromfile(path, np.int64).sum())], [40, 40])


run(main)
