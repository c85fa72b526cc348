"""A work item that knows the inode of a file which it has open goes on being told that, once the file is rebuilt.

Another file here may have that inode. So the two are swapped, and no two files ever seem to be one.
"""

from __future__ import annotations

import os
from typing import Any

from upwell._worker.replay import owned

_told: dict[tuple[int, int], tuple[int, int]] = {}
"""Inodes and devices, by the real ones."""


def note(known: os.stat_result, real: os.stat_result) -> None:
    former, present = (known.st_ino, known.st_dev), (real.st_ino, real.st_dev)
    if (displaced := _told.get(present, present)) != former:
        other = next((it for it, told in _told.items() if told == former), former)
        _told[present], _told[other] = former, displaced
        owned.note_use()


def has_any() -> bool:
    return bool(_told)


def correct(status: os.stat_result) -> os.stat_result:
    if not _told or not (told := _told.get((status.st_ino, status.st_dev))):
        return status
    parts: Any = status.__reduce__()[1]
    return os.stat_result((status.st_mode, *told, *parts[0][3:]), parts[1])


def end_task() -> None:
    _told.clear()
