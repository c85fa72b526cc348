"""The operating system's entropy, and what is made from it without passing through `os.urandom`."""

from __future__ import annotations

import os
import posix
import random
import sys
from typing import Any

from upwell._native import Recorder
from upwell._recording import unrecorded
from upwell._worker.imports import when_imported
from upwell._worker.inputs import outside, sites

_SEED_BYTES = 32

real_urandom = os.urandom


def install() -> None:
    for name in "urandom", "getrandom":
        _record(name)
    random._urandom = os.urandom  # type: ignore[attr-defined]
    _record_seeding()
    when_imported("uuid", _without_libuuid)
    when_imported("tempfile", _record_temporary_names)


def draw(site: int, size: int) -> bytes:
    entropy = Recorder.recall(site)
    if entropy is None:
        Recorder.record(site, entropy := real_urandom(size))
    return entropy


def _record(name: str) -> None:
    real = getattr(posix, name)

    def read(size: int, *flags: int, **keywords: int) -> Any:
        if frame := sites.caller():
            return draw(sites.at(frame, name, size), size)
        return real(size, *flags, **keywords)

    setattr(os, name, sites.replace(posix, name, read))


def _record_seeding() -> None:
    real = random.Random.seed

    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        if a is None and Recorder.is_recording():
            a = int.from_bytes(draw(sites.at(sys._getframe(1), "seed"), _SEED_BYTES), "little")
        real(self, a, version)

    sites.replace(random.Random, "seed", seed)


def _without_libuuid(uuid: Any) -> None:
    """`uuid1` then takes its time and its random part from what is recorded."""
    uuid._generate_time_safe = None


def _record_temporary_names(tempfile: Any) -> None:
    """A temporary file's name is drawn once, and the replay takes the file over if it is still there."""
    real_folder, real_file = tempfile.mkdtemp, tempfile._mkstemp_inner

    def mkdtemp(*args: Any, **keywords: Any) -> Any:
        if not (frame := sites.caller()) or sites.is_importing(frame):
            return real_folder(*args, **keywords)
        path = outside.observe(sites.at(frame, "mkdtemp"), lambda: real_folder(*args, **keywords))
        os.makedirs(path, 0o700, exist_ok=True)
        _require_ownership(os.lstat(path), path)
        return path

    def mkstemp(folder: Any, prefix: Any, suffix: Any, flags: int, kind: Any) -> tuple[int, Any]:
        if not (frame := sites.caller()) or sites.is_importing(frame):
            return real_file(folder, prefix, suffix, flags, kind)  # type: ignore[no-any-return]
        made: list[Any] = []

        def make() -> Any:
            made.extend(real_file(folder, prefix, suffix, flags, kind))
            return made[1]

        path = outside.observe(sites.at(frame, "mkstemp"), make)
        if made:
            return made[0], path
        descriptor = os.open(path, flags & ~os.O_EXCL, 0o600)
        _require_ownership(os.fstat(descriptor), path)
        os.truncate(descriptor, 0)
        return descriptor, path

    sites.replace(tempfile, "mkdtemp", mkdtemp)
    sites.replace(tempfile, "_mkstemp_inner", mkstemp)
    # The names come from a generator that the whole process shares.
    sites.replace(tempfile._RandomNameSequence, "__next__", unrecorded()(tempfile._RandomNameSequence.__next__))


def _require_ownership(status: os.stat_result, path: str) -> None:
    if status.st_uid != os.geteuid():
        raise FileExistsError(f"{path} was this task's temporary file, and now belongs to another user")
