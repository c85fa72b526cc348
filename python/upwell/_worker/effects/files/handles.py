"""Open files. A replay is given what was read from one, and leaves out what was written.

A file that the log says was opened is not opened again. A file in memory takes its number, until the code asks for
something that is not in the log. Only then does the real file take that number over.

A file is open until the last of its descriptors is closed. If a duplicate outlives the first, it inherits the handle.
"""

from __future__ import annotations

import contextlib
import errno
import fcntl
import functools
import hashlib
import io
import os
import stat
import time
import weakref
import zlib
from collections.abc import Callable
from os import close, dup2, fstat, ftruncate, lseek, pread, pwrite, read, write
from os import open as open_for_real
from typing import Any, NamedTuple

from upwell._core import procfs
from upwell._core.process import process, thread
from upwell._core.recording import exempted, recall, record, site_of, unrecorded, with_exempted_methods
from upwell._native import (
    CoveredChanges,
    Nondeterminism,
    OwnFiles,
    Recorder,
    inode_of,
)
from upwell._worker.effects.files import (
    duplicates,
    former_inodes,
    large_files,
    mapped_copies,
    maps,
    rewrites,
)
from upwell._worker.effects.files.real_files import RealFile, path_of, read_all, write_all
from upwell._worker.effects.files.real_files import placeholder as placeholder
from upwell._worker.replay import (
    checksums,
    disks,
    made,
    markers,
    outside,
    own_addresses,
    owned,
    pids,
)
from upwell._worker.replay.identities import FileIdentity, generation_of
from upwell._worker.replay.outside import Request, Summary

_SMALL_FILE_BYTES = 1 << 20
"""Such a file is recorded whole as it is opened..."""
_SHARE_READ = 16
"""...and a larger one once one part in this many has been read..."""
_MAX_EXPOSED_BYTES = 32 << 20
"""...or once native code is given its number, if it is no larger than this. That code may want little of it."""
_MAX_OPEN_INPUT_BYTES = 4 << 20
"""So much is recorded of the files that one call leaves open for reading."""
_MAX_EXPOSED_LOG_BYTES = 32 << 10
"""A file that is open for appending would be recorded at each of its sizes. Beyond this, a native read is
nondeterminism."""
_SAMPLES, _SAMPLE_BYTES = 32, 4096
UPDATED = "user.upwell.updated"
"""An attribute of a file that native code has read back and changed, with no output snapshot: see
`files/read_back.rs`."""
_CLOSED = "user.upwell.closed"
"""An attribute of a file, with the token of a handle that has been closed since an image had it open."""
_OUTLIVED = (None,)
"""The entry for a closing that has left a duplicate open."""
_OTHER_USES = 7
real_fileno = io.FileIO.fileno
"""For the engine's own use. The class's may come to be recorded."""
SUBCLASS_USES = "_upwell_uses"
"""An attribute with the handle's methods, for an object whose class may have its own under their names."""

by_descriptor: dict[int, Handle] = {}
has_left_a_map = False
"""A file has been closed that can still be written to by its map."""
await_image: Callable[[], None] | None = None
"""Returns once the process that writes the latest has ended. That has this one's files open."""
_inherited: set[Handle] = set()
"""Those that have passed to a duplicate, which may be closed unseen."""
_lagging: set[Handle] = set()
"""Those whose numbers a replay has given out for a placeholder or a copy. Whoever has one need not ask again."""
_positions: dict[Handle, int] = {}
"""While an image is being taken."""
_vouched_for: set[Handle] = set()
"""Those whose native reads interception leaves unnoted, since the running step has recorded what they hold."""


class _Sighting(NamedTuple):
    """A file that is too large to keep."""

    size_bytes: int
    samples: bytes
    inode: int
    changed_ns: int

    def matches(self, other: _Sighting) -> bool:
        """Another machine may have a copy of its own, of another age."""
        return self[:2] == other[:2] and (self.inode != other.inode or self.changed_ns == other.changed_ns)


class _Written(NamedTuple):
    token: int
    total_bytes: int
    """By that handle since it was opened."""
    size_bytes: int
    position: int
    disk: disks.Disk = ()
    """A recovery may have moved the file since it was opened."""
    inode: int = 0
    is_short: bool = False
    """The disk had no room for the rest."""


def find(descriptor: Any) -> Handle | None:
    """Native code may have closed a descriptor unseen, and the number may be another file's by now."""
    handle = by_descriptor.get(descriptor) if type(descriptor) is int else None
    return handle if handle and (handle.has_object or handle.inode == inode_of(descriptor)) else None


def placed_writers() -> list[Handle]:
    """The files that are open for writing, and not just for appending."""
    return [it for it in map(find, list(by_descriptor)) if it and it._is_writable and not it._flags & os.O_APPEND]


def appended_bytes(path: str) -> int:
    """By the handles that are still open, with what they are writing just now."""
    return sum(it.count_bytes() + it._unfinished_bytes for it in list(by_descriptor.values()) if it.path == path)


def sync_appends(path: str) -> None:
    """Ahead of a change that may undo some. A node that took that for a power cut would make them again."""
    for handle in [it for it in list(by_descriptor.values()) if it._receipt]:
        if handle.path == disks.real_path(path) and find(handle.descriptor) is handle and handle.sync():
            outside.save(is_done=False)


@exempted
def open_real_files() -> None:
    """In the place of their placeholders, unless the log says that they were closed."""
    for handle in filter(None, map(find, list(by_descriptor))):
        if not handle._is_copy and not handle._is_over():
            with contextlib.suppress(OSError):
                handle._open_real()


def catch_up() -> None:
    """As a recovered actor's call begins, after a wait, and ahead of a call, an item or a new request."""
    for handle in list(_inherited):
        handle.look_for_closing()
    for handle in list(_lagging) if _lagging and not _may_have_later_call() else ():
        handle.catch_up()
    mapped_copies.catch_up()


def end_call() -> None:
    for handle in list(_inherited):
        handle.look_for_closing()
    room_bytes = _MAX_OPEN_INPUT_BYTES
    for handle in list(by_descriptor.values()):
        room_bytes -= handle.keep_input(room_bytes)
    while _vouched_for:
        _vouched_for.pop().stop_vouching()


def is_within(path: str, top: str) -> bool:
    return (path + os.sep).startswith(top + os.sep)


def note_move(source: str, target: str | None) -> None:
    """The step has moved a file or a folder, or removed it."""

    def moved(path: str) -> str | None:
        return target and target + path[len(source) :] if is_within(path, source) else path

    if by_descriptor:
        source, target = disks.place_of(source), target and disks.place_of(target)
    for handle in list(by_descriptor.values()):
        handle.links = [it for it in map(moved, handle.links) if it]
        if handle.path and is_within(handle.path, source):
            handle.end_run()
            handle.follow_move(moved(handle.path))


def note_replacement(target: str, source: str) -> None:
    """Ahead of `note_move`. The file that had the name has lost it, unless the two are one."""
    if by_descriptor and (place := disks.place_of(target)) != disks.place_of(source):
        for handle in [it for it in list(by_descriptor.values()) if it.path == place]:
            if disks.place_of(source) not in handle.links:
                handle.end_run()
                handle.follow_move(None)


def note_link(source: str, target: str) -> None:
    """The step has given a file a second name, which it may keep when it loses the first."""
    for handle in list(by_descriptor.values()):
        if disks.real_path(source) in (handle.path, *handle.links):
            handle.links.append(disks.place_of(target))


def note_rewrite(place: str) -> None:
    """The step has emptied the file or written it anew, so no earlier write is to be made again."""
    for handle in list(by_descriptor.values()):
        if handle._unsure and place in (handle.path, *handle.links):
            handle._unsure.clear()


def leave_scratch(path: str, *, is_move: bool) -> None:
    """A replay has come to a logged move or removal, which is in effect. So any scratch there is about to go."""
    if by_descriptor and disks.remade():
        top = disks.place_of(path)
        for handle in list(by_descriptor.values()):
            if handle.is_lost and handle.path and is_within(handle.path, top) and disks.is_remade(handle.path):
                handle.leave_scratch(is_move=is_move)


def note_snapshot() -> None:
    """Ahead of an image, though not of an output snapshot."""
    _positions.update((it, it.note_checkpoint()) for it in filter(None, map(find, list(by_descriptor))))


def end_snapshot() -> None:
    _positions.clear()


def note_restore() -> None:
    """The process that was saved may have gone on writing."""
    for handle in list(by_descriptor.values()):
        handle.note_restore(_positions.pop(handle, None))


def note_relocation(source: str, target: str) -> None:
    note_move(source, target)
    for handle in list(by_descriptor.values()):
        if handle.path == target and owned.is_log(handle._flags):
            handle._is_real, handle.identity = False, None


@with_exempted_methods
class Handle(RealFile):
    def __init__(self, descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> None:
        super().__init__(descriptor, path, flags, is_real=is_real)
        self.era = 0
        """In which it was last written to: see `authors.era`."""
        self.has_object = False
        self._disk: disks.Disk | None = None
        self._known_status: os.stat_result | None = None
        """What its user was last told of the file."""
        self.is_trace = False
        """A bare descriptor that appends, as hot loops have."""
        self._written_at = time.monotonic()
        self._receipt: bytes | None = None
        """The node's, for the latest append, unless that has been synced."""
        self._is_estimated = False
        """Its last append was deferred, so its position leaves out what others have appended."""
        self._is_new = False
        """No earlier attempt opened it, though the step may still be replaying, as in its other threads."""
        self._token = token
        name = owned.first_names.get(path, path)
        self._reads, self._writes, self._others = (site_of(kind, name) for kind in ("read", "write", "use"))
        for site in token, site_of("birth", token):
            Recorder.note_change_site(site)
        if markers.is_shown(path):
            for site in self._reads, self._writes, *(self._others ^ use for use in range(_OTHER_USES)):
                Recorder.discard(site)
        self._total_bytes = self._unfinished_bytes = self._logged_bytes = self._checksum = 0
        self._write_count = 0
        self._checksums, self._shows_pid = checksums.Checksums(token), False
        self._is_changed = self._is_author
        self._is_exposed = self._has_looked = self._has_told = self._is_complete = False
        self._ending: tuple[bool | None] | None = None
        """If the log says that it was closed, whether a map outlived it."""
        self._is_rewritten = False
        """Interception has been told that native code's writes to it may as well be made twice."""
        self.is_in_image = False
        """A replay from that would make native code's writes again."""
        self._is_with_writer = False
        """It was open at the latest image."""
        self._is_outlived = False
        """The log says that a duplicate has inherited it."""
        self._heirs: list[int] = []
        """The duplicates that are next in line."""
        self._step = _current_step()
        self._read_bytes = 0
        self._kept: tuple[int, int] | None = None
        """The size and the age that the real file had when it was recorded whole."""
        self._is_long_log = self._is_too_large = False
        by_descriptor[descriptor] = self

    def begin(self, size_bytes: int, *, is_logged: bool) -> None:
        """It has just been opened, and had this size the first time."""
        self._size_bytes, self._is_new = size_bytes, not is_logged and Recorder.is_replaying()
        if not self._is_writable and 0 < size_bytes <= _SMALL_FILE_BYTES:
            self._look(_SMALL_FILE_BYTES)

    def serve(self, raw: io.FileIO) -> None:
        """Puts itself between this object and its file."""
        reference, self.has_object, self.is_trace = weakref.ref(raw), True, False
        self.end_run()

        def close_object() -> None:
            if (itself := reference()) is None:  # It is garbage in a cycle, and may be closed more than once.
                if by_descriptor.get(self.descriptor) is self:
                    self.close(lambda: close(self.descriptor) if owns_descriptor else None)
            elif not itself.closed:
                vars(itself).pop("fileno" if is_plain else SUBCLASS_USES, None)
                self.has_object = False
                self.close(lambda: io.FileIO.close(itself)) if owns_descriptor else io.FileIO.close(itself)

        def while_open(name: str) -> Any:
            use, refusal = getattr(self, name), getattr(io.FileIO, name)
            return lambda *args: refusal(reference(), *args) if not self.has_object and reference() else use(*args)

        owns_descriptor, is_plain = raw.closefd, type(raw) is io.FileIO
        names = ["seek", "fileno", *(["read", "readall", "readinto"] if io.FileIO.readable(raw) else [])]
        names += ["write", "truncate"] if io.FileIO.writable(raw) else []
        uses: dict[str, Any] = {name: while_open(name) for name in names} | {"close": close_object}
        if owned.is_log(self._flags):
            uses["tell"] = functools.partial(uses["seek"], 0, os.SEEK_CUR)
        vars(raw).update(uses | {"handle": self} if is_plain else {SUBCLASS_USES: uses})

    def save(self) -> Any:
        """For a checkpoint, which will open the real file again."""
        self._go_live(may_create=True)
        self.count_bytes()
        self.note_checkpoint()
        return self._name, self._flags, self._token, self._total_bytes, self.identity and tuple(self.identity)

    def restore(self, raw: io.FileIO, path: str, position: int, total_bytes: int, identity: Any = None) -> None:
        """From a pickle. Formats before 39 have no identity."""
        self.identity = identity and FileIdentity(*identity)
        self.path, self._step, self._has_looked = path, None, True
        self.is_lost = self._is_writable and owned.is_rebuilt(path)
        self._total_bytes = self._logged_bytes = total_bytes
        self.serve(raw)
        self._check_file(position)

    def note_checkpoint(self) -> int:
        """Another may have moved its file. Returns its position."""
        self._is_with_writer = True
        has_file = self._is_real and self.identity and self.identity.is_of(self.descriptor)
        if has_file and self.identity and self.path and not self.identity.is_at(self.path):
            self.path = path_of(self.descriptor) or self.path
        if self._is_author and self.path:
            made.note_open([self.path])
        return self.tell()

    def note_restore(self, position: int | None) -> None:
        """If it had a `position` in the image, its number is still its own, whatever file that has been opened on."""
        if position is not None:
            self.inode = inode_of(self.descriptor) or 0
        if find(self.descriptor) is self:
            self._check_file(position)

    def _check_file(self, position: int | None) -> None:
        """A restore has opened whatever has the path, or has made a file there."""
        self.path, self._disk = self.path and owned.find(self.path), None
        if self.has_nameless_file():  # The image has it as it was.
            self.is_lost = self._is_writable and not self._is_orphan
        if not (self._is_real and self.identity and self.path) or self._is_orphan or disks.is_debugging():
            return
        if owned.is_rebuilt(self.path) or not self.identity.holds_near(self.path):
            self.identity = FileIdentity.of(self.descriptor, self.path) if self._is_writable else None
            return
        if not self.identity.is_of(self.descriptor):
            if not self._is_writable:  # It has the image's copy, unless the file itself can be found.
                with contextlib.suppress(OSError), io.FileIO(self._locate(is_thorough=True)) as real:
                    self._take(real.fileno(), is_real=True)
                return
            with io.FileIO(placeholder(position or 0)) as file:
                self._take(file.fileno(), is_real=False)
            if disks.is_put_back(self.path) and not owned.is_log(self._flags):
                disks.take_away(self.path)
            if self._is_exposed:
                self._lag()
        if position and self._is_author and fstat(self.descriptor).st_size <= position:  # It has been cut short since.
            lseek(self.descriptor, position, os.SEEK_SET)

    def note_reopening(self, *, is_gone: bool) -> None:
        """An image has been restored. If the file `is_gone`, a placeholder has its number."""
        self.inode, self._is_real = fstat(self.descriptor).st_ino, self._is_real and not is_gone
        self.path = self.path and owned.find(self.path)
        self.is_lost = self._is_writable and self.path is not None and owned.is_rebuilt(self.path)
        self.end_run()
        self._disk = None
        self._keep_inode()

    def is_plain_output(self) -> bool:
        return self._is_author and not self._is_readable

    def spare_later_version(self) -> None:
        """For a process that has been restored. If the one that was saved went on to close the file, that has all its
        writes, or is another version by now. So they go to a placeholder, as in a replay from the constructor."""
        with contextlib.suppress(OSError):
            if not self.is_lost and os.getxattr(self.descriptor, _CLOSED) == b"%x" % self._token:
                with io.FileIO(placeholder(fstat(self.descriptor).st_size)) as file:
                    self._take(file.fileno(), is_real=False)
                self._lag()

    def _keep_inode(self) -> None:
        if self._known_status and self.is_lost and self._is_real:
            former_inodes.note(self._known_status, fstat(self.descriptor))

    def note_lost_contents(self) -> None:
        self._lacks_contents = True
        if process.actor:
            self._rest_on_contents()

    def _rest_on_contents(self) -> None:
        """From now on an empty file must not pass for one that is lost. Until then a task may begin it, as a retry
        from its start would."""
        if self._lacks_contents:
            self._flags &= ~os.O_CREAT

    def has_only_recorded_reads(self) -> bool:
        return self._is_real and not self._is_writable and not self._is_exposed and self._kept is None

    def read(self, size_bytes: int | None = -1) -> bytes:
        return self._read(-1 if size_bytes is None else size_bytes, None)

    def read_at(self, size_bytes: int, offset: int) -> bytes:
        if size_bytes < 0 or offset < 0:
            return pread(self.descriptor, size_bytes, offset)
        if not self._is_long_log or not Recorder.is_recording():
            return self._read(int(size_bytes), int(offset))
        data = outside.observe(site_of(self._reads, size_bytes, offset), lambda: self._read_live(size_bytes, offset))
        outside.touch(len(data))
        return data

    def _read(self, wanted_bytes: int, offset: int | None) -> bytes:
        """With an `offset` it leaves the position alone, since threads share that."""
        if not Recorder.is_recording():
            return self._read_live(wanted_bytes, offset)
        is_first_step = self._step == _current_step()
        self._read_bytes += wanted_bytes if wanted_bytes >= 0 else self._size_bytes
        if is_first_step and not self._is_writable and self._read_bytes * _SHARE_READ > self._size_bytes > 0:
            self._look(Recorder.room_bytes())
        site, position = (self._reads, self.tell()) if offset is None else (self._others ^ 5, offset)
        if (past := recall(site)) and past[0][0] == position:
            self._rest_on_contents()
            data = self._read_again(past[0][1], wanted_bytes, position)
            if offset is None:
                lseek(self.descriptor, position + len(data), os.SEEK_SET)
        elif offset is not None and self._is_exposed and not self._is_real and Recorder.is_replaying():
            data = pread(self.descriptor, wanted_bytes, offset)  # Formats 35 and 36 have no such entries.
        else:
            data = self._read_live(wanted_bytes, offset)
            entry: Any
            if is_first_step and (self._is_copy or self._kept == _version(self.descriptor)):
                entry = len(data)
            elif is_first_step and self._is_too_large and not large_files.note_read(self._step, len(data)):
                entry = outside.summarise(data)
            else:
                entry = outside.keep(data, is_file=not self._is_writable)
            record(site, (position, entry))
        self._note_sample(position, data)
        outside.touch(len(data), only_reads=not (self._is_writable or self._is_exposed))
        return data

    def keep_input(self, room_bytes: int) -> int:
        """As the call that opened it ends. Later ones read on, and another may replace the file meanwhile. Returns
        the room that it takes."""
        is_due = not (self._has_looked or self._is_writable) and self._step == _current_step() and self.era
        if not (is_due and 0 < self._size_bytes <= room_bytes and find(self.descriptor) is self):
            return 0
        with contextlib.suppress(OSError):
            self._look(room_bytes, is_optional=True)
        return self._size_bytes

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Any) -> int:
        with memoryview(buffer) as whole, whole.cast("B") as view:
            data = self.read(len(view))
            view[: len(data)] = data
        return len(data)

    def _read_live(self, wanted_bytes: int, offset: int | None) -> bytes:
        self._go_live()
        if not (self._is_real or self._is_copy or self._is_author):
            self._require_path()
        if offset is not None:
            return pread(self.descriptor, wanted_bytes, offset)
        if wanted_bytes >= 0:
            return read(self.descriptor, wanted_bytes)
        return io.FileIO(self.descriptor, closefd=False).readall()

    def _read_again(self, entry: int | bytes | Summary, wanted_bytes: int, position: int) -> bytes:
        if isinstance(entry, int):
            data = read_all(self.descriptor, entry, position)
        elif (kept := outside.fetch(entry)) is not None:
            data = kept
            if self._is_copy:
                pwrite(self.descriptor, data, position)
                if wanted_bytes < 0 or len(data) < wanted_bytes:  # The file ended there.
                    ftruncate(self.descriptor, min(position + len(data), fstat(self.descriptor).st_size))
        else:
            assert isinstance(entry, Summary)
            self._open_real()
            data = read_all(self.descriptor, entry.size_bytes, position)
            if not entry.matches(data):
                self._tell()
        return data if wanted_bytes < 0 else data[:wanted_bytes]

    def _look(self, limit_bytes: int, *, is_optional: bool = False) -> None:
        """Records all that the file holds, or else enough to know it by."""
        if self._has_looked:
            return
        self._has_looked, site = True, self._others ^ 1
        if past := recall(site):
            self._rest_on_contents()
            if isinstance(past[0], bytes | Summary):
                rewrites.note_read(self._name)
            return self._look_again(past[0])
        if is_optional and not self._is_real:
            self._has_looked = False
            return None
        self._go_live()
        if not (self._is_real or self._is_writable):
            self._require_path()
        size_bytes, _ = version = _version(self.descriptor)
        if (
            self._is_writable
            and self._flags & os.O_APPEND
            and size_bytes > _MAX_EXPOSED_LOG_BYTES
            and Nondeterminism.has_interception()
        ):
            self._is_long_log = True
            record(site, size_bytes)
        elif size_bytes > min(limit_bytes, Recorder.room_bytes()):
            self._is_too_large = True
            outside.touch_unrecorded()
            record(site, _sight(self.descriptor))
        else:
            record(site, outside.keep(read_all(self.descriptor, size_bytes, 0), is_file=not self._is_writable))
            self._kept = None if self._is_writable else version
            rewrites.note_read(self._name)
            outside.touch(size_bytes, only_reads=not (self._is_writable or self._is_exposed))

    def _look_again(self, entry: int | bytes | Summary | _Sighting) -> None:
        if isinstance(entry, int):
            self._is_long_log = True
            if not self._is_real and self._is_over():
                with contextlib.suppress(OSError), io.FileIO(self.path or "") as real:
                    write_all(self.descriptor, read_all(real.fileno(), entry, 0), 0)
        elif isinstance(entry, _Sighting):
            self._is_too_large = True
            try:
                if not self.await_file:
                    self._open_real()
            except FileNotFoundError:
                if self._is_writable or self._is_exposed:
                    raise
                self.await_file = self._require_path
            if not self._is_writable and self._is_exposed and not entry.matches(_sight(self.descriptor)):
                self._tell()
        elif self._is_writable:
            if not self._is_real and self._is_over():
                write_all(self.descriptor, outside.fetch(entry) or b"", 0)
        else:
            with contextlib.suppress(OSError), io.FileIO(self.path or "") as real:
                summary, version = entry if isinstance(entry, Summary) else Summary.of(entry), _version(real.fileno())
                if version[0] == summary.size_bytes and summary.matches(real.readall()):
                    self._kept = version
                    return self._take(real.fileno(), is_real=True)
            if (content := outside.fetch(entry)) is None:
                self._open_real()
                return self._tell()
            with io.FileIO(placeholder()) as copy:
                write_all(copy.fileno(), content, 0)
                self._take(copy.fileno(), is_real=False)
            self._is_copy = True

    def write(self, data: Any) -> int:
        data, self._is_changed = _bytes_of(data), True
        self.count_bytes()
        self._unfinished_bytes += len(data)
        self._write_count += 1
        try:
            self._shows_pid = self._shows_pid or pids.is_shown_in(data)
            # A trace may hold readings of the machine's own clocks, which are meant to differ.
            is_compared = not (self.is_trace or self._shows_pid) and checksums.are_compared()
            if is_compared and not self._is_author:
                self._checksums.compare(data)
            count = self._write(data)
            if is_compared:
                self._checksums.add(data[:count])
            return self._show_in_copies(data, count, None)
        finally:
            self._unfinished_bytes -= len(data)

    def _show_in_copies(self, data: Any, count: int, offset: int | None) -> int:
        if mapped_copies.has_any() and self.path:
            born_ns = self.first_birth_ns or generation_of(self.descriptor)
            mapped_copies.write(self.path, born_ns, data[:count], self.tell() - count if offset is None else offset)
        return count

    def _write(self, data: Any) -> int:
        if not Recorder.is_recording() and not self._is_complete:
            outside.note_stray_change()
            self._go_live(may_create=True)
            return self._write_unrecorded(data)
        if outside.may_write_otherwise():
            self._checksum = zlib.crc32(own_addresses.as_at_first(data), self._checksum)
        return self._write_recorded(data)

    def _write_unrecorded(self, data: Any) -> int:
        return write(self.descriptor, data)

    def _write_recorded(self, data: Any) -> int:
        """It is open only for reading, which its placeholder would not say."""
        raise OSError(errno.EBADF, os.strerror(errno.EBADF))

    def _write_placed(self, data: Any, offset: int) -> int:
        return self._write_recorded(data)

    def _truncate(self, size_bytes: int) -> None:
        raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))

    def end_run(self) -> None:
        """Of appends, as are the next two."""

    def _find_position(self) -> None:
        pass

    def _unmark(self) -> None:
        pass

    def sync(self) -> bool:
        """Returns whether the log had appends that it can now let go of."""
        disks.sync(self.descriptor)
        return False

    def count_bytes(self) -> int:
        """Those that are not in `owned.appended` until it is closed."""
        return self._total_bytes

    def _note_appended(self, size_bytes: int) -> int:
        if self.path in owned.appended:
            owned.appended[self.path] += size_bytes
        return size_bytes

    def write_at(self, data: Any, offset: int) -> int:
        """It leaves the position and the counts alone, since threads share those."""
        if offset < 0:
            return pwrite(self.descriptor, data, offset)
        if self._flags & os.O_APPEND:  # Linux ignores the offset.
            return self.write(data)
        data, self._is_changed = _bytes_of(data), True
        if not Recorder.is_recording():
            outside.note_stray_change()
            self._go_live(may_create=True)
            return pwrite(self.descriptor, data, offset)
        if outside.may_write_otherwise():
            checksum = zlib.crc32(own_addresses.as_at_first(data), offset)
            self._checksum ^= checksum
            if not self._is_author:
                outside.compare_written(site_of(self._token, "placed"), checksum)
        count = self._write_placed(data, offset)
        return self._show_in_copies(data, count, offset)

    def logs_writes(self) -> bool:
        return False

    def can_rewind(self) -> bool:
        """Whether the file holds just what has been written through this, and ends here."""
        is_all_seen = self._is_author and not self._is_exposed
        return is_all_seen and (not self._is_real or self.tell() == fstat(self.descriptor).st_size)

    def rewind(self) -> None:
        """For a replay that will not write what an earlier attempt wrote next. The rest of the file is written anew,
        unless that attempt closed it."""
        if self._is_over():
            self._is_complete = True
        else:
            self._unsure.append((self.tell(), None))
            self._is_new = True

    def _may_be_written(self) -> bool:
        """Whether an earlier attempt may have made the write that comes next."""
        return not self._is_new and Recorder.is_replaying()

    def _present_disk(self) -> disks.Disk:
        if self._disk is None:
            self._disk = disks.disk_of(self.path or self._name)
        return self._disk

    def truncate(self, size_bytes: int | None = None) -> int:
        size_bytes, self._is_changed = self.tell() if size_bytes is None else size_bytes, True
        sync_appends(self.path or self._name)
        if self.path and owned.is_log(self._flags):
            owned.note_handling(self.path, is_done=Recorder.is_replaying() and not self.is_lost)
        if Recorder.is_recording():
            self._truncate(size_bytes)
        else:
            self._go_live()
            ftruncate(self.descriptor, size_bytes)
        return size_bytes

    def past_contents(self) -> bytes | None:
        """For native code that will open the file by its name: what it held the first time, if it no longer does."""
        self.fileno()
        return read_all(self.descriptor, fstat(self.descriptor).st_size, 0) if self._is_copy else None

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        is_relative_to_end = whence not in (os.SEEK_SET, os.SEEK_CUR)
        # Whether a log's position is an estimate may depend on what its worker has run before.
        if not (is_relative_to_end or self._is_estimated or owned.is_log(self._flags)):
            return lseek(self.descriptor, offset, whence)

        def in_the_file() -> int:
            if is_relative_to_end or self._is_estimated:
                self._go_live()
                self._find_position()
            return lseek(self.descriptor, offset, whence)

        if not Recorder.is_recording():
            return in_the_file()
        if (request := Request(self._others ^ (3 if is_relative_to_end else 6))).is_logged:
            self._rest_on_contents()
            return lseek(self.descriptor, request.outcome(), os.SEEK_SET)
        return int(request.carry_out(in_the_file))

    def fileno(self, *, is_kept: bool = False) -> int:
        """Native code may now do anything with the file. If the number `is_kept`, it need not ask again."""
        self._is_exposed, self._is_changed = True, self._is_writable
        if not is_kept:  # Nothing counts what is appended by its number.
            owned.appended.pop(self.path or "", None)
        if self.await_file:
            self._open_real()
        if self._is_readable and self._is_writable and self.path:
            with unrecorded():
                maps.note_file(os.path.realpath(self.path), is_afresh=self.is_lost)
        if not Recorder.is_recording():
            self._go_live(may_create=self._is_writable)
            return self.descriptor
        if self._is_readable and self._step == _current_step():
            had_looked = self._has_looked
            self._look(_MAX_EXPOSED_BYTES)
            outside.touch(0 if had_looked and self._is_too_large else self._size_bytes)
        self._tell_interception(self.descriptor)
        if self._is_copy and self.path and self.first_birth_ns:
            mapped_copies.note(self.inode, self.path, self.first_birth_ns)
        if self._is_writable and (not self._is_over() or self.is_lost):
            self._prepare_for_native_writes(is_kept=is_kept)
        if not self._is_real and not self._is_over():
            self._lag()
        return self.descriptor

    def _prepare_for_native_writes(self, *, is_kept: bool) -> None:
        if not self._may_be_written() and self._ending is None:
            # Interception goes ahead of what native code appends, and most who ask for such a number only lock or read.
            if not self.is_trace and not (self._flags & os.O_APPEND and Nondeterminism.has_interception()):
                outside.save_news(self._name)
            self._go_live(may_create=True)
        elif self._is_readable or is_kept or not _may_have_later_call():
            with contextlib.suppress(FileNotFoundError):
                self._open_real()

    def note_duplicate(self) -> None:
        """What is written by that is written again, since it may not have reached the disk. But a later call may have
        closed one that lives on alone, and written another version."""
        if self._is_author and (self._is_over() or not self._is_outlived):
            self.fileno(is_kept=True)
        self._forbid_replay_of_appends()

    def _forbid_replay_of_appends(self) -> None:
        """Those by a duplicate are in no log, so the next logged change must not put their output snapshots in
        reserve."""
        if self._is_writable and self._flags & os.O_APPEND:
            CoveredChanges.note_unlogged_read()

    def catch_up(self) -> None:
        """Native code may write to it at any moment of an unfinished step, but must read what it read before."""
        is_open = find(self.descriptor) is self
        if is_open and self._unsure and Recorder.is_recording() and not Recorder.is_replaying():
            with contextlib.suppress(OSError):
                self._go_live()
        with contextlib.suppress(OSError):  # The step may have moved it, and has yet to come to that.
            if is_open and Recorder.is_recording() and not self._is_real and not self._is_over():
                if self._is_writable:
                    self._open_real()
                elif not self.await_file and not (self._step == _current_step() and Recorder.is_replaying()):
                    self._go_live()
        if not is_open or (self._is_real and not self._unsure) or self._is_superseded:
            _lagging.discard(self)

    def _lag(self) -> None:
        _lagging.add(self)
        maps.call_after_waits(catch_up)

    def is_earlier_steps_output(self) -> bool:
        return bool(not self._is_readable and self._step and thread.run and self._step != thread.run.id)

    def stop_vouching(self) -> None:
        """A later call may find the file changed."""
        if inode_of(self.descriptor) == self.inode:
            for descriptor in self.descriptor, *duplicates.of(self.descriptor):
                Nondeterminism.mark_as_unrecorded(descriptor)

    def _pass_on(self, heirs: list[int]) -> None:
        if by_descriptor.get(self.descriptor) is self:
            del by_descriptor[self.descriptor]
        self.descriptor, *self._heirs = heirs
        self.end_run()
        self.has_object = self.is_trace = False
        by_descriptor[self.descriptor] = self
        _inherited.add(self)
        maps.call_after_waits(catch_up)

    def look_for_closing(self) -> None:
        """Others may write to the file next, so the log must say that a replay is to leave it alone."""
        if find(self.descriptor) is self or not Recorder.is_recording():
            return
        if heirs := [it for it in self._heirs if not find(it) and inode_of(it) == self.inode]:
            return self._pass_on(heirs)
        self._forget()
        is_due = not _may_have_later_call() if process.actor else self._step == _current_step()
        if not self._is_over() and self._is_writable and is_due:
            disks.sync(self.path or "")
            record(self._token, False)
            outside.save(self._name, is_done=self._is_author)

    def _forget(self) -> None:
        for noted in _inherited, _lagging, _vouched_for:
            noted.discard(self)
        self.end_run()
        if by_descriptor.get(self.descriptor) is self:
            self._note_appended(self.count_bytes())
            del by_descriptor[self.descriptor]

    def status(self) -> os.stat_result:
        """A placeholder has no name, and an inode of its own."""

        def ask() -> os.stat_result:
            if not is_past and not self._is_copy:
                with contextlib.suppress(FileNotFoundError):
                    self._go_live()
            return former_inodes.correct(fstat(self.descriptor))

        is_past = self._is_over() or self._may_be_written()
        if is_past:
            self._rest_on_contents()
        self._known_status = status = outside.observe(self._others ^ 4, ask)
        self._keep_inode()
        return status

    def lock(self, take: Any, operation: int) -> None:
        """One that was refused is refused again. One that was given is taken again, unless the file was closed."""
        if not (request := Request(site_of(self._others, "lock", operation))).is_logged:
            self._go_live()
            request.carry_out(lambda: take(operation))
            return
        request.outcome()
        if self._is_over():
            self._keep_apart_if_stale()
            return
        with contextlib.suppress(FileNotFoundError):
            if self._is_writable:
                self._open_real()
        take(operation & ~fcntl.LOCK_NB)

    def _keep_apart_if_stale(self) -> None:
        """For a lock that was given up before its disk was lost. If the task had others' files open under it, those
        are not put back. So nor must this one be where whoever takes the lock next would trust it."""
        is_shared = self.is_lost and self._flags & os.O_APPEND and not (process.actor or self._total_bytes)
        if is_shared and self.path and any(it._lacks_contents for it in list(by_descriptor.values())):
            with unrecorded():
                hidden = owned.displace(path := self.path, owned.work_item_name())
                owned.note_rebuilt(hidden)
                owned.note_relocation(path, hidden)
                self._return_to(hidden, os.O_CREAT)
                owned.warn_of_displacement(path)

    def _is_over(self) -> bool:
        """Whether the log says that this step closed it, and that nothing could be written to it from then on."""
        self._ending = self._ending or (recall(self._token) if self._is_writable else None)
        while self._ending == _OUTLIVED:
            self._is_outlived, self._ending = True, recall(self._token)
        return self._ending == (False,)

    def close(self, close_descriptor: Any) -> None:
        global has_left_a_map
        is_logged = Recorder.is_recording() and (self._is_over() or self._ending is not None)
        if heirs := self._find_heirs():
            return self._leave_open(heirs, close_descriptor, is_logged=is_logged or self._is_outlived)
        is_news = self._is_changed and not is_logged
        if self._is_author and not self._shows_pid:
            outside.compare_written(self._token, self._checksum)
        if checksums.are_compared() and not self._shows_pid:
            self._checksums.compare_all()
        try:
            # A finished call has written it all. Its replay may close the file sooner, as garbage.
            if is_news and self._unsure and not (thread.run and thread.run.finished and Recorder.is_replaying()):
                with contextlib.suppress(FileNotFoundError):
                    self._go_live()
            self._unmark()
            Recorder.raise_sync_error(self.descriptor)
            if self._receipt:
                self.sync()
            is_unsaved = self._is_author or self._is_exposed
            if is_news and is_unsaved and Recorder.is_recording():
                self.sync()
                self._mark_as_closed()
        finally:
            self._forget()
            close_descriptor()
        # NFS and FUSE keep a file that is removed while open, under a hidden name, so its folder could not be removed.
        if await_image and self._is_with_writer and not self._present_disk():
            with unrecorded():
                await_image()
        is_mapped = is_news and self._is_exposed and self._is_readable and _is_mapped(self.inode)
        if is_news and is_unsaved and Recorder.is_recording():
            record(self._token, is_mapped)
            outside.save(self._name, is_done=self._is_author and not is_mapped)
        if is_news and self._is_author and self._is_exposed and self._is_readable:
            with contextlib.suppress(OSError):
                os.removexattr(self.path or "", UPDATED)
        if is_mapped or self._ending == (True,):
            has_left_a_map = True
            maps.begin_call()

    def _mark_as_closed(self) -> None:
        with contextlib.suppress(OSError):
            if self.is_in_image and self._is_real:
                os.setxattr(self.descriptor, _CLOSED, b"%x" % self._token)
                disks.sync(self.descriptor)

    def _find_heirs(self) -> list[int]:
        """A map of Python's has a duplicate, which it never reads or writes."""
        is_shared = self._is_exposed and inode_of(self.descriptor) == self.inode
        heirs = [it for it in duplicates.of(self.descriptor) if not find(it)] if is_shared else []
        return heirs if heirs and not _is_mapped(self.inode) else []

    def _leave_open(self, heirs: list[int], close_descriptor: Any, *, is_logged: bool) -> None:
        self._unmark()
        if self._is_writable and not is_logged and Recorder.is_recording() and not _may_have_later_call():
            record(self._token, *_OUTLIVED)
        self._is_outlived = True
        self._forbid_replay_of_appends()
        close_descriptor()
        self._pass_on(heirs)

    def needs_contents(self, *, is_alone: bool) -> bool:
        """Whether a replay could not give it all that it may go on to read, if its file were removed now."""
        is_kept = self._is_author or self._is_copy or self._kept == _version(self.descriptor)
        return self._is_readable and not (is_alone and (is_kept or self._is_exposed))

    def take_nameless(self, link: str) -> None:
        """A file that has all that was written up to here, and is given whatever follows."""
        with unrecorded(), io.FileIO(open_for_real(link, self._flags & (os.O_ACCMODE | os.O_APPEND))) as file:
            self._take(file.fileno(), is_real=True)
        self._unsure.clear()
        self.path = self.identity = self._last_path = self._kept = None
        self.is_lost, self._is_orphan = self._is_writable, False

    def leave_scratch(self, *, is_move: bool) -> None:
        """Its real file lives on, if it has been moved or has another name."""
        if not (is_move or self.links) or find(self.descriptor) is not self:
            return
        with unrecorded():
            size_bytes = fstat(self.descriptor).st_size
            if self._is_author and size_bytes and not self._is_over():
                self._unsure = [(0, OwnFiles.read(procfs.link_to(self.descriptor), [(0, size_bytes)])[0])]
            with io.FileIO(placeholder(size_bytes)) as file:
                self._take(file.fileno(), is_real=False)
        self.is_lost = False
        if self._is_exposed:
            self._lag()

    def _is_open(self) -> bool:
        return find(self.descriptor) is self

    def _take(self, other: int, *, is_real: bool) -> None:
        lseek(other, self.tell(), os.SEEK_SET)
        for descriptor in self.descriptor, *(duplicates.of(self.descriptor) if self._is_exposed else ()):
            dup2(other, descriptor, inheritable=os.get_inheritable(descriptor))
            self._tell_interception(descriptor)
        self.inode, self._is_real, self._is_copy = fstat(other).st_ino, is_real, False
        self.await_file = None

    def _tell_interception(self, descriptor: int) -> None:
        """What native code does with its number needs no image if a replay would find the same, or make it afresh."""
        is_known = self._step == _current_step() and not (self._is_too_large or self._is_long_log)
        if self._is_rewritten or (self._is_exposed and is_known):
            self._is_rewritten = self._is_author
            Nondeterminism.mark_as_recorded(descriptor, self._is_author)
            if self._is_readable and not self._is_author and process.actor:
                _vouched_for.add(self)

    def _tell(self) -> None:
        if not self._has_told:
            self._has_told = True
            outside.report_changed_file(self._name)


def is_regular(descriptor: int) -> bool:
    return stat.S_ISREG(fstat(descriptor).st_mode)


def _bytes_of(data: Any) -> Any:
    with memoryview(data) as view:
        return view.tobytes() if not view.c_contiguous or not view.nbytes else view.cast("B")


def _may_have_later_call() -> bool:
    """That may have closed a file, and written another version."""
    return bool(process.actor and (not thread.run or thread.run.finished))


def _current_step() -> bytes | None:
    return input_stream.step if (input_stream := Recorder.input_stream()) else b""


def _version(descriptor: int) -> tuple[int, int]:
    status = fstat(descriptor)
    return status.st_size, status.st_mtime_ns


def _sight(descriptor: int) -> _Sighting:
    status = fstat(descriptor)
    size_bytes = status.st_size
    offsets = [*range(0, size_bytes, max(size_bytes // _SAMPLES, _SAMPLE_BYTES)), max(size_bytes - _SAMPLE_BYTES, 0)]
    samples = hashlib.sha1(b"".join(pread(descriptor, _SAMPLE_BYTES, offset) for offset in offsets)).digest()
    return _Sighting(size_bytes, samples, status.st_ino, status.st_mtime_ns)


def fingerprint(descriptor: int) -> tuple[int, bytes]:
    """What a copy of a large file has in common with it."""
    return _sight(descriptor)[:2]


def _is_mapped(inode: int) -> bool:
    with unrecorded():
        text = procfs.read("maps")
    outside.touch(len(text))
    return b" %d " % inode in text


maps.descriptor_methods += (Handle, "write"), (Handle, "lock")
