"""The schedule that a run happened to take, and the answers that it got."""

import pickle
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from .model import Offer, Receipt

FAILURE_LINES = 8


class Episode(NamedTuple):
    # The schedule: all that the seed does not decide.
    weights_version: int
    draw: int
    next_draw: int
    took_offer: bool
    shuffle: int
    # The answers. A receipt's turn is part of the schedule too.
    observations_digest: int
    rewards_digest: int
    fragment_checksum: int
    deposit: Receipt
    offer: Offer


class Update(NamedTuple):
    """The learner learnt from one sample of each replay shard of a section. Only that section has the `samples`."""

    samples: list[Receipt]
    checksums: list[int]
    receipt: Receipt


class Window(NamedTuple):
    """The measured part of a run, on the wall clock. Every simulator has work throughout."""

    start_s: float
    end_s: float
    fault_s: float | None
    surviving_share: float
    launched_s: float = 0.0
    # If there were several faults: for each, the same window with that fault, and with its end at the next.
    stages: tuple["Window", ...] = ()

    @property
    def calm_until_s(self) -> float:
        return self.end_s if self.fault_s is None else self.fault_s


class FinalStates(NamedTuple):
    simulators: list[int]
    shards: list[int]
    learner: int


class Spool:
    """Stands in for a list that would grow for hours, and keeps its items on disk. It is read once it is complete."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115 - it lives as long as this object
        self._length = 0

    def append(self, item: object) -> None:
        pickle.dump(item, self._file)
        self._length += 1

    def __len__(self) -> int:
        return self._length

    def __iter__(self) -> Iterator:
        self._file.seek(0)
        return iter([pickle.load(self._file) for _ in range(self._length)])


@dataclass
class Record:
    """One section's."""

    seed: int
    shards: int
    # For each simulator, in order.
    episodes: list[list[Episode]]
    updates: list[Update] = field(default_factory=list)
    physics_per_ms: float = 0
    stop: Receipt | None = None
    final: FinalStates | None = None
    # Calls that raised, or never returned.
    failures: list[str] = field(default_factory=list)


def describe_failure(what: str, error: Exception) -> str:
    last_lines = " | ".join(line.strip() for line in str(error).strip().splitlines()[-FAILURE_LINES:])
    return f"{what} raised {type(error).__name__}: {last_lines}"
