"""A copy of each file that an actor is reading or has mapped, in case its path leads elsewhere by a restore."""

from __future__ import annotations

import _thread
import contextlib
import hashlib
import io
import os
import pickle
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from upwell._core import procfs, upcalls
from upwell._core.errors import value_of
from upwell._core.objects import get
from upwell._core.recording import unrecorded
from upwell._core.serialization import dumps
from upwell._native import ObjectRef, Session, TaskContext, memory_file
from upwell._worker.replay.identities import FileIdentity

T = TypeVar("T")

_MAX_COPIED_BYTES = 64 << 20
_INLINE_BYTES = 16 << 10
_EDGE_BYTES = 1 << 20
"""A file that is too large to copy is known by this much of each end."""
_RECOPIED_BYTES_PER_S = 1 << 20
"""A file that keeps changing is copied no faster."""
_MAX_REMEMBERED = 256
NO_STEP = bytes(24)
"""An ID that no step has."""

lock_for_real, unlock_for_real = _thread.LockType.acquire, _thread.LockType.release
"""They take no part in an actor's turns."""
session: Session = None  # type: ignore[assignment]
"""The worker's own, which it has before it has a program."""


class Contents(NamedTuple):
    inode: int
    size_bytes: int
    digest: bytes
    copy: bytes | ObjectRef[bytes] | None
    identity: FileIdentity | None = None
    """Formats up to 38 have only the inode."""

    def is_of(self, descriptor: int, path: str) -> bool:
        if not self.identity:
            return os.fstat(descriptor).st_ino == self.inode
        return self.identity.holds_near(path) and self.identity.is_of(descriptor)


_known: dict[tuple[int, int], tuple[int, float, Contents]] = {}
"""By device and inode, with the time of the file's last change and that of the copy."""


def of(descriptor: int, path: str) -> Contents:
    status = os.fstat(descriptor)
    key, size_bytes = (status.st_dev, status.st_ino), status.st_size
    changed_ns, copied_s, known = _known.get(key, (None, 0.0, None))
    if known and (changed_ns, known.size_bytes) == (status.st_ctime_ns, size_bytes):
        return known
    contents = Contents(
        status.st_ino, size_bytes, _digest(descriptor, size_bytes), None, FileIdentity.of(descriptor, path)
    )
    if known and time.monotonic() - copied_s < size_bytes / _RECOPIED_BYTES_PER_S:
        return contents
    if size_bytes <= _MAX_COPIED_BYTES:
        data = os.pread(descriptor, size_bytes, 0)
        contents = contents._replace(copy=data if size_bytes <= _INLINE_BYTES else store(data))
    with contextlib.suppress(OSError):  # Or a power cut could empty it, and leave it the same file.
        os.fdatasync(descriptor)
    _known[key] = status.st_ctime_ns, time.monotonic(), contents
    for oldest in list(_known)[:-_MAX_REMEMBERED]:
        del _known[oldest]
    return contents


def store(data: bytes) -> ObjectRef[bytes] | None:
    """Once for all checkpoints."""
    with contextlib.suppress(Exception):  # There may be no room, and a trial's fork has no session.
        return apart(lambda: session.put(dumps(data)))
    return None


def fetch(ref: ObjectRef[bytes]) -> bytes:
    data: bytes = apart(lambda: value_of(session.get([ref], None)[0]))
    return data


def apart(ask: Callable[[], T]) -> T:
    """Asks by a thread whose requests enter no history."""
    answers: list[T] = []
    errors: list[BaseException] = []

    def run() -> None:
        try:
            with unrecorded():
                TaskContext(session).act_for(NO_STEP)
                answers.append(ask())
        except BaseException as error:
            errors.append(error)
        finally:
            unlock_for_real(done)

    lock_for_real(done := _thread.allocate_lock())
    _thread.start_new_thread(run, ())
    lock_for_real(done)
    if errors:
        raise errors[0]
    return answers[0]


upcalls.apart = apart


def _digest(descriptor: int, size_bytes: int) -> bytes:
    if size_bytes <= _MAX_COPIED_BYTES:
        return hashlib.sha1(os.pread(descriptor, size_bytes, 0), usedforsecurity=False).digest()
    edges = (os.pread(descriptor, _EDGE_BYTES, at) for at in (0, size_bytes - _EDGE_BYTES))
    return hashlib.sha1(b"".join(edges), usedforsecurity=False).digest()


def reopen(path: str, contents: Contents, flags: int) -> int:
    """A descriptor of that file, or of one that begins like it, or else of the copy."""
    try:
        descriptor = os.open(path, flags)
    except OSError:
        if contents.copy is None:
            raise
    else:
        # The actor would have seen a change to its own file, had it lived.
        if contents.is_of(descriptor, path) or _digest(descriptor, contents.size_bytes) == contents.digest:
            return descriptor
        os.close(descriptor)
    if contents.copy is None:
        raise pickle.UnpicklingError(f"{path} has been replaced since it was opened")
    with io.BufferedWriter(io.FileIO(memory_file("stand-in"), "w")) as draft:
        draft.write(get(contents.copy) if isinstance(contents.copy, ObjectRef) else contents.copy)
        return os.open(procfs.link_to(draft.fileno()), flags)
