"""Which file lies behind a descriptor. A replay has a placeholder there, until the code needs the real one.

That is found by its identity, since its path may have moved on. See journal/open-files-by-identity.md.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import io
import os
from collections.abc import Callable
from os import fstat, ftruncate, lseek, pread, pwrite, readlink
from os import open as open_for_real
from typing import Any

from upwell._core import procfs
from upwell._core.recording import unrecorded, with_exempted_methods
from upwell._native import (
    OwnFiles,
    Recorder,
    memory_file,
)
from upwell._worker.replay import (
    disks,
    logs,
    notices,
    owned,
)
from upwell._worker.replay.identities import FileIdentity, generation_of

_PIECE_BYTES = 1 << 20
_KEPT_BYTES = 64
"""Of the last that were read or written. They show which file it is, where nothing else does."""
_CREATING = os.O_CREAT | os.O_EXCL | os.O_TRUNC


def placeholder(size_bytes: int = 0) -> int:
    descriptor = memory_file("replayed")
    ftruncate(descriptor, size_bytes)
    return descriptor


def nameless_file(folder: str) -> int:
    """It takes no memory, if it can lie in that folder."""
    with contextlib.suppress(OSError):
        return open_for_real(folder, os.O_RDWR | os.O_TMPFILE, 0o600)
    return placeholder()


def path_of(descriptor: int) -> str | None:
    """Where its file really lies now, unless that has no name."""
    with contextlib.suppress(OSError):
        path = readlink(procfs.link_to(descriptor))
        return None if path.endswith(" (deleted)") and not disks.exists(path) else path
    return None


def is_author(flags: int) -> bool:
    return bool(flags & (os.O_TRUNC | os.O_EXCL)) and not flags & os.O_APPEND


def read_all(descriptor: int, size_bytes: int, position: int) -> bytes:
    data = pread(descriptor, size_bytes, position)
    while len(data) < size_bytes and (more := pread(descriptor, size_bytes - len(data), position + len(data))):
        data += more
    return data


def write_all(descriptor: int, data: bytes, position: int) -> None:
    done_bytes = 0
    while done_bytes < len(data):
        done_bytes += pwrite(descriptor, memoryview(data)[done_bytes:], position + done_bytes)


@with_exempted_methods
class RealFile:
    def __init__(self, descriptor: int, path: str, flags: int, *, is_real: bool) -> None:
        self._name, self._flags, self._is_real = path, flags, is_real
        self.descriptor, self.inode = descriptor, fstat(descriptor).st_ino
        self.path: str | None = os.path.normpath(owned.find(path))
        self.links: list[str] = []
        self.identity: FileIdentity | None = None
        """Of the file that it stands for. With none, that is whichever has the path."""
        self._is_orphan = False
        """That has not been found, so it has one with no name, as if that had been removed."""
        self._sample = 0, b""
        """The last bytes that it has read or written, with their position."""
        self._last_path: str | None = None
        """The work item has removed that, but the file may have another name."""
        self.is_lost = False
        """What the log says was written to it is not there, and is written again."""
        self._lacks_contents = False
        """It had another's, on a disk that is lost."""
        self.await_file: Callable[[], None] | None = None
        """The file has gone, which a replay need not mind. This comes before whatever needs it all the same."""
        self.first_inode, self.first_birth_ns = self.inode, 0
        self._is_readable = flags & os.O_ACCMODE != os.O_WRONLY
        self._is_writable = flags & os.O_ACCMODE != os.O_RDONLY
        self._is_author = is_author(flags)
        self._unsure: list[tuple[int, bytes | None]] = []
        """An author's writes and truncations that a replay has left out. They may not have reached the disk."""
        self._size_bytes = fstat(descriptor).st_size
        self._is_copy = self._is_superseded = False

    def _is_open(self) -> bool:
        """Whether its number is still its own."""
        raise NotImplementedError

    def _take(self, other: int, *, is_real: bool) -> None:
        """Gives its number to that file."""
        raise NotImplementedError

    def tell(self) -> int:
        return lseek(self.descriptor, 0, os.SEEK_CUR)

    def _note_sample(self, position: int, data: Any) -> None:
        if data:
            last = bytes(data[-_KEPT_BYTES:])
            self._sample = position + len(data) - len(last), last

    def _go_live(self, *, may_create: bool = False) -> None:
        """What comes next is not in the log."""
        if not self._is_writable and logs.is_apart(self._name):
            self.path, self.identity = logs.view(self._name), None
        if self._is_copy:
            return self._leave_copy()
        if self._last_path and not self._is_real and not Recorder.is_replaying():
            self._seek_other_name()
        if self._is_orphan and self.path and not Recorder.is_replaying():
            self._is_real = False
        try:
            self._open_real(is_thorough=self._is_orphan or not (self._is_writable and Recorder.is_replaying()))
        except FileNotFoundError:
            if not self._is_writable or self.await_file:
                raise
            self._do_without_file(may_create=may_create or self._lacks_contents)
        if self._unsure:
            self._settle_unsure()

    def _settle_unsure(self) -> None:
        """For an author."""

    def _open_real(self, *, is_thorough: bool = False) -> None:
        if self.await_file:
            self.await_file()
            self.identity = None
        if not self._is_real and self.path is not None and not (self._is_writable and disks.is_guarded):
            with unrecorded():
                self._return_to(self._locate(is_thorough=is_thorough))

    def _locate(self, *, is_thorough: bool) -> str:
        """Its file, wherever that lies now. Unless it `is_thorough`, it looks only in the same folder."""
        path, file = self.path or "", self.identity
        if not file or file.is_at(path) or disks.is_debugging():
            return path
        if is_known := file.holds_near(path):
            found = next(filter(file.is_at, self.links), None)
            found = found or file.find_near(path, self._resembles, is_thorough=is_thorough)
        elif not disks.exists(path) and not file.disk:  # The folders that would show that have gone too.
            found = file.find_near(path, self._resembles, is_thorough=is_thorough)
        else:
            return path
        if found or not is_known or (not self._is_writable and self._would_do(path)):
            return found or path
        reason = "The file that was open has been replaced" if disks.exists(path) else os.strerror(errno.ENOENT)
        raise FileNotFoundError(errno.ENOENT, reason, self._name)

    def _resembles(self, path: str) -> bool:
        position, data = self._sample
        with contextlib.suppress(OSError):
            return OwnFiles.read(path, [(position, len(data))]) == [data] if data else not os.path.getsize(path)
        return False

    def _would_do(self, path: str) -> bool:
        """For a reader. Any file would until it has read something, and then only one that may be a copy."""
        with contextlib.suppress(OSError):
            size_bytes = os.path.getsize(path)
            return not (self._sample[1] or self._is_copy) or (size_bytes == self._size_bytes and self._resembles(path))
        return False

    def _return_to(self, path: str, flags: int = 0) -> None:
        """What an author has written to a file with no name may not all have reached this one."""
        with io.FileIO(open_for_real(path, self._flags & ~_CREATING | flags, 0o666)) as real:
            if self._is_orphan and self._is_author:
                position = fstat(real.fileno()).st_size
                while piece := pread(self.descriptor, _PIECE_BYTES, position):
                    write_all(real.fileno(), piece, position)
                    position += len(piece)
            self._take(real.fileno(), is_real=True)
        # A replay has yet to come to the work item's own moves, and follows those by the names in its log.
        if not Recorder.is_replaying():
            self.path = path
        self.identity, self._is_orphan = FileIdentity.of(self.descriptor, path), False

    def _do_without_file(self, *, may_create: bool) -> None:
        """It has been removed or replaced, or moved far away. A log whose name is free is begun again."""
        path, is_replaying = self.path or "", Recorder.is_replaying()
        is_known = self.identity and self.identity.holds_near(path)
        may_create &= not is_known or (owned.is_log(self._flags) and not is_replaying)
        if may_create and self._flags & _CREATING and not disks.exists(path):
            with unrecorded(), contextlib.suppress(FileNotFoundError):
                return self._return_to(path, os.O_CREAT)
        if not is_known or (not self._is_author and self._is_readable):  # It would read what is not there.
            raise FileNotFoundError(errno.ENOENT, "The file that was open has gone", self._name)
        if not self._is_orphan:
            with unrecorded(), io.FileIO(nameless_file(os.path.dirname(path))) as file:
                fcntl.fcntl(file, fcntl.F_SETFL, self._flags & os.O_APPEND)
                ftruncate(file.fileno(), self.tell() if owned.is_log(self._flags) else 0)
                self._take(file.fileno(), is_real=True)
        self._is_real = self._is_orphan = True
        if not is_replaying:
            self.path = None
            notices.warn(path, f"has been recovered, and cannot find its open file {path}. Its writes are dropped.")
        return None

    def follow_move(self, path: str | None) -> None:
        self._last_path = None if path or self.links else self.path
        self.path = path or (self.links.pop() if self.links else None)
        if self._last_path and self._is_real and self._is_open() and fstat(self.descriptor).st_nlink:
            self._seek_other_name()
        if self._is_orphan and self.path and self.identity and self.identity.is_at(self.path):
            with unrecorded():
                self._return_to(self.path)

    def _seek_other_name(self) -> None:
        last, self._last_path = self._last_path or "", None
        if self.identity and self.identity.holds_near(last):
            self.path = self.identity.find_near(last, self._resembles)

    def has_nameless_file(self) -> bool:
        return self._is_real and self.path is None and not fstat(self.descriptor).st_nlink

    def _require_path(self) -> None:
        if self.path is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self._name)

    def _leave_copy(self) -> None:
        """Unless the file was replaced or removed. It then stays as it was for whoever has it open."""
        is_at_start = self.tell() == 0
        if self._is_superseded and not is_at_start:
            return
        self._is_superseded = True
        with contextlib.suppress(OSError), unrecorded():
            self.path = self._locate(is_thorough=True) if self.path else None
        with contextlib.suppress(OSError), io.FileIO(self.path or "") as real:
            size_bytes = fstat(self.descriptor).st_size
            is_rewritten = is_at_start and fstat(real.fileno()).st_ino == self.first_inode
            is_rewritten |= generation_of(real.fileno()) == self.first_birth_ns != 0
            if is_rewritten or read_all(real.fileno(), size_bytes, 0) == read_all(self.descriptor, size_bytes, 0):
                self._take(real.fileno(), is_real=True)
