"""Upwell's own interface, used with values that no replay could repeat."""

import ctypes
import queue
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import upwell as ray
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.libraries.workload import Unrepeatable

WINDOW = 12


def native_entropy() -> int:
    draw = ctypes.c_uint32()
    ctypes.CDLL(None).getentropy(ctypes.byref(draw), ctypes.sizeof(draw))
    return draw.value


@ray.remote(num_cpus=0)
def echo(value: object) -> object:
    return value


@ray.remote(num_cpus=0)
def unwrap(refs: list[ray.ObjectRef]) -> object:
    return ray.get(refs[0])


@ray.remote(num_cpus=0)
def count_from(first: int) -> Iterator[int]:
    yield from range(first, first + WINDOW)


class EmptyRunFolder(Unrepeatable):
    def set_up(self) -> None:
        self.folder, self.draws = self.local, []

    def step(self, number: int) -> object:
        self.draws.append(native_entropy())
        return self.draws[-1]

    def finish(self) -> object:
        return self.draws


class HeldRefs(Unrepeatable):
    """Each draw is in nothing but a ref, for the next few steps."""

    def set_up(self) -> None:
        self.refs, self.draws = [], []

    def step(self, number: int) -> object:
        draw = native_entropy()
        value = np.full([1, 3000, 50_000][draw % 3], draw)
        ways = [ray.put, echo.remote, lambda value: unwrap.remote([ray.put(value)])]
        self.refs.append(ways[number % 3](value))
        if len(self.refs) > WINDOW:
            self.draws.append(ray.get(echo.remote(self.refs.pop(0)))[-1])
        return draw

    def finish(self) -> object:
        return self.draws + [value[-1] for value in ray.get(self.refs)]


class HeldViews(Unrepeatable):
    """Arrays that lie in the object store outlive their refs."""

    def set_up(self) -> None:
        self.views, self.draws = [], []

    def step(self, number: int) -> object:
        draw = native_entropy()
        self.views.append(ray.get(echo.remote(np.full(50_000, draw))))
        if len(self.views) > WINDOW:
            self.draws.append(self.views.pop(0)[-1])
        return draw

    def finish(self) -> object:
        return self.draws + [view[-1] for view in self.views]


class ChildLedgers(Unrepeatable):
    def set_up(self) -> None:
        self.ledger, self.draws = Ledger.remote(), []

    def step(self, number: int) -> object:
        draw = native_entropy()
        self.ledger.add.remote(draw)
        if draw % WINDOW == 0:
            self.draws, self.ledger = self.finish(), Ledger.options(name=str(draw)).remote()
        return draw

    def finish(self) -> object:
        return self.draws + ray.get(self.ledger.read.remote())


class HalfReadStreams(Unrepeatable):
    def set_up(self) -> None:
        self.items = []

    def step(self, number: int) -> object:
        if number % WINDOW == 0:
            self.first = native_entropy()
            self.stream = count_from.remote(self.first)
        self.items.append(ray.get(next(self.stream)))
        return self.first + number % WINDOW

    def finish(self) -> object:
        return self.items


class PendingFutures(Unrepeatable):
    def set_up(self) -> None:
        self.pool, self.futures = ThreadPoolExecutor(3), []

    def step(self, number: int) -> object:
        draw = native_entropy()
        ref = echo.remote(echo.remote(draw))
        self.futures.append(ref.future() if number % 2 else self.pool.submit(ray.get, ref))
        return draw

    def finish(self) -> object:
        return [future.result() for future in self.futures]


class ForwardingThread(Unrepeatable):
    def set_up(self) -> None:
        self.ledger, self.draws = Ledger.remote(), queue.Queue()
        threading.Thread(target=self.forward, daemon=True).start()

    def forward(self) -> None:
        while True:
            ray.get(self.ledger.add.remote(ray.put(self.draws.get())))
            self.draws.task_done()

    def step(self, number: int) -> object:
        self.draws.put(draw := native_entropy())
        return draw

    def finish(self) -> object:
        self.draws.join()
        return ray.get(self.ledger.read.remote())
