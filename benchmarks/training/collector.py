"""The driver's end of the side channel."""

import contextlib
import math
import secrets
import tempfile
import time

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

    def append(self, excerpt: trace.Excerpt, asked_s: float, answered_s: float) -> None:
        self.spool.write(excerpt.samples)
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
        self.folder = f"/tmp/upwell-training-{secrets.token_hex(8)}"
        self._engine = engine
        self._read = engine.task(trace.read, num_cpus=0)
        self._remove = engine.task(trace.remove, num_cpus=0)
        self._machines: dict[str, Machine] = {}

    def fetch(self) -> None:
        """Asks one node after another, so that nodes on one machine do not send the same samples."""
        for node in self._engine.living_nodes():
            offsets = {name: machine.spool.tell() for name, machine in self._machines.items()}
            asked_s = time.monotonic()
            with contextlib.suppress(TimeoutError):  # the node may just have died; the next fetch makes up for it
                excerpt = self._run_on(node, self._read, self.folder, node, offsets)
                if excerpt.machine not in self._machines:
                    self._machines[excerpt.machine] = Machine()
                self._machines[excerpt.machine].append(excerpt, asked_s, time.monotonic())

    def finish(self) -> np.ndarray:
        """All samples, with their times on the driver's clock. Leaves nothing on the machines."""
        self.fetch()
        for node in self._engine.living_nodes():
            with contextlib.suppress(TimeoutError):
                self._run_on(node, self._remove, self.folder)
        return np.concatenate([np.empty(0, trace.SAMPLE), *(machine.samples() for machine in self._machines.values())])

    def _run_on(self, node: str, task, *args):
        return self._engine.api.get(self._engine.near(node, task).remote(*args), timeout=FETCH_TIMEOUT_S)
