"""Attributes by which a work item's file is left in place when all others on its volume are made again.

Each holds only for that very file under that very path, so neither a copy nor a move takes it along.
"""

from __future__ import annotations

import contextlib
import os
import zlib

PLAIN_LOG = "user.upwell.log"
"""See `owned.plain_logs`."""
NEW_HERE = "user.upwell.new"
"""It was first made on this disk after a recovery, under a name that the work item had not used. Nothing that is made
again depends on it, and others may have written to it."""


def put(kind: str, path: str, place: str | None = None) -> None:
    """It is for the `place` that the file is to have."""
    with contextlib.suppress(OSError):
        os.setxattr(path, kind, _value_for(path, place or path), follow_symlinks=False)


def has(kind: str, place: str) -> bool:
    with contextlib.suppress(OSError):
        return os.getxattr(place, kind, follow_symlinks=False) == _value_for(place, place)
    return False


def remove(kind: str, place: str) -> None:
    with contextlib.suppress(OSError):
        os.removexattr(place, kind, follow_symlinks=False)


def _value_for(path: str, place: str) -> bytes:
    return b"%x" % zlib.crc32(os.fsencode(place), os.lstat(path).st_ino & 0xFFFFFFFF)
