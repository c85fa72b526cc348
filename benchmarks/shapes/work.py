"""The tasks and the actor that the shapes are made of."""

import functools
import time

from benchmarks.training.engines import Engine
from benchmarks.training.work import spin

LITTER = 1000

# How many times this process has run `counted_successor`. No result that is checked depends on it.
_runs_here = 0


class Remotes:
    """The tasks, as the engine's remote functions. Each that makes tasks takes `key`, to find these in its worker."""

    def __init__(self, engine_name: str, declared: bool):
        engine = Engine(engine_name, declared)
        task = functools.partial(engine.task, deterministic=True)
        self.key, self.get = (engine_name, declared), engine.api.get
        self.successor, self.counted_successor = task(successor), task(counted_successor)
        self.ends, self.busy = task(ends), task(busy)
        self.fibonacci, self.comb = task(fibonacci), task(comb)
        self.parent, self.caller = task(parent, num_cpus=0), engine.task(caller, num_cpus=0)
        self.counter = engine.actor(Counter, deterministic=True)


remotes = functools.cache(Remotes)


def successor(number: int) -> int:
    return number + 1


def counted_successor(number: int) -> int:
    global _runs_here
    _runs_here += 1
    return number + 1


def ends(data: bytes) -> tuple[int, bytes, bytes]:
    return len(data), data[:8], data[-8:]


def busy(number: int, seconds: float) -> int:
    """A long one sleeps, so that it holds its core in the engine's books only, and slows nothing else."""
    time.sleep(seconds) if seconds >= 1 else spin(seconds * 1e3)
    return number + 1


def fibonacci(key: tuple, n: int) -> int:
    tasks = remotes(*key)
    return n if n < 2 else sum(tasks.get([tasks.fibonacci.remote(key, n - 1), tasks.fibonacci.remote(key, n - 2)]))


def comb(key: tuple, depth: int) -> int:
    tasks = remotes(*key)
    return depth and sum(tasks.get([tasks.successor.remote(0), tasks.comb.remote(key, depth - 1)]))


def parent(key: tuple, first: int, litters: int) -> tuple[int, int]:
    """The sum of its children's results, and how many of them ran in its own process."""
    tasks, before, total = remotes(*key), _runs_here, 0
    child = tasks.counted_successor
    for start in range(first, first + litters * LITTER, LITTER):
        total += sum(tasks.get([child.remote(number) for number in range(start, start + LITTER)]))
    return total, _runs_here - before


def caller(key: tuple, counter, calls: int) -> list[int]:
    return [remotes(*key).get(counter.add.remote()) for _ in range(calls)]


class Counter:
    def __init__(self):
        self._count = 0

    def add(self) -> int:
        self._count += 1
        return self._count
