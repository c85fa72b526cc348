"""Tells a commit to a WAL from another's equal one, by the shape of its frames.

Ahead of its commit, a transaction has SQLite write all its pages to the WAL. The commit then adds a frame for the first
page, since it must mark one. A transaction that writes its pages as it commits never ends so: it has them in order.
"""

from __future__ import annotations

import _sqlite3
import contextlib
import itertools
import os
import sys
from collections.abc import Sequence
from typing import Any

from upwell._worker.effects.sqlite import sqlite_functions
from upwell._worker.effects.sqlite.own_queries import query, text_of
from upwell._worker.replay import disks

Mark = Sequence[Any]
"""The number of the last frame that was written ahead of the commit, and its header in hex."""

_INDEX_HEADER_BYTES, _LAST_COMMITTED, _INDEX_SALT = 48, slice(16, 20), slice(32, 40)
_WAL_HEADER_BYTES, _PAGE_SIZE, _WAL_SALT = 32, slice(8, 12), slice(16, 24)
_FRAME_HEADER_BYTES, _PAGE, _COMMIT, _SALT = 24, slice(0, 4), slice(4, 8), slice(8, 16)
_FIRST_PAGE = (1).to_bytes(4, "big")


def _read(path: str, size_bytes: int, offset: int = 0) -> bytes:
    """By SQLite's own descriptor, since to close another would drop its locks."""
    return os.pread(disks.descriptor_of(os.stat(path)), size_bytes, offset)  # type: ignore[arg-type]


def _index(path: str) -> tuple[int, bytes]:
    """How many frames are committed, and the salt that they have."""
    header = _read(f"{path}-shm", _INDEX_HEADER_BYTES)
    return int.from_bytes(header[_LAST_COMMITTED], sys.byteorder), header[_INDEX_SALT]


def _offset(path: str, number: int) -> int:
    frame_bytes = _FRAME_HEADER_BYTES + int.from_bytes(_read(f"{path}-wal", _WAL_HEADER_BYTES)[_PAGE_SIZE], "big")
    return _WAL_HEADER_BYTES + (number - 1) * frame_bytes


def _header(path: str, number: int) -> bytes:
    return _read(f"{path}-wal", _FRAME_HEADER_BYTES, _offset(path, number))


def _has_index(connection: Any) -> bool:
    return text_of(query(connection, "pragma main.locking_mode")[0][0]) == "normal"


def mark(connection: Any, address: int, path: str) -> Mark | None:
    """For a transaction that has just written all its pages, and had written none before."""
    with contextlib.suppress(OSError, TypeError, IndexError, _sqlite3.Error):
        committed, salt = _index(path)
        if not committed:  # The index learns a new WAL's salt only from its first commit.
            salt = _read(f"{path}-wal", _WAL_HEADER_BYTES)[_WAL_SALT]
        others = [text_of(name) for _, name, _ in query(connection, "pragma database_list")[1:]]
        count = sqlite_functions.pages_written(address)  # To any of its files.
        if count and _has_index(connection) and all(sqlite_functions.is_writing(address, it) is False for it in others):
            header = _header(path, committed + count)
            return (committed + count, header.hex()) if header[_SALT] == salt and not any(header[_COMMIT]) else None
    return None


def is_committed(connection: Any, path: str, mark: Mark) -> bool | None:
    """With the write lock. None if the WAL has been begun again since, or has the pages in another shape."""
    with contextlib.suppress(OSError, TypeError, IndexError, _sqlite3.Error):
        (committed, salt), number, header = _index(path), mark[0], bytes.fromhex(mark[1])
        if salt != header[_SALT] or not _has_index(connection):
            return None
        if committed <= number or (now := _header(path, number))[: _COMMIT.stop] != header[: _COMMIT.stop]:
            return False
        return (now == header and _header(path, number + 1)[_PAGE] == _FIRST_PAGE) or None
    return None


def void_uncommitted(path: str) -> None:
    """With the write lock, before a commit is said to have failed. Its frames may be whole though the index lacks
    them, and SQLite would take them in if it rebuilt that. So the frame that marks it loses its header."""
    with contextlib.suppress(FileNotFoundError, TypeError):  # It has no WAL with an index.
        committed, salt = _index(path)
        wal = disks.descriptor_of(os.stat(f"{path}-wal"))
        for number in itertools.count(committed + 1):
            if (header := _header(path, number))[_SALT] != salt or not header:
                return
            if any(header[_COMMIT]):
                os.pwrite(wal, bytes(_FRAME_HEADER_BYTES), _offset(path, number))  # type: ignore[arg-type]
                disks.sync(wal)  # type: ignore[arg-type]
