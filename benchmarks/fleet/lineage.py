"""Large declared results: on each node a deep chain, and a hoard of costly independent ones."""

import functools
import random
import zlib
from typing import NamedTuple

import numpy as np

from ..training import clock
from ..training.engines import Engine
from ..training.work import spin
from .notes import Notes

# Too large to travel in the log.
VALUE_BYTES = 40_000
HOARDED_MS = 50.0

RUN = np.dtype([("owner", "<u4"), ("number", "<i4")])


class Estate(NamedTuple):
    """What one node is to hold. Links are numbered from 0 up, and hoarded values from -1 down."""

    notes: Notes
    owner: int
    home: str
    depth: int
    hoard: int

    def wanted(self) -> list[int]:
        """The chain's tip, and half of the hoard. Nobody needs the other half, so it should not be recomputed."""
        return [self.depth - 1, *range(-1, -1 - self.hoard, -2)]

    def expected_checksum(self, number: int) -> int:
        value = b""
        for link in range(number + 1) if number >= 0 else [number]:
            value = _content(self.owner, link, value)
        return zlib.crc32(value)


def _content(owner: int, number: int, previous: bytes) -> bytes:
    return random.Random(f"{owner} {number} {zlib.crc32(previous)}").randbytes(VALUE_BYTES // 100) * 100


def make(estate: Estate, number: int, previous: bytes = b"") -> bytes:
    estate.notes.append("runs", np.array([(estate.owner, number)], RUN))
    spin(HOARDED_MS if number < 0 else 0)
    return _content(estate.owner, number, previous)


@functools.cache
def _maker(engine_name: str):
    engine = Engine(engine_name, declared=True)
    return engine, engine.task(make, deterministic=True, num_cpus=1)


def build(estate: Estate) -> dict:
    """Returns refs to the chain's tip and to the whole hoard, by their numbers, once all of them are made."""
    engine, maker = _maker(estate.notes.engine)
    maker = engine.near(estate.home, maker)
    with engine.batch():
        refs = {number: maker.remote(estate, number) for number in range(-estate.hoard, 0)}
        tip = maker.remote(estate, 0)
        for number in range(1, estate.depth):
            tip = maker.remote(estate, number, tip)
    refs[estate.depth - 1] = tip
    engine.api.wait(list(refs.values()), num_returns=len(refs), fetch_local=False)
    return refs


def forget_runs(notes: Notes) -> None:
    """Once everything is built, so that only what is run again is counted."""
    runs = notes.take("runs", RUN)
    notes.append("runs", np.delete(runs, np.unique(runs, return_index=True)[1]))


def inherit(estate: Estate, refs: dict) -> tuple[list[int], float, float]:
    """Reads all that is wanted. Returns its checksums, and when the chain's tip and the last of the hoard were here."""
    api = _maker(estate.notes.engine)[0].api
    tip, *hoard = (refs[number] for number in estate.wanted())
    values = [api.get(tip)]
    tip_s = clock.wall()
    values += api.get(hoard)
    return [zlib.crc32(value) for value in values], tip_s, clock.wall()


def audit(runs: np.ndarray, lost: list[Estate]) -> dict:
    """Sums up the tasks that were run again."""
    distinct, times = np.unique(runs, return_counts=True)
    wanted = {estate.owner: set(estate.wanted()) for estate in lost}
    needless = [
        (owner, number)
        for owner, number in distinct.tolist()
        if owner not in wanted or (number < 0 and number not in wanted[owner])
    ]
    links = distinct[distinct["number"] >= 0]
    return {
        "recomputed": len(distinct),
        "recomputed_twice": int((times > 1).sum()),
        "recomputed_needlessly": len(needless),
        "most_links_of_one_chain": int(np.bincount(links["owner"]).max(initial=0)),
    }
