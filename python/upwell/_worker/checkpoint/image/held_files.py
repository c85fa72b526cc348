"""The files that an output snapshot holds *in place*: those that are locked, or open for both reading and writing.

Nothing is copied or undone. Each change to one is logged or has a snapshot ahead of it (`files/covered.rs`),
so the last snapshot agrees with the file. But locks die with their holder, and a library's memory describes the file
that it had locked. So a snapshot is of no use once another process has written there, unless the library is SQLite,
whose connections can be renewed.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import os
import re
import struct
from collections.abc import Callable, Collection, Iterator
from typing import Any, NamedTuple

from upwell._core import procfs, script_files
from upwell._core.process import process
from upwell._native import (
    ChildMaps,
    CoveredChanges,
    Nondeterminism,
    OwnFiles,
    memory_file,
    open_descriptors,
)
from upwell._worker.checkpoint.image import locked_files, open_files
from upwell._worker.checkpoint.image.locked_files import Identity, Lock
from upwell._worker.effects.files import changes, handles, maps
from upwell._worker.effects.processes import segments
from upwell._worker.effects.sqlite import open_databases
from upwell._worker.replay import disks, made, owned, repeats

_WRITABLE_MAP = re.compile(rb"^(\w+)-(\w+) rw-s \S+ \S+ \d+ +(.*)$", re.MULTILINE)
_NAMELESS = re.compile(r"/(?!memfd:(?!shared-stand-in)|dev/shm/).* \(deleted\)")
_BLANK, _BLANK_BYTES = "blank database", 1 << 30
"""It takes no room, and is as long as any map of SQLite's index."""


class _File(NamedTuple):
    descriptor: int
    path: str
    flags: int
    locks: list[Lock]

    @property
    def is_updated(self) -> bool:
        return self.flags & os.O_ACCMODE == os.O_RDWR


class Expected(NamedTuple):
    """What a restore must find."""

    token: int
    identities: dict[str, Identity | None]
    stamps: dict[str, tuple[int, int] | None]
    """Of those that no other process could write to."""
    databases: list[str]
    """No copy will do, since SQLite knows its file by the inode, and Python's is told the truth."""
    renewable: tuple[str, ...] = ()
    """The databases whose connections can be renewed."""
    are_joined: bool = False
    """If so, all of those are renewed or none."""
    their_disks: dict[str, disks.Disk] | None = None

    def check(self, rebuilt: Collection[str], moved: dict[str, str], exempt: Collection[str]) -> None:
        """Raises unless the output snapshot can go on with them. Those that were `rebuilt` came from the snapshot
        itself."""
        for path in self.identities:
            if path not in exempt and (fault := self._fault_of(path, rebuilt, moved.get(path, path))):
                raise OSError(fault)

    def _fault_of(self, path: str, rebuilt: Collection[str], place: str) -> str | None:
        if path in rebuilt and path not in self.databases:
            return None
        if not _are_alike(Identity.of(place), self.identities[path]):
            return f"{path} is not the file that it had open"
        is_as_left = path not in self.stamps or self.stamps[path] == _stamp_of(place)
        if not is_as_left and not CoveredChanges.is_last_change_by(place, self.token):
            return f"{path}, which it had locked, has been changed since"
        return None

    def renewable_files(self, rebuilt: Collection[str]) -> Iterator[list[str]]:
        """Each such database that is still there, with its journals. On its own disk a backup will do."""
        for path in self.renewable:
            is_on_its_disk = self.their_disks and not disks.is_another(path, self.their_disks[path])
            found = Identity.of(path)
            if path in rebuilt or (found and is_on_its_disk) or _are_alike(found, self.identities[path]):
                yield [path + suffix for suffix in open_databases.SUFFIXES if path + suffix in self.identities]

    def blanks(self, rebuilt: Collection[str]) -> dict[str, str]:
        """Substitutes for those whose connections must be renewed. Nothing shows that a WAL's index has changed."""

        def may_differ(path: str) -> bool:
            return path in rebuilt or path.endswith("-shm") or bool(self._fault_of(path, (), path))

        renewable = list(self.renewable_files(rebuilt))
        stale = [files for files in renewable if any(map(may_differ, files))]
        stale = renewable if stale and self.are_joined else stale
        return {path: _blank_file() for files in stale for path in files}


@functools.cache
def _blank_file() -> str:
    os.ftruncate(descriptor := memory_file(_BLANK), _BLANK_BYTES)
    return procfs.link_to(descriptor)


def _are_alike(one: Identity | None, other: Identity | None) -> bool:
    """A server need not say when a file was made, even if its own disk does."""
    return bool(one and other and (one == other or (one.inode == other.inode and not (one.born_ns and other.born_ns))))


def _stamp_of(path: str) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        return status.st_size, status.st_mtime_ns
    return None


def _inode_of(file: str | int) -> tuple[int, int]:
    with contextlib.suppress(OSError):  # Another thread may have closed it.
        return (status := os.stat(file)).st_dev, status.st_ino
    return 0, 0


def _open_files() -> Iterator[_File]:
    streams = {0, 1, 2, *(process.script.own_descriptors() if process.script else ())}
    for it in open_descriptors():
        if (
            it.number not in streams
            and it.is_file
            and not it.path.startswith("/proc/")
            and not script_files.is_one(it.path)
        ):
            with contextlib.suppress(OSError):
                yield _File(it.number, it.path, it.flags, locked_files.locks_of(it.number))


def _doomed_among(files: list[_File]) -> list[_File]:
    """A restore has a spare for a file that is only read, and one with another name is still there."""
    doomed = [it for it in (*CoveredChanges.doomed(), *changes.doomed) if it]
    places = {disks.place_of(owned.find(path)) for path in doomed}
    trees = tuple(os.path.realpath(path) + os.sep for path in doomed if path.endswith(os.sep))
    written = (it for it in files if it.flags & os.O_ACCMODE and (it.path in places or it.path.startswith(trees)))
    return [it for it in written if os.fstat(it.descriptor).st_nlink == 1]


def _nameless_inodes() -> list[int]:
    """Each is copied whole, so these are held only where a replay would not do."""
    updated = (it for it in open_descriptors() if not it.is_file and it.flags & os.O_ACCMODE == os.O_RDWR)
    return [it.identity[1] for it in updated if _NAMELESS.fullmatch(it.path)]


def _writable_maps() -> list[tuple[str, tuple[int, int]]]:
    regions = _WRITABLE_MAP.findall(ChildMaps.table())
    return [(os.fsdecode(name), (int(start, 16), int(end, 16))) for start, end, name in regions]


def _take_mutexes(descriptor: int, span: tuple[int, int]) -> bool:
    """No kernel has freed one in a rebuilt table, or one whose machine died. But all who use a table have it locked."""
    found = fcntl.fcntl(descriptor, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    return CoveredChanges.take_mutexes_again([span], is_alone=struct.unpack_from("h", found) == (fcntl.F_UNLCK,))


class HeldFiles:
    """As they are for one output snapshot. Call `end` once that has been taken, or could not be."""

    def __init__(self, is_awaited: Callable[[], bool]) -> None:
        connections = open_databases.hold(is_awaited)
        token, self._released = CoveredChanges.begin_output_snapshot()
        # Without interception, nothing would go ahead of the next change.
        self._files = list(_open_files()) if Nondeterminism.has_interception() else []
        self._doomed = _doomed_among(self._files)
        self._files = [it for it in self._files if it not in self._doomed]
        self.written = {it.path: Identity.of(it.path) for it in self._files if it.flags & os.O_ACCMODE}
        """Its next change may be to move one."""
        if self.written:
            made.note_open(self.written)
        CoveredChanges.watch_for_reads([it.inode for it in self.written.values() if it])
        self.mapped = set(open_files.writable_maps() if Nondeterminism.has_interception() and maps.has_any() else ())
        maps.of_children = ChildMaps.paths(has_retries=bool(process.actor) or not repeats.has_no_retries())
        self.mapped |= set(maps.of_children)
        self.mapped -= {it.path for it in self._doomed}
        updated = {it.path for it in self._files if it.is_updated} | self.mapped
        mapped = [it for it in _writable_maps() if it[0] in updated] if updated else []
        # Those who use a database share a table of its locks, which none of them counts on after a crash.
        locked = {it.path for it in self._files if any(lock.length for lock in it.locks)} - maps.paths
        self._tables = [it for it in mapped if it[0] in locked]
        self._updated = updated - {path for path, _ in mapped if segments.is_segment(path) and path not in maps.paths}
        self._stored = self._updated & ({path for path, _ in mapped} | maps.paths) - locked
        self._mutexes = CoveredChanges.held_mutexes() if self._tables else []
        self.expected: Expected | None = None
        self._inodes: dict[str, tuple[int, tuple[int, int]]] = {}
        """Of the databases that a library's own SQLite has open, each with a descriptor."""
        if self._updated:
            guarded = self._guarded()
            found = [it for it in self._files if it.is_updated and locked_files.is_database(it.descriptor)]
            databases = [it.path for it in found if it.path in connections]
            self._inodes = {it.path: (it.descriptor, _inode_of(it.path)) for it in found if it.path not in connections}
            identities = {
                path: Identity.of(path)
                for path in sorted((self._updated | guarded) - segments.attached(self.mapped).keys())
            }
            paths = [it.path for it in self._files]  # Any other descriptor may be a connection that nobody knows of.
            renewable = tuple(it for it, count in connections.items() if it in identities and paths.count(it) == count)
            if (are_joined := open_databases.are_joined()) and len(renewable) < len(connections):
                renewable = ()
            stamps = {it: _stamp_of(it) for it in guarded}
            their_disks = {it: disks.disk_of(it) for it in renewable}
            self.expected = Expected(token, identities, stamps, databases, renewable, are_joined, their_disks)

    def _guarded(self) -> set[str]:
        """What native code writes under an exclusive lock. A lock table, or an empty file, stands for its folder."""
        tables = {path for path, _ in self._tables}
        locked = {path for path, span in self._tables if any(address in range(*span) for address in self._mutexes)}
        for file in self._files:
            is_sign_of_life = file.path in tables and not file.path.endswith("-shm")  # As each of LMDB's readers holds.
            if (
                file.descriptor != self._released
                and not is_sign_of_life
                and any(lock.is_exclusive for lock in file.locks)
            ):
                locked.add(file.path)
        stems = tuple(os.path.dirname(it) + os.sep if it in tables or not os.path.getsize(it) else it for it in locked)
        written = (it for it in self._files if it.flags & os.O_ACCMODE and not handles.find(it.descriptor))
        return {it.path for it in written if it.path.startswith(stems)} - tables

    def prefers_replay(self) -> bool:
        """What native code stores to its own map after the output snapshot would be stored again, where a replay has a
        copy."""
        if not self._stored or all(handles.find(it.descriptor) for it in self._files if it.path in self._stored):
            return False
        return not self._stored <= maps.paths

    def options(self) -> dict[str, Any]:
        """For the capture."""
        logs = {it.path for it in self._files if owned.is_log(it.flags)}
        locked = [it.descriptor for it in self._files + self._doomed if it.locks]
        removed = open_files.inodes_of_removed_maps() + [os.fstat(it.descriptor).st_ino for it in self._doomed]
        removed += _nameless_inodes() if CoveredChanges.has_any() else []
        return {"updated_files": sorted(self._updated | logs), "locked_fds": locked, "removed_files": removed}

    def admit_changes(self) -> None:
        """Just after the pause."""
        self._has_kept_changes_out = CoveredChanges.admit_changes()
        open_databases.release()

    def secure(self) -> None:
        """Once it has been taken. Other threads have run between the listing and the pause."""
        if not self._has_kept_changes_out and OwnFiles.carried():
            raise InterruptedError("a thread was changing a file")
        for file in self._files:
            if file.path in self._stored or (file.path in dict(self._tables) and not file.path.endswith("-shm")):
                made.sync_open(file.descriptor, file.path)
        for path in self.mapped - {it.path for it in self._files}:
            with contextlib.suppress(FileNotFoundError):
                disks.flush(path)
        is_table_copied = bool(self._tables) and any(path in OwnFiles.carried() for path, _ in self._tables)
        if is_table_copied and CoveredChanges.held_mutexes() != self._mutexes:
            raise InterruptedError("a thread was taking or giving up a mutex")
        if any(it.locks and locked_files.locks_of(it.descriptor) != it.locks for it in self._files):
            raise InterruptedError("a thread was giving up a lock")

    def come_back(self) -> None:
        """In the restored process. Another may have had the locks since the check, so this may raise too."""
        blanked = self._renew_databases()
        inodes = [(then, _inode_of(descriptor)) for descriptor, then in self._inodes.values()]
        OwnFiles.keep_inodes([(then, now) for then, now in inodes if then != now])
        for file in self._files:
            if owned.is_rebuilt(file.path) and (handle := handles.by_descriptor.get(file.descriptor)):
                handle.note_reopening(is_gone=False)
        if disks.is_debugging():
            return
        for file in self._files:
            if file.descriptor != self._released:
                locked_files.lock(file.path, file.descriptor, file.locks)
        for path, span in self._tables:
            descriptor = next(it.descriptor for it in self._files if it.path == path)
            locked_files.await_lock(path, functools.partial(_take_mutexes, descriptor, span))
        if self.expected:
            places = {it.number: it.path for it in open_descriptors()}
            found = ((it.path, places.get(it.descriptor, "")) for it in self._files if it.path in self.written)
            moved = {path: place for path, place in found if Identity.of(place) == self.written[path]}
            self.expected.check(owned.rebuilt | owned.displaced.keys(), moved, blanked)

    def _renew_databases(self) -> set[str]:
        """Returns their files, which the output snapshot no longer holds."""
        blanks = {it.number for it in open_descriptors() if it.path.startswith(f"/memfd:{_BLANK}")}
        files = [it for it in self._files if it.descriptor in blanks]
        blanked = {it.path for it in files}
        if self.expected and files:
            open_databases.renew(
                [it for it in self.expected.renewable if it in blanked], [it.descriptor for it in files]
            )
        self._files = [it for it in self._files if it.path not in blanked]
        self._tables = [it for it in self._tables if it[0] not in blanked]
        return blanked

    @staticmethod
    def end() -> None:
        CoveredChanges.end_output_snapshot()
        open_databases.release()
