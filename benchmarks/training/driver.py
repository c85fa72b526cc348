"""Starts the actors and the chains of rollouts, paces the learner, and writes down what happens."""

import itertools
import math
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from . import model, work
from .collector import Collector, NoCollector
from .engines import Engine
from .record import FinalStates, Record, Spool, Update
from .report import Progress

MAX_REPLAY_SHARDS = 16
WARM_UP_EPISODES = 2
UPDATE_PERIOD_S = 0.5
FETCH_PERIOD_S = 2.0
POLL_PERIOD_S = 0.1
# How long the run waits for something that should happen, before it calls that a failure.
PATIENCE_S = 120.0


class Window(NamedTuple):
    """The measured part of a run, on the driver's clock. Every simulator has work throughout."""

    start_s: float
    end_s: float
    fault_s: float | None
    surviving_share: float


class Outcome(NamedTuple):
    record: Record
    samples: np.ndarray
    window: Window


def reserved_cpus(simulators: int, nodes: dict[str, float]) -> float:
    """A whole CPU for each simulator, or less if after losing a node they would hold every CPU and starve the tasks."""
    crowd = math.ceil(simulators / max(1, len(nodes) - 1))
    return math.floor(100 * min(1, max(0, min(nodes.values()) - 1) / crowd)) / 100


class Periodic:
    """Does a chore again and again, in a thread of its own so that a stalled chore stalls nothing else."""

    def __init__(self, chore: Callable[[], None], period_s: float, failures: list[str]):
        self._chore, self._period_s, self._failures = chore, period_s, failures
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._repeat, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopping.set()
        self._thread.join()

    def _repeat(self) -> None:
        try:
            while not self._stopping.wait(self._period_s):
                self._chore()
        except Exception as error:
            self._failures.append(_failure(self._chore.__name__, error))


def _failure(what: str, error: Exception) -> str:
    last_line = str(error).strip().rpartition("\n")[2]
    return f"{what} raised {type(error).__name__}: {last_line}"


class Driver:
    def __init__(self, engine: Engine, declared: bool, seed: int, simulators: int, progress: Progress, lasting=False):
        """A `lasting` run takes no timings and keeps its record on disk, so that only the engine could grow."""
        self._engine, self._api, self._progress = engine, engine.api, progress
        self._collector = NoCollector() if lasting else Collector(engine)
        self._nodes = engine.living_nodes()
        shards, new_list = min(len(self._nodes), MAX_REPLAY_SHARDS), Spool if lasting else list
        self._record = Record(seed, shards, [new_list() for _ in range(simulators)], new_list())
        setup = work.Setup(engine.name, declared, seed, self._collector.folder)

        def start(cls, node: str, cpus: float, *args):
            return engine.near(node, engine.actor(cls, deterministic=True, num_cpus=cpus)).remote(*args)

        nodes = list(self._nodes)
        homes = list(itertools.islice(itertools.cycle(nodes), simulators))
        cpus = reserved_cpus(simulators, self._nodes)
        with engine.batch():
            self._simulators = [start(work.Simulator, home, cpus, setup, index) for index, home in enumerate(homes)]
        self._services = work.Services(
            learner=start(work.Learner, nodes[-1], 0, setup),
            shards=[start(model.ReplayShard, nodes[index], 0, seed, index) for index in range(self._record.shards)],
        )
        weights = self._get(self._services.learner.weights.remote())
        rollout = work.remotes(engine.name, declared).rollout
        # The simulator of each rollout that is awaited. Only the first of a chain is told where to run.
        with engine.batch():
            self._pending = {
                engine.near(home, rollout).remote(simulator, setup, self._services, index, 0, weights, 0, 0): index
                for index, (simulator, home) in enumerate(zip(self._simulators, homes, strict=True))
            }

    def run(
        self,
        seconds: float,
        fault: Callable[[], float] | None,
        start_at_s: float = 0,
        until: Callable[[], bool] = lambda: False,
    ) -> Outcome:
        """`fault` strikes half way and returns when it did. `start_at_s` is wall-clock time. `until` cuts it short."""
        record = self._record
        updates = Periodic(self._update, UPDATE_PERIOD_S, record.failures)
        fetches = Periodic(self._collector.fetch, FETCH_PERIOD_S, record.failures)
        self._follow("warming up", PATIENCE_S, until=self._is_warm)
        self._follow("waiting for the start", start_at_s - time.time())
        start_s = time.monotonic()
        self._follow("running", seconds / 2, until)
        fault_s = fault() if fault else None
        self._follow("running after the fault" if fault else "running", start_s + seconds - time.monotonic(), until)
        end_s = time.monotonic()
        updates.stop()
        try:
            self._wind_down()
        except Exception as error:
            record.failures.append(_failure("ending the run", error))
        fetches.stop()
        samples = self._collector.finish()
        surviving_share = sum(self._engine.living_nodes().values()) / sum(self._nodes.values())
        return Outcome(record, samples, Window(start_s, end_s, fault_s, surviving_share))

    def _get(self, refs):
        return self._api.get(refs, timeout=PATIENCE_S)

    def _is_warm(self) -> bool:
        return all(len(self._record.episodes[index]) >= WARM_UP_EPISODES for index in self._pending.values())

    def _follow(self, phase: str, seconds: float, until: Callable[[], bool] = lambda: False) -> None:
        """Records episodes as they end. The rollouts go on whether or not the driver keeps up."""
        deadline_s = time.monotonic() + seconds
        while self._pending and not until() and (left_s := deadline_s - time.monotonic()) > 0:
            refs = list(self._pending)
            ready, _ = self._api.wait(refs, num_returns=len(refs), timeout=min(left_s, POLL_PERIOD_S))
            for ref in ready:
                self._take(self._pending.pop(ref), ref)
            self._progress.show(phase, self._record)

    def _take(self, index: int, ref: work.Ref) -> None:
        try:
            episode, successor = self._get(ref)
        except Exception as error:
            self._record.failures.append(_failure(f"a rollout of simulator {index}", error))
            return
        self._record.episodes[index].append(episode)
        if successor is not None:
            self._pending[successor] = index

    def _update(self) -> None:
        refs = [shard.sample.remote() for shard in self._services.shards]
        receipt, *samples = self._get([self._services.learner.learn.remote(*refs), *refs])
        checksums = [model.checksum(fragment) for _, fragment in samples]
        self._record.updates.append(Update([receipt for receipt, _ in samples], checksums, receipt))

    def _wind_down(self) -> None:
        learner, shards = self._services
        self._record.stop = self._get(learner.stop.remote())
        self._follow("finishing the last episodes", PATIENCE_S)
        self._record.failures += [f"a rollout of simulator {index} never ended" for index in self._pending.values()]
        self._record.final = FinalStates(
            simulators=self._get([simulator.state.remote() for simulator in self._simulators]),
            shards=self._get([shard.state.remote() for shard in shards]),
            learner=self._get(learner.state.remote()),
        )
