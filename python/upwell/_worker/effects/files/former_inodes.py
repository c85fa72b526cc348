"""A work item that knows the inode of one of its own files goes on being told that, once the file is rebuilt.

Another file here may have that inode. So the two are swapped, and no two files ever seem to be one.
"""

from __future__ import annotations

import contextlib
import os
import stat
from collections.abc import Callable, Iterable
from typing import Any

from upwell._core.recording import unrecorded
from upwell._native import OwnFiles
from upwell._worker.replay import outside, owned

_MAX_KNOWN = 4096

Identity = tuple[int, int]
"""An inode, and its device."""

_told: dict[Identity, Identity] = {}
"""By the real ones."""
known: dict[int, Identity] = {}
"""By the real inode, what the work item has last been told of its own files. A checkpoint has it."""


def observe(site: int, ask: Callable[[], os.stat_result], path: str | None, subject: str | None = None) -> Any:
    """As `outside.observe`, for the status of what is at `path`."""
    status = outside.observe(site, lambda: correct(ask()), subject)
    if path and not OwnFiles.is_empty():
        with unrecorded(), contextlib.suppress(OSError):
            place = owned.find(path) if stat.S_ISLNK(status.st_mode) else os.path.realpath(owned.find(path))
            if OwnFiles.has(place) and stat.S_IFMT((real := os.lstat(place)).st_mode) == stat.S_IFMT(status.st_mode):
                note(status, real) if owned.is_rebuilt(place) else remember(real)
    return status


def remember(real: os.stat_result) -> None:
    known.pop(real.st_ino, None)
    known[real.st_ino] = _told.get(present := (real.st_ino, real.st_dev), present)
    owned.note_use()
    if len(known) > _MAX_KNOWN:
        known.pop(next(iter(known.copy())), None)


def told_of(paths: Iterable[str]) -> dict[str, Identity]:
    found = {}
    for path in paths if known else ():
        with contextlib.suppress(OSError):
            if told := known.get(os.lstat(path).st_ino):
                found[path] = told
    return found


def note(told: os.stat_result, real: os.stat_result) -> None:
    keep((told.st_ino, told.st_dev), real)


def keep(former: Identity, real: os.stat_result) -> None:
    present = real.st_ino, real.st_dev
    if (displaced := _told.get(present, present)) != former:
        other = next((it for it, told in _told.items() if told == former), former)
        _told[present], _told[other] = former, displaced
    remember(real)


def has_any() -> bool:
    return bool(_told)


def correct(status: os.stat_result) -> os.stat_result:
    if not _told or not (told := _told.get((status.st_ino, status.st_dev))):
        return status
    parts: Any = status.__reduce__()[1]
    return os.stat_result((status.st_mode, *told, *parts[0][3:]), parts[1])


def end_task() -> None:
    _told.clear()
    known.clear()
