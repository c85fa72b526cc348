"""Names what is asked for by way of a folder's descriptor, since the number itself is another in each process."""

from __future__ import annotations

import contextlib
import os
import stat
from os import fstat, readlink
from typing import Any

from upwell._core.recording import exempted, unrecorded
from upwell._worker.effects.files import handles
from upwell._worker.replay import outside

_MAX_PATH_BYTES = 4095

_gone: dict[int, tuple[int, str]] = {}
"""By the descriptor of its placeholder, the inode of that and the path of the folder."""


def placeholder(path: str) -> int:
    """For a replay that opens one which is no longer there."""
    descriptor = handles.placeholder()
    with unrecorded():
        _gone[descriptor] = fstat(descriptor).st_ino, os.path.realpath(path)
    return descriptor


@exempted
def name_of(descriptor: Any) -> str | None:
    """None unless it is a folder's."""
    with contextlib.suppress(OSError, OverflowError, TypeError):
        status = fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            return readlink(f"/proc/self/fd/{descriptor:d}") if status.st_nlink else None
        if (gone := _gone.get(descriptor)) and gone[0] == status.st_ino:
            return gone[1]
    return None


def path_in(descriptor: int | None, argument: Any) -> str | None:
    """As `outside.path_of`, for a function that has been given a `dir_fd`."""
    if descriptor is None or not isinstance(argument, str | bytes | os.PathLike) or os.path.isabs(argument):
        return outside.path_of(argument)
    path = (folder := name_of(descriptor)) and os.path.join(folder, os.fsdecode(argument))
    return path if path and len(os.fsencode(path)) <= _MAX_PATH_BYTES else None
