"""Files that a native library has locked, as DuckDB, HDF5 and LMDB do, and those that it writes beside them.

Nothing records what it does to them, so an actor has an image with each reply that follows a change. A restored process
takes the locks again. An exclusive lock has kept all others out, so that file and its journal are state of the process
like any other: they travel in the image, and what an unanswered call had written to them is undone.

A lock dies with its holder, so such a file has a *claim*, which accounts for each change that the actor makes
(`crates/recorder/src/claims`). A file that has any other is never put back.
"""

from __future__ import annotations

import collections
import contextlib
import fcntl
import io
import mmap
import os
import re
import shutil
import stat
import struct
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from os import stat as real_stat
from typing import TYPE_CHECKING, NamedTuple

from upwell._core import procfs
from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import (
    Nondeterminism,
    OwnFiles,
    birth_ns,
    claim_file,
    has_only_changes_of,
    keep_claims,
    open_descriptors,
    read_without_yielding,
)
from upwell._worker.effects.files import handles, maps
from upwell._worker.replay import disks, made, native_reads, outside, owned
from upwell._worker.replay.disks import is_debugging

if TYPE_CHECKING:
    from upwell._worker.run.actors import ActorInstance

MAX_CARRIED_BYTES = 64 << 20

_SQLITE = b"SQLite format 3\0"
_JOURNALS = ".wal", "-wal", "-shm", "-journal"
_LOCK = re.compile(rb"^lock:\s+\d+: (FLOCK|POSIX|OFDLCK)\s+\w+\s+(READ|WRITE) \S+ \S+ (\d+) (\d+|EOF)$", re.MULTILINE)
_LOCK_TICK_S = 0.02
_QUIET_TICKS = 250
_CLAIMED_IMAGES = 8
_CLOCK_OF_FILES = 5
"""CLOCK_REALTIME_COARSE."""
_BEGINNINGS = site_of("locked files")

_once_locked: set[str] = set()
"""A library may unlock a file and keep it open."""


class Lock(NamedTuple):
    kind: bytes
    is_exclusive: bool
    start: int
    length: int
    """0 if it has no end."""

    def try_to_take(self, descriptor: int) -> bool:
        try:
            if self.kind == b"FLOCK":
                fcntl.flock(descriptor, fcntl.LOCK_NB | (fcntl.LOCK_EX if self.is_exclusive else fcntl.LOCK_SH))
            else:
                mode = fcntl.F_WRLCK if self.is_exclusive else fcntl.F_RDLCK
                request = struct.pack("hhqqi4x", mode, os.SEEK_SET, self.start, self.length, 0)
                fcntl.fcntl(descriptor, fcntl.F_SETLK if self.kind == b"POSIX" else fcntl.F_OFD_SETLK, request)
        except (BlockingIOError, PermissionError):
            return False
        return True


class Identity(NamedTuple):
    inode: int
    born_ns: int | None
    """A later file may be given the same inode."""

    @staticmethod
    def of(path: str) -> Identity | None:
        with contextlib.suppress(OSError):
            descriptor = os.open(path, os.O_PATH)  # To close any other kind would give up the process's locks.
            try:
                return Identity(os.fstat(descriptor).st_ino, birth_ns(descriptor))
            finally:
                os.close(descriptor)
        return None


class File(NamedTuple):
    descriptor: int
    path: str
    status: os.stat_result
    flags: int
    position: int
    is_inheritable: bool
    locks: list[Lock]
    is_owned: bool = False
    """No other process may use it."""

    @property
    def is_written(self) -> bool:
        return self.flags & os.O_ACCMODE != os.O_RDONLY

    @property
    def is_updated(self) -> bool:
        return self.flags & os.O_ACCMODE == os.O_RDWR

    @property
    def is_carried(self) -> bool:
        return self.is_owned and self.status.st_size <= MAX_CARRIED_BYTES

    @property
    def is_reopened(self) -> bool:
        """By this module. The others are opened again as any file is that is only read, or only written."""
        return self.is_updated or self.is_carried

    @property
    def is_watched(self) -> bool:
        """One that is written under a lock which others share is a table of locks, and changes at every read."""
        return self.is_written and (self.is_owned or not self.locks)

    def has_changed(self) -> bool:
        with contextlib.suppress(OSError):
            return _stamp(os.fstat(self.descriptor)) != _stamp(self.status)
        return True

    def is_still_locked(self) -> bool:
        with contextlib.suppress(OSError):
            return os.path.samestat(os.fstat(self.descriptor), self.status) and locks_of(self.descriptor) == self.locks
        return False


class _Beginning(NamedTuple):
    """Of a file that a constructor has locked."""

    locks: list[Lock]
    ownership: int
    contents: dict[str, bytes | outside.Summary]
    """Its own and its journal's, as the constructor left them. Empty if it made them."""


def _stamp(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns


def is_database(descriptor: int) -> bool:
    """Its statements are recorded, and SQLite begins each transaction by looking for what has changed."""
    with contextlib.suppress(OSError):  # Another thread may have closed it.
        return os.pread(descriptor, len(_SQLITE), 0) == _SQLITE
    return False


def locks_of(descriptor: int) -> list[Lock]:
    return [
        Lock(kind, mode == b"WRITE", int(start), 0 if end == b"EOF" else int(end) + 1 - int(start))
        for kind, mode, start, end in _LOCK.findall(read_without_yielding(f"/proc/self/fdinfo/{descriptor}"))
    ]


def _unrecorded_files() -> list[File]:
    files = []
    listed = [it for it in open_descriptors() if it.is_file and it.number > 2 and not it.path.startswith("/proc/")]
    for descriptor in (it.number for it in listed):
        with contextlib.suppress(OSError):
            if (
                not handles.find(descriptor)
                and stat.S_ISREG((status := os.fstat(descriptor)).st_mode)
                and status.st_nlink
            ):
                path, flags = os.readlink(procfs.link_to(descriptor)), fcntl.fcntl(descriptor, fcntl.F_GETFL)
                position, is_inheritable = os.lseek(descriptor, 0, os.SEEK_CUR), os.get_inheritable(descriptor)
                files.append(File(descriptor, path, status, flags, position, is_inheritable, locks_of(descriptor)))
    databases = [it.path for it in files if it.is_updated and is_database(it.descriptor)]
    recorded = {*maps.paths, *with_journals(databases)}
    return [it for it in files if it.path not in recorded]


def with_journals(paths: list[str]) -> set[str]:
    return {path + suffix for path in paths for suffix in ("", *_JOURNALS)}


def _find() -> list[File]:
    files = _unrecorded_files()
    locked = [it for it in files if it.locks or (it.is_updated and it.path in _once_locked)]
    exclusive = [it.path for it in locked if it.is_updated and any(lock[1:] == (True, 0, 0) for lock in it.locks)]
    if any(exclusive.count(path) > 1 for path in exclusive):  # Two openings could not share it as duplicates do.
        return []
    folders, kept = {os.path.dirname(it.path) for it in locked if it.is_written}, with_journals(exclusive)
    return [
        it._replace(is_owned=it.is_written and it.path in kept)
        for it in files
        if it in locked or (it.is_written and os.path.dirname(it.path) in folders)
    ]


def holdable(*, is_at_reply: bool) -> list[File]:
    """None, if a replay from an image that was taken now could meet changes which cannot be undone."""
    files, actor = _find(), process.actor
    written = [it for it in files if it.is_written]
    if written and actor is None:
        return []
    return files if (is_at_reply and actor and actor.background is None) or all(it.is_carried for it in written) else []


def _holdable_now() -> list[File]:
    return holdable(is_at_reply=thread.run is None or bool(process.actor and process.actor.is_replying))


def _count_descriptors() -> int:
    return real_stat("/proc/self/fd").st_size or len(procfs.descriptors())  # Older kernels give no size.


class LockedFiles:
    def __init__(self) -> None:
        self.files: list[File] = []
        """As they were at the last image."""
        self._contents: dict[str, mmap.mmap] = {}
        self._journals: set[str] = set()
        """Those that there were not, and that an unanswered call may therefore have begun."""
        self._ownerships: dict[str, int] = {}
        """Of the claims on those that it keeps to itself. Even a large one's journal is put back."""
        self.also_claimed: list[str] = []
        self._held: dict[str, File] = {}
        """Those of them that it still had locked, when that was last asked."""
        self.released: dict[str, bytes] = {}
        """The others, each with its kind of lock. The next image holds them as shared files."""
        self.lent: dict[str, tuple[int, Identity | None]] = {}
        """Those that the last savepoint holds so, each with its ownership and its identity."""
        self._claimed: collections.deque[list[str]] = collections.deque(maxlen=_CLAIMED_IMAGES)
        self._descriptors = 0
        self._awaits_image = False

    def has_changed(self) -> bool:
        return any(it.is_watched and it.has_changed() for it in self.files)

    def has_let_go(self) -> bool:
        """Of a lock, since this was last asked."""
        with unrecorded(), native_reads.unseen():
            if not (doubtful := {it.path for it in self._held.values() if not it.is_still_locked()}):
                return False
            before, self._held = self._held, {it.path: it for it in _claimable(_find()) if it.path in self._held}
        self.released |= {path: before[path].locks[0].kind for path in doubtful - self._held.keys()}
        return not doubtful <= self._held.keys()

    def has_taken_back(self) -> bool:
        """A file that has been replaced, or written to by another, so that the last savepoint could not put it back."""
        with unrecorded(), native_reads.unseen():
            used = {
                path
                for path, (ownership, identity) in self.lent.items()
                if Identity.of(path) != identity or not has_only_changes_of(path, ownership)
            }
            return bool(used) and any(it.path in used and it.is_carried for it in _claimable(_find()))

    def _claim(self, files: list[File]) -> None:
        """Those of earlier images stay claimed, since the later ones may not have been kept."""
        self._claimed.append([*self.also_claimed, *(it.path for it in files)])
        keep_claims(list(dict.fromkeys(path for paths in reversed(self._claimed) for path in paths)))
        self._held = {} if is_debugging() else {it.path: it for it in _claimable(files)}
        self._ownerships = {path: claim_file(path, is_mapped=hide_map(it)) for path, it in self._held.items()}
        _once_locked.update(self._held)
        may_lend = not process.is_script and any(it.is_carried for it in self._held.values())
        Nondeterminism.set_holds_lock(may_lend or bool(self.lent))

    def has_others(self, *, is_thorough: bool = False) -> bool:
        """Whether those that are being written are not the last image's."""
        if not (Nondeterminism.take_descriptor_change() or is_thorough):
            return False
        with unrecorded():
            before, self._descriptors = self._descriptors, _count_descriptors()
            if before == self._descriptors and not is_thorough:
                return False
            with native_reads.unseen():
                now, then = ({it.path for it in files if it.is_written} for files in (_find(), self.files))
        return now != then or self._awaits_image

    def reopened(self) -> list[str]:
        return [it.path for it in self.files if it.is_reopened]

    def needed_in_place(self) -> list[str]:
        """An empty one may stand for the others in its folder."""
        reopened = [it for it in self.files if it.is_reopened]
        return [it.path for it in reopened if not it.is_carried or (it.is_updated and not it.status.st_size)]

    def prepare_claims(self) -> None:
        """While output snapshots can still be taken. A claim ends the log of native changes, which then need one."""
        is_due = False
        with unrecorded(), native_reads.unseen(), contextlib.suppress(OSError):
            is_due = any(it.is_written and it.locks for it in _holdable_now())
        if is_due:
            OwnFiles.suspend_logging()

    def before_snapshot(self) -> list[int]:
        self._awaits_image = False
        self.files = _holdable_now()
        for file in self.files:
            if file.is_written:
                made.sync_open(file.descriptor, file.path)
        self._claim(self.files)
        self._contents = {it.path: read(it) for it in self.files if it.is_carried}
        locked = [it.path for it in _claimable(self.files)]
        self._journals = {path for path in with_journals(locked) if not os.path.lexists(path)}
        return [it.descriptor for it in self.files if it.is_reopened]

    def check_unchanged(self) -> None:
        """After the pause."""
        if self.has_changed():
            raise InterruptedError("a library's thread was writing to its file")

    def after_snapshot(self, *, is_restored: bool) -> None:
        contents, self._contents = self._contents, {}
        if not is_restored:
            return
        if owned.displaced:
            contents = self._follow_displacements(contents)
        # Whoever has a file's lock meanwhile may remove its journals.
        journals = [it for it in self.files if it.is_carried and it.path not in self._ownerships]
        for files in [it for it in self.files if it not in journals], journals:
            for file in files:
                if file.is_reopened:
                    _reopen(file)
            # Not until now, since to close any descriptor of a file gives up the locks on it.
            for file in () if is_debugging() else files:
                lock(file.path, file.descriptor, file.locks)
        saved = {it.path: contents[it.path][: it.status.st_size] for it in self.files if it.is_carried}
        for path, file in () if is_debugging() else self._held.items():
            _reclaim(path, file.descriptor, self._ownerships[path], saved)
        for file in self.files:
            if file.is_carried:
                with _opened_for_update(file) as descriptor:
                    put_back(file.path, descriptor, saved[file.path])
            elif file.is_owned and file.has_changed():
                warn(file.path, "is too large to be put back, so it may have part of an unanswered call in it")
            if file.is_reopened:
                fcntl.fcntl(file.descriptor, fcntl.F_SETFL, file.flags)
                os.lseek(file.descriptor, file.position, os.SEEK_SET)
        if not is_debugging():
            remove(self._journals)
        self.files = [it._replace(status=os.fstat(it.descriptor)) for it in self.files]
        self._claim(self.files)

    def _follow_displacements(self, contents: dict[str, mmap.mmap]) -> dict[str, mmap.mmap]:
        self.files = [it._replace(path=owned.find(it.path)) for it in self.files]
        self._held = {it.path: it for it in _claimable(self.files)}
        self._ownerships = {owned.find(path): ownership for path, ownership in self._ownerships.items()}
        self._journals = set()  # Any that are here are the other file's.
        return {owned.find(path): saved for path, saved in contents.items()}

    @contextlib.contextmanager
    def constructing(self, actor: ActorInstance) -> Iterator[None]:
        """An actor with threads has no image with a reply, so a replay may begin here. Its files go back too."""
        past = recall(_BEGINNINGS)
        with unrecorded(), native_reads.unseen():
            for path, beginning in past[0].items() if past and not is_debugging() else ():
                _begin_again(path, beginning)
            began_ns = time.clock_gettime_ns(_CLOCK_OF_FILES)
        yield
        if past or (actor.background and not actor.settings.keeps_no_history and not actor.uses_pickles()):
            with unrecorded(), native_reads.unseen():
                self._claim(_find())
            self._awaits_image = bool(past) or _record_beginnings(began_ns, self._ownerships)


def _claimable(files: list[File]) -> list[File]:
    return [it for it in files if it.is_owned and it.is_updated and it.locks]


def hide_map(file: File) -> bool:
    """Has this process read a file that it maps without leaving a date. Returns whether any other would leave one."""
    is_mapped = any(it.access == "rw-s" and it.name == file.path for it in procfs.regions(file.path))
    with contextlib.suppress(OSError):  # It is another user's.
        if is_mapped and not os.statvfs(file.descriptor).f_flag & os.ST_NOATIME:
            fcntl.fcntl(file.descriptor, fcntl.F_SETFL, file.flags | os.O_NOATIME)
            return True
    return False


def _reclaim(path: str, descriptor: int, ownership: int, saved: Mapping[str, bytes | None]) -> None:
    """Before it is put back. The library's memory would not match another's writes, so the actor cannot go on."""

    def is_as_saved(part: str) -> bool:
        if not os.path.exists(part):
            return not saved.get(part)
        if os.path.getsize(part) != len(saved.get(part) or b""):
            return False
        with io.FileIO(descriptor, closefd=False) if part == path else io.FileIO(part) as file:
            file.seek(0)
            return os.path.samestat(os.fstat(file.fileno()), os.stat(part)) and file.read() == (saved.get(part) or b"")

    if not has_only_changes_of(path, ownership) and not all(map(is_as_saved, with_journals([path]))):
        attached().session.exit(f"its recovery would undo what another process has written to {path}")
    claim_file(path, ownership=ownership)


def _record_beginnings(began_ns: int, ownerships: dict[str, int]) -> bool:
    """Returns whether there were any."""
    with unrecorded(), native_reads.unseen():
        files = [it for it in _find() if it.is_carried]
        locked = [it for it in files if it.path in ownerships]
        older = with_journals([it.path for it in locked if (birth_ns(it.descriptor) or 0) < began_ns])
        found = {it.path: read(it)[: it.status.st_size] for it in files if it.path in older}
    beginnings = {}
    for file in locked:
        parts = sorted(found.keys() & with_journals([file.path]))
        contents = {path: outside.keep(found[path]) for path in parts}
        beginnings[file.path] = _Beginning(file.locks, ownerships[file.path], contents)
    return bool(beginnings and record(_BEGINNINGS, beginnings))


def _begin_again(path: str, beginning: _Beginning) -> None:
    contents = {part: outside.fetch(entry) for part, entry in beginning.contents.items()}
    if None in contents.values():
        return
    if not os.path.exists(path):
        claim_file(path, ownership=beginning.ownership)
        return
    with io.FileIO(path, "r+") as file:
        lock(path, file.fileno(), beginning.locks)
        _reclaim(path, file.fileno(), beginning.ownership, contents)
        for part, saved in contents.items():
            with (
                contextlib.nullcontext(file)
                if part == path
                else io.FileIO(os.open(part, os.O_RDWR | os.O_CREAT, 0o666), "r+") as opened
            ):
                put_back(part, opened.fileno(), saved or b"")
        remove(with_journals([path]) - contents.keys())


@contextlib.contextmanager
def _opened_for_update(file: File) -> Iterator[int]:
    """A journal may be open only for writing. To close it drops its lock, but its database's keeps others out."""
    if file.is_updated:
        yield file.descriptor
    else:
        with io.FileIO(procfs.link_to(file.descriptor), "r+") as again:
            yield again.fileno()
        for lock in file.locks:
            lock.try_to_take(file.descriptor)


def read(file: File) -> mmap.mmap:
    with _opened_for_update(file) as descriptor:
        return contents_of(descriptor, file.status.st_size)


def contents_of(descriptor: int, size_bytes: int) -> mmap.mmap:
    """In whole pages, so that an image need not repeat those that an earlier one has."""
    contents = mmap.mmap(-1, (size_bytes // mmap.PAGESIZE + 1) * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    os.preadv(descriptor, [contents], 0)
    return contents


def _reopen(file: File) -> None:
    flags = file.flags & ~(os.O_APPEND | os.O_DIRECT)
    if not file.is_carried:
        opened = os.open(file.path, os.O_RDONLY if disks.is_guarded else flags)
    elif is_debugging():
        opened = handles.placeholder()
    else:
        os.makedirs(os.path.dirname(file.path), exist_ok=True)
        opened = os.open(file.path, flags | os.O_CREAT, stat.S_IMODE(file.status.st_mode))
    os.dup2(opened, file.descriptor, inheritable=file.is_inheritable)
    os.close(opened)


def lock(path: str, descriptor: int, locks: list[Lock]) -> None:
    await_lock(path, lambda: all(it.try_to_take(descriptor) for it in locks))


def await_lock(path: str, try_to_take: Callable[[], bool]) -> None:
    """Its last holder may be the process that this one replaces, which has yet to end."""
    ticks = 0
    while not try_to_take():
        if (ticks := ticks + 1) == _QUIET_TICKS:
            warn(path, "has been locked by another process, so it waits until that lets go")
        time.sleep(_LOCK_TICK_S)


def put_back(path: str, descriptor: int, saved: bytes) -> None:
    with io.BufferedRandom(io.FileIO(descriptor, "r+", closefd=False)) as file:
        file.seek(0)
        if (found := file.read()) == saved:
            return
        if found:
            with io.BufferedWriter(io.FileIO(_place_aside(path), "x")) as copy:
                copy.write(found)
        file.seek(0)
        file.write(saved)
        file.truncate()
    os.fdatasync(descriptor)


def remove(paths: set[str]) -> None:
    for path in filter(os.path.isfile, sorted(paths, reverse=True)):
        shutil.move(path, _place_aside(path))


def _place_aside(path: str) -> str:
    """A claim goes by sizes and dates, which another process could have left as they were."""
    folder = os.path.join(tempfile.gettempdir(), "upwell-undone-*")
    warn(path, f"has been put back as it was before the calls that are run again. What it held is kept in {folder}")
    return os.path.join(tempfile.mkdtemp(prefix="upwell-undone-"), os.path.basename(path))


def warn(path: str, news: str) -> None:
    if process.actor:
        process.actor.warn(f"{path} {news}", f"is being recovered. Its file {path} {news}.")
