"""Files that a library writes to, and that no lock keeps to one actor from call to call.

It may share its lock, as LMDB does, or open the file anew in each call. A restore undoes what an unanswered call had
written if the files' claims show that no other process has used them. Otherwise they stay as they are.
"""

from __future__ import annotations

import contextlib
import io
import mmap
import os
import sys
import time
from typing import NamedTuple

from upwell._core import procfs
from upwell._core.process import process, thread
from upwell._native import birth_ns, claim_file, has_only_changes_of, take_brief_locks
from upwell._worker.checkpoint.image import locked_files
from upwell._worker.checkpoint.image.locked_files import MAX_CARRIED_BYTES, File, Identity, Lock, LockedFiles
from upwell._worker.replay.disks import is_debugging

_MAX_CLOSED_FILES = 4
_TIMEOUT_S = 1.0
_TIMEOUT_IF_WRITTEN_S = 60.0
"""The process that this one replaces may have been cut off, and have yet to end. But a reader may stay for ever."""
_LOCK_TICK_S = 0.02


class _Copy(NamedTuple):
    path: str
    status: os.stat_result
    contents: mmap.mmap
    ownership: int
    identity: Identity | None
    is_mapped: bool
    journals: set[str]
    """Those that it had. An unanswered call may have begun another."""
    locks: list[bytes]
    """The kinds by which its library keeps others out."""

    def is_own(self) -> bool:
        return (
            bool(self.identity)
            and Identity.of(self.path) == self.identity
            and has_only_changes_of(self.path, self.ownership)
        )

    def is_written(self) -> bool:
        """A table of locks changes at every read."""
        status, is_table = os.stat(self.path), self.is_mapped and self.locks
        return not is_table and (status.st_size, status.st_mtime_ns) != (self.status.st_size, self.status.st_mtime_ns)


class SharedFiles:
    """Its hooks come before those of `LockedFiles`, whose locks would go with any descriptor that is closed here."""

    def __init__(self, locked: LockedFiles) -> None:
        self._locked = locked
        self._closed: dict[str, bytes] = {}
        """Those that its library comes back to, each with its kind of lock."""
        self._groups: list[list[_Copy]] = []
        """The files of each are put back together, or not at all."""
        self._last_image_ns = 0
        self._is_watching = False

    def before_snapshot(self) -> list[int]:
        actor, self._groups = process.actor, []
        lent = {*self._locked.released, *self._locked.lent} if actor and thread.run and not actor.is_replying else set()
        if actor and actor.background is None and not is_debugging():
            self._is_watching |= actor.is_replying  # So it does after a library has read a file.
            if self._is_watching:
                held = locked_files.holdable(is_at_reply=thread.run is None or actor.is_replying)
                groups = [*map(_copy_open, _shared_groups(held)), *self._copy_closed()]
                self._groups = [group for group in groups if group and all(it.is_own() for it in group)]
        self._locked.also_claimed = [it.path for group in self._groups for it in group]
        self._locked.lent = {
            it.path: (it.ownership, it.identity) for group in self._groups for it in group if it.path in lent
        }
        self._last_image_ns = time.time_ns()
        return []

    def _copy_closed(self) -> list[list[_Copy]]:
        self._closed |= self._locked.released
        self._locked.released = {}
        for path, is_flock in take_brief_locks():
            self._closed.pop(path, None)
            self._closed[path] = b"FLOCK" if is_flock else b"POSIX"
        if not self._closed:
            return []
        opened = procfs.open_paths()
        groups: list[list[_Copy]] = []
        for path, kind in reversed(list(self._closed.items())):
            copy, room_bytes = None, MAX_CARRIED_BYTES - sum(it.status.st_size for (it,) in groups)
            if path in opened:  # It may yet be closed in this call.
                continue
            if len(groups) < _MAX_CLOSED_FILES:
                with contextlib.suppress(OSError), io.FileIO(path) as file:
                    copy = self._copy_if_idle(path, file.fileno(), kind, room_bytes)
            groups.append([copy]) if copy else self._closed.pop(path)
        return groups

    def _copy_if_idle(self, path: str, descriptor: int, kind: bytes, room_bytes: int) -> _Copy | None:
        """Nor if it is new, since most such are written once."""
        status, is_new = os.fstat(descriptor), (birth_ns(descriptor) or 0) > self._last_image_ns
        if is_new or status.st_size > room_bytes or _count_locks(status) or _journals_of(path):
            return None
        os.fdatasync(descriptor)
        ownership, status = claim_file(path), os.fstat(descriptor)
        contents = locked_files.contents_of(descriptor, status.st_size)
        return _Copy(path, status, contents, ownership, Identity.of(path), False, set(), [kind])

    def after_snapshot(self, *, is_restored: bool) -> None:
        groups, self._groups = self._groups, []
        if is_restored and self._is_watching and not is_debugging():
            take_brief_locks()
            for group in groups:
                with contextlib.suppress(FileNotFoundError, PermissionError):
                    self._put_back(group)

    def _put_back(self, group: list[_Copy]) -> None:
        if not all(it.is_own() for it in group):
            return
        with contextlib.ExitStack() as stack:
            opened = [(it, stack.enter_context(io.FileIO(it.path, "r+")).fileno()) for it in group]
            locks = [(Lock(kind, True, 0, 0), descriptor) for it, descriptor in opened for kind in it.locks]
            began_s = time.monotonic()
            while not all(lock.try_to_take(descriptor) for lock, descriptor in locks):
                written = [it.path for it in group if it.is_written()]
                max_wait_s = _TIMEOUT_IF_WRITTEN_S if written else _TIMEOUT_S
                if time.monotonic() - began_s > max_wait_s or not all(it.is_own() for it in group):
                    for path in written:
                        locked_files.warn(path, "is in use by another process, so a call may write to it twice")
                    return
                time.sleep(_LOCK_TICK_S)
            if all(it.is_own() for it in group):
                for copy, descriptor in opened:
                    claim_file(copy.path, ownership=copy.ownership)
                    locked_files.put_back(copy.path, descriptor, copy.contents[: copy.status.st_size])
                    locked_files.remove(_journals_of(copy.path) - copy.journals)
                    claim_file(copy.path, is_mapped=copy.is_mapped, ownership=copy.ownership)


def _journals_of(path: str) -> set[str]:
    return set(filter(os.path.lexists, locked_files.with_journals([path]) - {path}))


def _shared_groups(held: list[File]) -> list[list[File]]:
    """By folder. A library that keeps one file there to itself may make and remove others, as RocksDB does."""
    written = [it for it in held if it.is_written]
    folders = {os.path.dirname(it.path) for it in written}
    groups = [[it for it in written if os.path.dirname(it.path) == folder] for folder in folders]
    return [group for group in groups if any(it.locks for it in group) and not any(it.is_owned for it in group)]


def _copy_open(group: list[File]) -> list[_Copy]:
    """None if another process has them open too."""
    files = {it.path: it for it in sorted(group, key=lambda it: it.is_updated)}
    locks = {path: [lock.kind for it in group if it.path == path for lock in it.locks] for path in files}
    if sum(it.status.st_size for it in files.values()) > MAX_CARRIED_BYTES:
        return []
    if any(kinds and _count_locks(files[path].status) > len(kinds) for path, kinds in locks.items()):
        return []
    copies = []
    for path, file in files.items():
        ownership = claim_file(path, is_mapped=(is_mapped := locked_files.hide_map(file)))
        file = file._replace(status=os.fstat(file.descriptor))
        contents, kinds = locked_files.read(file), sorted(set(locks[path]))
        copies.append(
            _Copy(path, file.status, contents, ownership, Identity.of(path), is_mapped, _journals_of(path), kinds)
        )
    return copies


def _count_locks(status: os.stat_result) -> int:
    """Those of this machine's processes."""
    with contextlib.suppress(OSError), io.FileIO("/proc/locks") as table:
        return table.readall().count(b":%d " % status.st_ino)
    return sys.maxsize  # This kernel does not say.
