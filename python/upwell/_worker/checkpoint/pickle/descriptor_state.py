"""What the kernel keeps for an actor's open files, and no object shows: their locks, and the standard streams."""

from __future__ import annotations

import contextlib
import fcntl
import io
import os
import pickle
import stat
import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

from upwell._core import procfs
from upwell._core.process import process
from upwell._worker.checkpoint.pickle import raw_descriptors
from upwell._worker.effects.files import handles

_STREAMS = 1, 2
_RANGE = struct.Struct("hhqqi4x")
"""A `struct flock`."""
_SETTERS = {b"POSIX": fcntl.F_SETLKW, b"OFDLCK": fcntl.F_OFD_SETLKW}


Lock = tuple[io.FileIO, bytes, bool, int, int]
"""With its kind, whether it is exclusive, its start, and its length or 0."""


class Saved(NamedTuple):
    locks: list[Lock]
    streams: dict[int, io.FileIO]


def locks_among(pickled: Iterable[Any]) -> list[Lock]:
    return [(file, *lock) for descriptor, file in _files_among(pickled).items() for lock in _locks_of(descriptor)]


def save(pickled: Iterable[Any]) -> Saved:
    files, locks, streams = _files_among(pickled), locks_among(pickled), {}
    for number in filter(_is_redirected, () if process.is_script else _STREAMS):
        twins = (it for other, it in files.items() if it.writable() and os.path.sameopenfile(other, number))
        files[number] = streams[number] = next(twins, None) or io.FileIO(number, "w", closefd=False)
    return Saved(locks, streams)


def refuse_hidden_locks(pickled: Iterable[Any]) -> None:
    """As `filelock` has one, by a plain number. SQLite's are of another kind, and it takes them again."""
    files = _files_among(pickled)
    for number in raw_descriptors.opened():
        with contextlib.suppress(OSError):
            is_hidden = handles.is_regular(number) and not any(os.path.sameopenfile(number, it) for it in files)
            if is_hidden and any(kind == b"FLOCK" for kind, *_ in _locks_of(number)):
                raise pickle.PicklingError(f"it has locked {os.readlink(procfs.link_to(number))} by a file descriptor")


def _files_among(pickled: Iterable[Any]) -> dict[int, io.FileIO]:
    return {handles.real_fileno(it): it for it in pickled if type(it) is io.FileIO and not it.closed}


def restore(saved: Saved) -> None:
    """Last of all, since to close any descriptor of a file gives up its locks."""
    for number, file in saved.streams.items():
        os.dup2(file.fileno(), number)
    for file, kind, is_exclusive, start, length in saved.locks:
        if kind == b"FLOCK":
            fcntl.flock(handles.real_fileno(file), fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
        else:
            wanted = _RANGE.pack(fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, os.SEEK_SET, start, length, 0)
            fcntl.fcntl(handles.real_fileno(file), _SETTERS[kind], wanted)


def _locks_of(descriptor: int) -> list[tuple[bytes, bool, int, int]]:
    rows = (it.split() for it in procfs.read(f"fdinfo/{descriptor}").splitlines() if it.startswith(b"lock:"))
    return [
        (kind, access == b"WRITE", int(start), 0 if end == b"EOF" else int(end) - int(start) + 1)
        for _, _, kind, _, access, *_, start, end in rows
        if kind == b"FLOCK" or kind in _SETTERS
    ]


def _is_redirected(number: int) -> bool:
    """A worker begins with pipes to its node."""
    try:
        return stat.S_ISREG(os.fstat(number).st_mode) or os.readlink(procfs.link_to(number)) == os.devnull
    except OSError:
        return False
