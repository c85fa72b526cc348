"""Files that a native library has locked, as DuckDB, HDF5 and LMDB do, and those that it writes beside them.

Nothing records what it does to them, so an actor has an image with each reply that follows a change. A restored process
takes the locks again. An exclusive lock has kept all others out, so that file and its journal are state of the process
like any other: they travel in the image, and what an unanswered call had written to them is undone.

A lock dies with its holder, so such a file has a *claim*, in an extended attribute: which actor may be writing to it,
or else how that left it. What another process has written since is not undone.
"""

from __future__ import annotations

import contextlib
import fcntl
import hashlib
import io
import mmap
import os
import re
import shutil
import stat
import struct
import tempfile
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

from upwell._native import birth_ns
from upwell._process import attached, process, thread
from upwell._recording import recall, record, site_of, unrecorded
from upwell._worker.inputs import disks, handles, maps, native_reads, outside

if TYPE_CHECKING:
    from upwell._worker.actors import HostedActor

MAX_CARRIED_BYTES = 64 << 20

_SQLITE = b"SQLite format 3\0"
_JOURNALS = ".wal", "-wal", "-shm", "-journal"
_LOCK = re.compile(rb"^lock:\s+\d+: (FLOCK|POSIX|OFDLCK)\s+\w+\s+(READ|WRITE) \S+ \S+ (\d+) (\d+|EOF)$", re.MULTILINE)
_CLAIM = "user.upwell.claim"
_LOCK_TICK_S = 0.02
_QUIET_TICKS = 250
_CLOCK_OF_FILES = 5
"""CLOCK_REALTIME_COARSE."""
_BEGINNINGS = site_of("locked files")

_once_locked: set[str] = set()
"""A library may unlock a file and keep it open."""


class _Lock(NamedTuple):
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


class _File(NamedTuple):
    descriptor: int
    path: str
    status: os.stat_result
    flags: int
    position: int
    is_inheritable: bool
    locks: list[_Lock]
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
            return os.path.samestat(os.fstat(self.descriptor), self.status) and _locks_of(self.descriptor) == self.locks
        return False


class _Beginning(NamedTuple):
    """Of a file that a constructor has locked."""

    locks: list[_Lock]
    contents: dict[str, bytes | outside.Summary]
    """Its own and its journal's, as the constructor left them. Empty if it made them."""


def _stamp(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns


def is_database(descriptor: int) -> bool:
    """Its statements are recorded, and SQLite begins each transaction by looking for what has changed."""
    with contextlib.suppress(OSError):  # Another thread may have closed it.
        return os.pread(descriptor, len(_SQLITE), 0) == _SQLITE
    return False


def _locks_of(descriptor: int) -> list[_Lock]:
    with io.FileIO(f"/proc/self/fdinfo/{descriptor}") as about:
        return [
            _Lock(kind, mode == b"WRITE", int(start), 0 if end == b"EOF" else int(end) + 1 - int(start))
            for kind, mode, start, end in _LOCK.findall(about.readall())
        ]


def _unrecorded_files() -> list[_File]:
    files = []
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            status = os.fstat(descriptor)
            if descriptor > 2 and stat.S_ISREG(status.st_mode) and status.st_nlink and not handles.find(descriptor):
                path, flags = os.readlink(f"/proc/self/fd/{descriptor}"), fcntl.fcntl(descriptor, fcntl.F_GETFL)
                position, is_inheritable = os.lseek(descriptor, 0, os.SEEK_CUR), os.get_inheritable(descriptor)
                files.append(_File(descriptor, path, status, flags, position, is_inheritable, _locks_of(descriptor)))
    databases = [it.path for it in files if it.is_updated and is_database(it.descriptor)]
    recorded = {*maps.paths, *_with_journals(databases)}
    return [it for it in files if it.path not in recorded]


def _with_journals(paths: list[str]) -> set[str]:
    return {path + suffix for path in paths for suffix in ("", *_JOURNALS)}


def _find() -> list[_File]:
    files = _unrecorded_files()
    locked = [it for it in files if it.locks or (it.is_updated and it.path in _once_locked)]
    exclusive = [it.path for it in locked if it.is_updated and any(lock[1:] == (True, 0, 0) for lock in it.locks)]
    if any(exclusive.count(path) > 1 for path in exclusive):  # Two openings could not share it as duplicates do.
        return []
    folders, owned = {os.path.dirname(it.path) for it in locked if it.is_written}, _with_journals(exclusive)
    return [
        it._replace(is_owned=it.is_written and it.path in owned)
        for it in files
        if it in locked or (it.is_written and os.path.dirname(it.path) in folders)
    ]


def holdable(*, is_at_reply: bool) -> list[_File]:
    """None, if a replay from an image that was taken now could meet changes which cannot be undone."""
    files, actor = _find(), process.actor
    written = [it for it in files if it.is_written]
    if written and actor is None:
        return []
    return files if (is_at_reply and actor and actor.background is None) or all(it.is_carried for it in written) else []


def _count_descriptors() -> int:
    return os.stat("/proc/self/fd").st_size or len(os.listdir("/proc/self/fd"))  # Older kernels give no size.


class LockedFiles:
    def __init__(self) -> None:
        self.files: list[_File] = []
        """As they were at the last image."""
        self._contents: dict[str, mmap.mmap] = {}
        self._journals: set[str] = set()
        """Those that there were not, and that an unanswered call may therefore have begun."""
        self.claimed: dict[str, _File] = {}
        """Those that a recovery would put back, and that it still has locked."""
        self._descriptors = 0
        self._awaits_image = False

    def has_changed(self) -> bool:
        return any(it.is_watched and it.has_changed() for it in self.files)

    def begin_call(self) -> None:
        with unrecorded():
            for path in self.claimed:
                _claim(path)

    def end_call(self, *, is_at_rest: bool) -> None:
        """An actor with threads is never at rest, since one of its own may write at any time."""
        with unrecorded():
            released = self.released()
            for path in list(self.claimed) if is_at_rest else released:
                if _claim_on(path) == _own_claim():  # Another actor may have it by now.
                    _claim(path, _state_of(path))
            for path in released:
                self.claimed.pop(path, None)

    def released(self) -> list[str]:
        with unrecorded(), native_reads.unseen():
            if not (doubtful := [it.path for it in list(self.claimed.values()) if not it.is_still_locked()]):
                return []
            reopened = {it.path: it for it in _claimable(_find()) if it.path in doubtful}
            self.claimed |= reopened
        return [path for path in doubtful if path not in reopened]

    def _add_claims(self, files: list[_File]) -> None:
        for file in _claimable(files):
            if file.path not in self.claimed:
                _claim(file.path)
            self.claimed[file.path] = file
            _once_locked.add(file.path)

    def has_others(self, *, is_thorough: bool = False) -> bool:
        """Whether those that are being written are not the last image's."""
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

    def before_snapshot(self) -> list[int]:
        self._awaits_image = False
        self.files = holdable(is_at_reply=thread.run is None or bool(process.actor and process.actor.is_replying))
        for file in self.files:
            if file.is_written:
                os.fdatasync(file.descriptor)
        self._contents = {it.path: _read(it) for it in self.files if it.is_carried}
        self._add_claims(self.files)
        locked = [it.path for it in _claimable(self.files)]
        self._journals = {path for path in _with_journals(locked) if not os.path.lexists(path)}
        return [it.descriptor for it in self.files if it.is_reopened]

    def check_unchanged(self) -> None:
        """After the pause."""
        if self.has_changed():
            raise InterruptedError("a library's thread was writing to its file")

    def after_snapshot(self, *, is_restored: bool) -> None:
        contents, self._contents = self._contents, {}
        if not is_restored:
            return
        for file in self.files:
            if file.is_reopened:
                _reopen(file)
        # Not until now, since to close any descriptor of a file gives up the locks on it.
        for file in () if _is_debugging() else self.files:
            _lock(file.path, file.descriptor, file.locks)
        for file in () if _is_debugging() else _claimable(self.files):
            _reclaim(file.path)
        for file in self.files:
            if file.is_carried:
                with _opened_for_update(file) as descriptor:
                    _put_back(file.path, descriptor, contents[file.path][: file.status.st_size])
            elif file.is_owned and file.has_changed():
                _warn(file.path, "is too large to be put back, so it may have part of an unanswered call in it")
            if file.is_reopened:
                fcntl.fcntl(file.descriptor, fcntl.F_SETFL, file.flags)
                os.lseek(file.descriptor, file.position, os.SEEK_SET)
        if not _is_debugging():
            _remove(self._journals)
        self.files = [it._replace(status=os.fstat(it.descriptor)) for it in self.files]
        self.claimed = {} if _is_debugging() else {it.path: it for it in _claimable(self.files)}
        if thread.run is None and process.actor and process.actor.background is None:
            self.end_call(is_at_rest=True)

    @contextlib.contextmanager
    def constructing(self, actor: HostedActor) -> Iterator[None]:
        """An actor with threads has no image with a reply, so a replay may begin here. Its files go back too."""
        past = recall(_BEGINNINGS)
        with unrecorded(), native_reads.unseen():
            for path, beginning in past[0].items() if past and not _is_debugging() else ():
                _begin_again(path, beginning)
            began_ns = time.clock_gettime_ns(_CLOCK_OF_FILES)
        yield
        if past or (actor.background and not actor.settings.keeps_no_history and not actor.uses_pickles()):
            self._awaits_image = bool(past) or _record_beginnings(began_ns)
            with unrecorded(), native_reads.unseen():
                self._add_claims(_find() if self._awaits_image else [])


def _claimable(files: list[_File]) -> list[_File]:
    return [it for it in files if it.is_carried and it.is_updated and it.locks]


def _state_of(path: str) -> bytes:
    """With its journals. A restore makes those, empty, before it has the lock."""
    stamps = []
    for part in sorted(_with_journals([path])):
        with contextlib.suppress(OSError):
            stamps += [_stamp(status)[1:]] if (status := os.stat(part)).st_size else []
    return hashlib.sha256(repr(stamps).encode()).digest()


def _own_claim(state: bytes = b"") -> bytes:
    assert process.actor is not None
    return process.actor.id + state


def _claim_on(path: str) -> bytes | None:
    with contextlib.suppress(OSError):
        return os.getxattr(path, _CLAIM)
    return None


def _claim(path: str, state: bytes = b"") -> None:
    if not _is_debugging():
        with contextlib.suppress(OSError):  # Not every file system has attributes.
            os.setxattr(path, _CLAIM, _own_claim(state))


def _reclaim(path: str) -> None:
    """Before it is put back. The library's memory would not match another's writes, so the actor cannot go on."""
    if _claim_on(path) not in (None, _own_claim(), _own_claim(_state_of(path))):
        attached().session.exit(f"its recovery would undo what another process has written to {path}")
    _claim(path)


def _record_beginnings(began_ns: int) -> bool:
    """Returns whether there were any."""
    with unrecorded(), native_reads.unseen():
        files = [it for it in _find() if it.is_carried]
        locked = _claimable(files)
        older = _with_journals([it.path for it in locked if (birth_ns(it.descriptor) or 0) < began_ns])
        found = {it.path: _read(it)[: it.status.st_size] for it in files if it.path in older}
    beginnings = {}
    for file in locked:
        parts = sorted(found.keys() & _with_journals([file.path]))
        beginnings[file.path] = _Beginning(file.locks, {path: outside.keep(found[path]) for path in parts})
    return bool(beginnings and record(_BEGINNINGS, beginnings))


def _begin_again(path: str, beginning: _Beginning) -> None:
    contents = {part: outside.fetch(entry) for part, entry in beginning.contents.items()}
    if None in contents.values() or not os.path.exists(path):
        return
    with io.FileIO(path, "r+") as file:
        _lock(path, file.fileno(), beginning.locks)
        _reclaim(path)
        for part, saved in contents.items():
            with (
                contextlib.nullcontext(file)
                if part == path
                else io.FileIO(os.open(part, os.O_RDWR | os.O_CREAT, 0o666), "r+") as opened
            ):
                _put_back(part, opened.fileno(), saved or b"")
        _remove(_with_journals([path]) - contents.keys())


def _is_debugging() -> bool:
    return "UPWELL_REPLAY" in os.environ


@contextlib.contextmanager
def _opened_for_update(file: _File) -> Iterator[int]:
    """A journal may be open only for writing. To close it drops its lock, but its database's keeps others out."""
    if file.is_updated:
        yield file.descriptor
    else:
        with io.FileIO(f"/proc/self/fd/{file.descriptor}", "r+") as again:
            yield again.fileno()
        for lock in file.locks:
            lock.try_to_take(file.descriptor)


def _read(file: _File) -> mmap.mmap:
    """Into whole pages, so that an image need not repeat those that an earlier one has."""
    contents = mmap.mmap(-1, (file.status.st_size // mmap.PAGESIZE + 1) * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    with _opened_for_update(file) as descriptor:
        os.preadv(descriptor, [contents], 0)
    return contents


def _reopen(file: _File) -> None:
    flags = file.flags & ~(os.O_APPEND | os.O_DIRECT)
    if not file.is_carried:
        opened = os.open(file.path, os.O_RDONLY if disks.is_guarded else flags)
    elif _is_debugging():
        opened = handles.placeholder()
    else:
        os.makedirs(os.path.dirname(file.path), exist_ok=True)
        opened = os.open(file.path, flags | os.O_CREAT, stat.S_IMODE(file.status.st_mode))
    os.dup2(opened, file.descriptor, inheritable=file.is_inheritable)
    os.close(opened)


def _lock(path: str, descriptor: int, locks: list[_Lock]) -> None:
    """Its last holder may be the process that this one replaces, which has yet to end."""
    ticks = 0
    while not all(lock.try_to_take(descriptor) for lock in locks):
        if (ticks := ticks + 1) == _QUIET_TICKS:
            _warn(path, "has been locked by another process, so it waits until that lets go")
        time.sleep(_LOCK_TICK_S)


def _put_back(path: str, descriptor: int, saved: bytes) -> None:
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


def _remove(paths: set[str]) -> None:
    for path in filter(os.path.isfile, paths):
        shutil.move(path, _place_aside(path))


def _place_aside(path: str) -> str:
    """The lock died with its holder, so another process may have written what is about to be undone."""
    folder = os.path.join(tempfile.gettempdir(), "upwell-undone-*")
    _warn(path, f"has been put back as it was before the calls that are run again. What it held is kept in {folder}")
    return os.path.join(tempfile.mkdtemp(prefix="upwell-undone-"), os.path.basename(path))


def _warn(path: str, news: str) -> None:
    if process.actor:
        process.actor.warn(f"{path} {news}", f"is being recovered. Its file {path} {news}.")
