"""Whether an attempt made the append that it had begun when it died.

The file's bytes cannot say, since others may have appended the same. So an attribute of the file says how far each
input stream's append has come, from before the log has it as begun until the log has it as done.
"""

from __future__ import annotations

import contextlib
import enum
import os
import struct
from os import fstat
from os import write as write_for_real
from typing import Any

from upwell._core import procfs
from upwell._native import OwnFiles

_MARK = struct.Struct("<QQB")
"""The size that the log has for the file, its size just ahead of the write, and the stage."""


class Stage(enum.IntEnum):
    WAITING = 0
    WRITING = 1
    WRITTEN = 2


def mark(descriptor: int, writer: int, stage: Stage, logged_bytes: int, size_bytes: int) -> None:
    try:
        os.setxattr(descriptor, _name(writer), _MARK.pack(logged_bytes, size_bytes, stage))
    except OSError:  # Its file system has no attributes, or no more room for them.
        unmark(descriptor, writer)


def unmark(file: int | str, writer: int) -> None:
    with contextlib.suppress(OSError):
        os.removexattr(file, _name(writer))


def unmark_logged(path: str, writer: int, end: int) -> None:
    """For an append that the log has as done. Its attempt may have died just then."""
    if (found := _read(path, writer)) and found[1] < end:
        unmark(path, writer)


def find(descriptor: int, writer: int, logged_bytes: int, data: bytes) -> int | None:
    """Where the append is, unless it was not made. It is looked for even if it was, for fear of a power cut."""
    found, path = _read(descriptor, writer), procfs.link_to(descriptor)
    if not found or found[0] != logged_bytes:
        return OwnFiles.find_append(path, logged_bytes, data)
    _, size_bytes, stage = found
    start = None if stage == Stage.WAITING else OwnFiles.find_append(path, size_bytes, data)
    if stage == Stage.WRITTEN or start in (None, size_bytes) or not data.endswith(b"\n"):
        return start
    # It died in the write itself. The ending of another's line must not pass for its own.
    start = OwnFiles.find_append(path, size_bytes, b"\n" + data)
    return None if start is None else start + 1


def write(descriptor: int, writer: int, logged_bytes: int, data: Any) -> int:
    size_bytes = fstat(descriptor).st_size
    mark(descriptor, writer, Stage.WRITING, logged_bytes, size_bytes)
    count = write_for_real(descriptor, data)
    mark(descriptor, writer, Stage.WRITTEN, logged_bytes, size_bytes)
    return count


def _read(file: int | str, writer: int) -> tuple[int, ...] | None:
    with contextlib.suppress(OSError, struct.error):
        return _MARK.unpack(os.getxattr(file, _name(writer)))
    return None


def _name(writer: int) -> str:
    return f"user.upwell.append.{writer:x}"
