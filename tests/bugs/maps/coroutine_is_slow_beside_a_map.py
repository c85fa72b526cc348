# Bug F258: open, now and then.
# Symptom: "times slower"
"""An async actor has a writable map that it does not touch, and a coroutine of its own that takes items from a queue.
With no fault, that is over a hundred times slower than without the map. Right: under ten times."""

from harness import *
from tools.pauses import *

import asyncio


@ray.remote(num_cpus=0)
class Consumer:
    def __init__(self, path):
        self.table = path and np.memmap(path, "u1", "w+", shape=30 << 20)
        self.queue, self.worker = asyncio.Queue(), None

    async def consume(self):
        while True:
            await self.queue.get()
            await asyncio.sleep(0)
            self.queue.task_done()

    async def feed(self, count):
        self.worker = self.worker or asyncio.create_task(self.consume())
        for item in range(count):
            self.queue.put_nowait(item)
        await self.queue.join()


def time_s(path):
    get((consumer := Consumer.remote(path)).feed.remote(1))
    began_s = time.monotonic()
    get(consumer.feed.remote(500), 100)
    return time.monotonic() - began_s


def main():
    start()
    ratio = time_s(None if CONTROL else str(folder("map") / "table")) / time_s(None)
    print(f"{ratio:.0f} times slower")
    return ratio > 10


run(main)
