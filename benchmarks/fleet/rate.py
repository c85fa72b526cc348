"""Tasks that create 0.5 ms tasks on a fixed timetable, and read their results."""

import functools
import queue
import threading
import time
from typing import NamedTuple

import numpy as np

from ..training import clock
from ..training.engines import Engine
from ..training.work import spin
from . import histogram
from .notes import Notes

TASK_MS = 0.5
HOT_SHARE_OF_NODES = 0.1

SAMPLE = np.dtype([("due_s", "<f8"), ("returned_s", "<f8")])


class Timetable(NamedTuple):
    """One producer's calls. Times are on the wall clock, which the machines should agree on to a tenth of a second."""

    home: str
    seed: int
    first_due_s: float
    per_s: float
    count: int
    # A producer hands over to its successor this often.
    leg_s: float

    def expected_total(self) -> int:
        return int(answer(self.seed, np.arange(self.count, dtype=np.int64)).sum())


class Tally(NamedTuple):
    """What the producers that stayed on one node saw."""

    returned_each_second: np.ndarray
    overheads: np.ndarray


def node_rates(nodes: int, mean_per_s: float, skewed: bool) -> list[float]:
    """When `skewed`, half of all tasks arise on a tenth of the nodes, which are spread along the list."""
    if not skewed:
        return [mean_per_s] * nodes
    hot = range(0, nodes, round(1 / HOT_SHARE_OF_NODES))
    half = nodes * mean_per_s / 2
    return [half / len(hot) if index in hot else half / (nodes - len(hot)) for index in range(nodes)]


def answer(seed, number):
    return (seed + number * number) % 1_000_003


def work(seed: int, number: int) -> int:
    spin(TASK_MS)
    return answer(seed, number)


@functools.cache
def remotes(engine_name: str, declared: bool):
    engine = Engine(engine_name, declared)
    return (
        engine,
        engine.task(work, deterministic=True, num_cpus=1),
        engine.task(produce, deterministic=True, num_cpus=0),
    )


def produce(notes: Notes, declared: bool, timetable: Timetable, first: int):
    """Makes one leg's calls. Returns the sum of their results, and the next leg if there is one.

    It never waits for a result before making the next call. Another thread reads them in order, so a result that
    overtakes an earlier one is timed late.
    """
    engine, task, producer = remotes(notes.engine, declared)
    numbers = range(first, min(timetable.count, first + max(1, round(timetable.leg_s * timetable.per_s))))
    samples = np.zeros(len(numbers), SAMPLE)
    samples["due_s"] = timetable.first_due_s + np.array(numbers) / timetable.per_s
    refs, results = queue.SimpleQueue(), []

    def read() -> None:
        for index in range(len(numbers)):
            results.append(engine.api.get(refs.get()))
            samples["returned_s"][index] = clock.wall()

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    successor = None
    for number, due_s in zip(numbers, samples["due_s"].tolist(), strict=True):
        if (early_s := due_s - clock.wall()) > 0:
            time.sleep(early_s)
        refs.put(task.remote(timetable.seed, number))
        if number == numbers[len(numbers) * 3 // 4] and numbers.stop < timetable.count:
            successor = engine.near(timetable.home, producer).remote(notes, declared, timetable, numbers.stop)
    reader.join()
    if notes.node == timetable.home:
        notes.append("rate", samples)
    return sum(results), successor


def run_producers(notes: Notes, declared: bool, timetables: list[Timetable]) -> bool:
    """Runs one node's producers to their end. Returns whether every answer was right."""
    engine, _, producer = remotes(notes.engine, declared)
    legs = [engine.near(table.home, producer).remote(notes, declared, table, 0) for table in timetables]
    totals = [0] * len(legs)
    for index, leg in enumerate(legs):
        while leg is not None:
            total, leg = engine.api.get(leg)
            totals[index] += total
    return totals == [table.expected_total() for table in timetables]


def tally(notes: Notes, start_s: float, seconds: int, calm_s: float) -> Tally:
    """Overheads are of the calls that were due in the first `calm_s`. Of a call that was replayed, the first counts."""
    samples = np.sort(notes.take("rate", SAMPLE), order=["due_s", "returned_s"])
    samples = samples[np.unique(samples["due_s"], return_index=True)[1]]
    calm = samples[(samples["due_s"] >= start_s) & (samples["due_s"] < start_s + calm_s)]
    return Tally(
        np.histogram(samples["returned_s"] - start_s, np.arange(seconds + 1))[0],
        histogram.of((calm["returned_s"] - calm["due_s"]) * 1e3 - TASK_MS),
    )
