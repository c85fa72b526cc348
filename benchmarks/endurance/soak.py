"""Every kind of value and actor, made and dropped again and again under faults. Nothing should be left of them."""

import collections
import contextlib
import itertools
import os
import statistics
import threading
import time
from collections.abc import Callable, Iterator

import numpy as np
import psutil

import upwell
from upwell.util.placement_group import placement_group, remove_placement_group

from ..training import clusters
from ..training.report import Progress
from . import hour, testbed

ROUND_S = 0.5
PAUSE_S = 4.0
LARGE = 125_000
"""The length of an array of 1 MB."""


@upwell.remote(num_cpus=0)
class Buffer:
    def __init__(self) -> None:
        self.items: collections.deque[object] = collections.deque(maxlen=20)
        self.counter = itertools.count()

    def add(self, item: object) -> int:
        self.items.append((item, os.urandom(2000)))
        return next(self.counter)


@upwell.remote(deterministic=True)
def increment(array: np.ndarray) -> np.ndarray:
    return array + 1


@upwell.remote
def box(number: int) -> list[upwell.ObjectRef]:
    return [increment.remote(upwell.put(np.full(LARGE, number - 1)))]


@upwell.remote
def stream(number: int) -> Iterator[np.ndarray]:
    yield from itertools.repeat(np.full(LARGE // 10, number), 5)


# Each of these yields 0, 1, 2 and so on, as the cluster has given them back.


def small_values() -> Iterator[int]:
    window: collections.deque[upwell.ObjectRef] = collections.deque(maxlen=200)
    for number in itertools.count():
        window.extend(upwell.put((number, bytes(25_000))) for _ in range(20))
        yield upwell.get(window[-1])[0]


def lineage() -> Iterator[int]:
    state = upwell.put(np.full(LARGE, -1))
    while True:
        state = increment.remote(state)
        yield upwell.get(state)[0]


def nested_refs() -> Iterator[int]:
    for number in itertools.count():
        yield upwell.get(upwell.get(box.options(scheduling_strategy="SPREAD").remote(number))[0])[0]


def abandoned_streams() -> Iterator[int]:
    for number in itertools.count():
        yield upwell.get(next(stream.options(scheduling_strategy="SPREAD").remote(number)))[0]


def lasting_actors() -> Iterator[int]:
    buffers = [Buffer.options(scheduling_strategy="SPREAD", max_concurrency=n).remote() for n in (1, 1, 2, 2)]
    while True:
        item = [upwell.put(np.zeros(LARGE // 10)), bytes(20_000)]
        [count] = set(upwell.get([buffer.add.remote(item) for buffer in buffers]))
        yield count


def brief_actors() -> Iterator[int]:
    for number in itertools.count():
        group = placement_group([{"CPU": 0.1}])
        buffer = Buffer.options(placement_group=group, max_concurrency=1 + number % 2).remote()
        yield number + upwell.get(buffer.add.remote(np.zeros(LARGE)))
        time.sleep(4 * ROUND_S)
        remove_placement_group(group)


KINDS = small_values, lineage, nested_refs, abandoned_streams, lasting_actors, brief_actors


def pause(node: clusters.Node) -> None:
    process = psutil.Process(node.pid)
    process.suspend()
    time.sleep(PAUSE_S)
    process.resume()


def drain(node: clusters.Node) -> None:
    process = psutil.Process(node.pid)
    process.terminate()
    with contextlib.suppress(psutil.NoSuchProcess):
        testbed.until(lambda: process.status() == psutil.STATUS_ZOMBIE)


def measure(minutes: float = 30, fault_every_s: float = 30, seed: int = 1) -> dict:
    """Memory and disk while refs of every kind are made and dropped, and nodes are killed, paused and drained."""
    periods, is_over = round(60 * minutes / fault_every_s), threading.Event()
    if periods < 4:
        raise ValueError("the run must have time for four faults")
    rounds: dict[str, int] = {}
    problems: list[str] = []

    def repeat(kind: Callable[[], Iterator[int]]) -> None:
        try:
            for number, answer in enumerate(kind()):
                if answer != number:
                    raise ValueError(f"round {number} gave {answer}")
                rounds[kind.__name__] = number + 1
                if is_over.wait(ROUND_S):
                    return
        except Exception as error:
            problems.append(f"{kind.__name__}: {error!r}")

    with testbed.connected(cpus=2) as cluster:
        watch = hour.Watch(cluster, fault_every_s, seed, Progress(), [clusters.kill, pause, drain])
        threads = [threading.Thread(target=repeat, args=[kind], name=kind.__name__, daemon=True) for kind in KINDS]
        for thread in threads:
            thread.start()
        watch.pass_periods(periods)
        is_over.set()
        for thread in threads:
            thread.join(fault_every_s)
        problems += [f"{thread.name} hangs" for thread in threads if thread.is_alive()]
    # Levels swing from one fault to the next, so the last quarter of the run is compared with the second.
    quarters = watch.levels[periods // 4 : periods // 2], watch.levels[-(periods // 4) :]
    growth = {}
    for name in "memory", "disk":
        second, last = (statistics.fmean(level[f"{name}_mb"] for level in levels) for levels in quarters)
        growth[f"{name}_growth"] = round(last / second - 1, 3)
    met = max(growth.values()) <= hour.ALLOWED_GROWTH
    return {"rounds": rounds, "levels": watch.levels, **growth, "met": met, "problems": problems, "right": not problems}
