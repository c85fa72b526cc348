"""The schedule that a run happened to take, and the answers that it got."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .model import Offer, Receipt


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
    """The learner learnt from one sample of each replay shard."""

    samples: list[Receipt]
    checksums: list[int]
    receipt: Receipt


class FinalStates(NamedTuple):
    simulators: list[int]
    shards: list[int]
    learner: int


@dataclass
class Record:
    seed: int
    shards: int
    # For each simulator, in order.
    episodes: list[list[Episode]]
    updates: list[Update] = field(default_factory=list)
    stop: Receipt | None = None
    final: FinalStates | None = None
    # Calls that raised, or never returned.
    failures: list[str] = field(default_factory=list)
