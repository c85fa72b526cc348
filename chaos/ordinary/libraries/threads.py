"""Threads and event loops that race."""

import asyncio
import queue
import random
import threading
import time
from itertools import count

import numpy as np

from chaos.ordinary.libraries.workload import Unrepeatable


class LoopInThread(Unrepeatable):
    def set_up(self) -> None:
        self.loop, self.orders = self.new_loop(), []
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def new_loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.new_event_loop()

    async def race(self) -> list[int]:
        order = []

        async def run(runner: int) -> None:
            await asyncio.to_thread(time.sleep, random.random() / 200)
            order.append(runner)

        await asyncio.gather(*map(run, range(4)))
        return order

    def step(self, number: int) -> object:
        self.orders.append(asyncio.run_coroutine_threadsafe(self.race(), self.loop).result())
        return self.orders[-1]

    def finish(self) -> object:
        return self.orders


class UvloopInThread(LoopInThread):
    def new_loop(self) -> asyncio.AbstractEventLoop:
        import uvloop

        return uvloop.new_event_loop()


class Prefetchers(Unrepeatable):
    def set_up(self) -> None:
        self.batches, self.taken = queue.Queue(3), []
        for source in range(3):
            threading.Thread(target=self.fill, args=(source,), daemon=True).start()

    def fill(self, source: int) -> None:
        for number in count():
            np.sort(np.random.rand(20_000))
            self.batches.put((source, number))

    def step(self, number: int) -> object:
        self.taken.append(self.batches.get())
        return self.taken[-1]

    def finish(self) -> object:
        return self.taken


class DaskThreads(Unrepeatable):
    def set_up(self) -> None:
        self.orders = []

    def step(self, number: int) -> object:
        import dask

        order = []

        def work(part: int) -> None:
            np.sort(np.random.default_rng(part).random(20_000))
            order.append(part)

        dask.compute(*map(dask.delayed(work), range(6)), scheduler="threads", num_workers=3)
        self.orders.append(order)
        return order

    def finish(self) -> object:
        return self.orders


class TrioNursery(Unrepeatable):
    def set_up(self) -> None:
        self.orders = []

    async def race(self) -> list[int]:
        import trio

        order = []

        async def run(runner: int) -> None:
            await trio.to_thread.run_sync(time.sleep, 0.002)
            order.append(runner)

        async with trio.open_nursery() as nursery:
            for runner in range(4):
                nursery.start_soon(run, runner)
        return order

    def step(self, number: int) -> object:
        import trio

        self.orders.append(trio.run(self.race))
        return self.orders[-1]

    def finish(self) -> object:
        return self.orders
