"""The tasks and the actor that the shapes are made of."""

import collections
import functools
import random
import time
import zlib

from benchmarks.training.engines import Engine
from benchmarks.training.work import spin

LITTER = 1000
ITEM_BYTES = 4_000
ITEMS_KEPT = 256
ITEMS_PER_SAMPLE = 32
ADDS_PER_SAMPLE = 10


class Remotes:
    """The tasks, as the engine's remote functions. Each that makes tasks takes `key`, to find these in its worker."""

    def __init__(self, engine_name: str, declared: bool):
        engine = Engine(engine_name, declared)
        task = functools.partial(engine.task, deterministic=True)
        self.key, self.get = (engine_name, declared), engine.api.get
        self.successor = task(successor)
        self.ends, self.busy = task(ends), task(busy)
        self.fibonacci, self.comb = task(fibonacci), task(comb)
        self.parent, self.caller = task(parent, num_cpus=0), engine.task(caller, num_cpus=0)
        self.counter = engine.actor(Counter, deterministic=True)
        self.delegate, self.rotate = task(delegate), task(rotate)
        self.buffer, self.writer = engine.actor(Buffer, deterministic=True), engine.task(writer)


remotes = functools.cache(Remotes)


def successor(number: int) -> int:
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


def parent(key: tuple, first: int, litters: int) -> int:
    """The sum of its children's results."""
    tasks, total = remotes(*key), 0
    for start in range(first, first + litters * LITTER, LITTER):
        total += sum(tasks.get([tasks.successor.remote(number) for number in range(start, start + LITTER)]))
    return total


def caller(key: tuple, counter, calls: int) -> list[int]:
    return [remotes(*key).get(counter.add.remote()) for _ in range(calls)]


def delegate(key: tuple, first: int, children: int) -> list:
    return [remotes(*key).successor.remote(number) for number in range(first, first + children)]


def rotate(data: bytes) -> bytes:
    return data[1:] + data[:1]


def writer(key: tuple, shards: list, seed: int, items: int) -> int:
    """The sum of the checksums of what it added."""
    get, rng, total = remotes(*key).get, random.Random(seed), 0
    hot = rng.choices(shards, [1 / rank for rank in range(1, len(shards) + 1)], k=items)
    for count, shard in enumerate(hot, 1):
        item = rng.randbytes(ITEM_BYTES)
        total += zlib.crc32(item)
        get(shard.add.remote(item))
        if count % ADDS_PER_SAMPLE == 0:
            assert all(zlib.crc32(item) == checksum for item, checksum in get(shard.sample.remote(count)))
    return total


class Buffer:
    def __init__(self):
        self._items, self._total = collections.deque(maxlen=ITEMS_KEPT), 0

    def add(self, item: bytes) -> None:
        self._items.append((item, checksum := zlib.crc32(item)))
        self._total += checksum

    def sample(self, seed: int) -> list[tuple[bytes, int]]:
        return random.Random(seed).sample(self._items, min(ITEMS_PER_SAMPLE, len(self._items)))

    def total(self) -> int:
        return self._total


class Counter:
    def __init__(self):
        self._count = 0

    def add(self, busy_ms: float = 0) -> int:
        if busy_ms:
            spin(busy_ms)
        self._count += 1
        return self._count
