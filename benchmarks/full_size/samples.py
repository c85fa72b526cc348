"""Checks this host's trace of the main job as it grows, since the job removes it before it gives a verdict."""

import contextlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ..training.trace import SAMPLE, Kind, split_call_id

FOLDERS = Path("/dev/shm"), "upwell-training-*"
PERIOD_S = 1
MAX_NOMINAL_MS = 1e4
SHOWN_RECORDS = 2
"""Before the first damaged one, and after it."""


class Check:
    def __init__(self, simulators: int):
        self._simulators = simulators
        self._checked_bytes: dict[Path, int] = {}
        self.damage: dict[Path, dict[str, Any]] = {}
        """The first in each file. All that follows it is likely to be shifted."""

    @property
    def records(self) -> int:
        return sum(self._checked_bytes.values()) // SAMPLE.itemsize

    def go_on(self, path: Path) -> None:
        start = self._checked_bytes.get(path, 0)
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            file.seek(start)
            data = file.read()
            samples = np.frombuffer(data, SAMPLE, len(data) // SAMPLE.itemsize)
            self._checked_bytes[path] = start + samples.nbytes
            if path not in self.damage and len(damaged := np.flatnonzero(~self._are_sound(samples))):
                position = start + int(damaged[0]) * SAMPLE.itemsize
                shown_from = file.seek(max(0, position - SHOWN_RECORDS * SAMPLE.itemsize))
                shown = file.read((2 * SHOWN_RECORDS + 1) * SAMPLE.itemsize).hex(" ", -SAMPLE.itemsize)
                self.damage[path] = {"at_s": time.time(), "position": position, "from": shown_from, "bytes": shown}

    def _are_sound(self, samples: np.ndarray) -> np.ndarray:
        kind, simulator, _, _ = split_call_id(samples["call"])
        at_s, nominal_ms = samples["at_s"], samples["nominal_ms"]
        is_call = (kind < len(Kind)) & (simulator < self._simulators) & (samples["ran"] <= 1)
        return is_call & (at_s > 1) & (at_s < time.time()) & (nominal_ms >= 0) & (nominal_ms < MAX_NOMINAL_MS)


@contextlib.contextmanager
def checked(simulators: int) -> Iterator[Check]:
    """The traces that are begun within it."""
    parent, pattern = FOLDERS
    check, earlier, has_ended = Check(simulators), set(parent.glob(pattern)), threading.Event()

    def follow() -> None:
        while not has_ended.wait(PERIOD_S):
            for folder in set(parent.glob(pattern)) - earlier:
                check.go_on(folder / "samples")

    (thread := threading.Thread(target=follow, daemon=True)).start()
    try:
        yield check
    finally:
        has_ended.set()
        thread.join()
