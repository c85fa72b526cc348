"""The driver's end of the side channel."""

import math
import secrets
import tempfile
import time
from collections.abc import Iterator
from typing import Any

import numpy as np

from . import trace
from .engines import Engine

FETCH_TIMEOUT_S = 10


class Machine:
    """One machine's samples so far. They wait on disk, so that a long run does not fill the driver's memory."""

    def __init__(self) -> None:
        self.spool = tempfile.TemporaryFile()  # noqa: SIM115 - it lives as long as this object
        self.best_round_trip_s = math.inf
        self.clock_ahead_s = 0.0

    def append(self, offset: int, excerpt: trace.Excerpt, asked_s: float, answered_s: float) -> None:
        self.spool.write(excerpt.samples[self.spool.tell() - offset :])
        if answered_s - asked_s < self.best_round_trip_s:
            self.best_round_trip_s = answered_s - asked_s
            self.clock_ahead_s = excerpt.now_s - (asked_s + answered_s) / 2

    def samples(self) -> np.ndarray:
        self.spool.seek(0)
        samples = np.fromfile(self.spool, trace.SAMPLE)
        samples["at_s"] -= self.clock_ahead_s
        return samples


class Collector:
    def __init__(self, engine: Engine):
        # The same path on every machine, whatever its nodes' environments say.
        self.folder = f"/dev/shm/upwell-training-{secrets.token_hex(8)}"
        self._engine = engine
        self._read = engine.task(trace.read, num_cpus=0)
        self._remove = engine.task(trace.remove, num_cpus=0)
        self._machines: dict[str, Machine] = {}
        self._machine_of: dict[str, str] = {}

    def fetch(self) -> None:
        """Asks one node of each machine, and every node whose machine is not known yet."""
        living = self._engine.living_nodes()
        asked = {self._machine_of.get(node, node): node for node in living}.values()
        asked_s, offsets = time.monotonic(), {node: self._offset(node) for node in asked}
        reads = {node: (self._engine.name, self.folder, offset) for node, offset in offsets.items()}
        for node, excerpt in self._run_on_each(self._read, reads):
            if excerpt.node != node:
                continue  # it has died, and another ran the task
            if excerpt.machine not in self._machines:
                self._machines[excerpt.machine] = Machine()
            self._machine_of[node] = excerpt.machine
            self._machines[excerpt.machine].append(offsets[node], excerpt, asked_s, time.monotonic())

    def finish(self) -> np.ndarray:
        """All samples, with their times on the driver's clock. Leaves nothing on the machines."""
        self.fetch()
        list(self._run_on_each(self._remove, dict.fromkeys(self._engine.living_nodes(), (self.folder,))))
        return np.concatenate([np.empty(0, trace.SAMPLE), *(machine.samples() for machine in self._machines.values())])

    def _offset(self, node: str) -> int:
        return self._machines[self._machine_of[node]].spool.tell() if node in self._machine_of else 0

    def _run_on_each(self, task, arguments: dict[str, tuple]) -> Iterator[tuple[str, Any]]:
        """Results as they come. A node that is late may just have died; the next fetch makes up for it."""
        api, deadline_s = self._engine.api, time.monotonic() + FETCH_TIMEOUT_S
        with self._engine.batch():
            nodes = {self._engine.near(node, task).remote(*args): node for node, args in arguments.items()}
        while nodes and (ready := api.wait(list(nodes), timeout=max(0, deadline_s - time.monotonic()))[0]):
            yield nodes.pop(ready[0]), api.get(ready[0])


class NoCollector:
    """For a run so long that its timings would fill a disk."""

    folder = None

    def fetch(self) -> None:
        pass

    def finish(self) -> np.ndarray:
        return np.empty(0, trace.SAMPLE)
