"""The operating system's entropy, and what is made from it without passing through `os.urandom`."""

from __future__ import annotations

import hashlib
import itertools
import os
import posix
import random
import sys
from collections.abc import Iterator
from typing import Any

from upwell._core.recording import exempted, pause
from upwell._native import Nondeterminism, Recorder, few_random_bytes
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import room
from upwell.exceptions import OutOfDiskError

_SEED_BYTES = 32

_REFUSAL = b"no room to record this: "

_urandom = exempted(os.urandom)
draws = 0
_inherited: tuple[bytes, Iterator[int]] | None = None
"""In a step's forked child, which can record nothing: a seed that is recorded, and the count of draws from it."""


def real_urandom(size: int) -> bytes:
    return few_random_bytes(size) if 0 <= size < 256 else _urandom(size)


def install() -> None:
    for name in "urandom", "getrandom":
        _record(name)
    random._urandom = os.urandom  # type: ignore[attr-defined]
    _record_seeding()
    when_imported("ssl", _record_openssl)
    when_imported("uuid", _without_libuuid)


def inherit(seed: bytes) -> None:
    global _inherited
    _inherited = seed, itertools.count()


def is_inherited() -> bool:
    return _inherited is not None


def fresh(size: int) -> bytes:
    if _inherited is None or size < 0:
        return real_urandom(size)
    return hashlib.shake_256(b"%s entropy %d" % (_inherited[0], next(_inherited[1]))).digest(size)


def draw(site: int, size: int) -> bytes:
    global draws
    draws += 1
    entropy = Recorder.recall(site)
    if entropy is None:
        if size > room.TRIFLE_BYTES and Recorder.input_stream():
            try:
                room.require(size)
            except OutOfDiskError as error:
                Recorder.record(site, _REFUSAL + str(error).encode())
                raise
        Recorder.record(site, entropy := fresh(size))
    elif entropy.startswith(_REFUSAL) or len(entropy) < room.LARGE_BYTES <= size:  # Format 36 has no such mark.
        raise OutOfDiskError(entropy.removeprefix(_REFUSAL).decode())
    elif _inherited:
        next(_inherited[1])  # Its other threads draw what follows.
    return entropy


def _record(name: str) -> None:
    real = getattr(posix, name)

    def read(size: int, *flags: int, **keywords: int) -> Any:
        if frame := sites.caller():
            return draw(sites.at(frame, name, size), size)
        if pause.hides_nondeterminism:
            Nondeterminism.note()
        return fresh(size) if _inherited else real(size, *flags, **keywords)

    setattr(os, name, sites.replace(posix, name, read))


def _record_seeding() -> None:
    real = random.Random.seed

    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        if a is None and Recorder.is_recording():
            a = int.from_bytes(draw(sites.at(sys._getframe(1), "seed"), _SEED_BYTES), "little")
        elif a is None and _inherited:
            a = int.from_bytes(fresh(_SEED_BYTES), "little")
        elif a is None and pause.hides_nondeterminism:
            Nondeterminism.note()
        real(self, a, version)

    sites.replace(random.Random, "seed", seed)


def _record_openssl(ssl: Any) -> None:
    def read(size: int, /, real: Any = ssl.RAND_bytes) -> Any:
        return draw(sites.at(frame, "RAND_bytes", size), size) if (frame := sites.caller()) else real(size)

    sites.replace(ssl, "RAND_bytes", read)


def end_task() -> None:
    """`uuid1` would move a replayed time past the last that it has given."""
    if uuid := sys.modules.get("uuid"):
        vars(uuid)["_last_timestamp"] = None


def _clock_sequence(bits: int) -> int:
    """For `uuid1`, which leaves `random` alone where libuuid would have served. In formats 35 and 36 it did not."""
    if sys._getframe(1).f_locals.get("node") is not None:
        return random.getrandbits(bits)
    site = sites.at(sys._getframe(1), "clock sequence")
    if (entry := Recorder.recall(site)) is None:
        is_older = Recorder.is_recording() and (Recorder.is_replaying() or Recorder.has_changes_ahead())
        Recorder.record(site, entry := b"" if is_older else fresh(2))
    return int.from_bytes(entry, "little") % 2**bits if entry else random.getrandbits(bits)


def _without_libuuid(uuid: Any) -> None:
    """`uuid1` then takes its time and its random part from what is recorded."""
    if uuid._generate_time_safe:  # A wrapper's frame would change the sites of all that it reads.
        code = uuid.uuid1.__code__
        names = tuple(_clock_sequence.__name__ if it == "getrandbits" else it for it in code.co_names)
        uuid.uuid1.__code__ = code.replace(co_names=names)
        setattr(random, _clock_sequence.__name__, _clock_sequence)
    uuid._generate_time_safe = None
    # With no network card it would draw from the step's stream, but only in a worker that has not done so before.
    uuid._random_getnode = lambda: int.from_bytes(real_urandom(6), "big") | 1 << 40
