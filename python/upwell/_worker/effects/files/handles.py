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
import struct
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
    AppendRun,
    CoveredChanges,
    InputStream,
    Nondeterminism,
    OwnFiles,
    ProtectedMaps,
    Recorder,
    birth_ns,
    inode_of,
    memory_file,
)
from upwell._worker.effects.files import (
    append_marks,
    duplicates,
    former_inodes,
    fresh_maps,
    large_files,
    mapped_copies,
    maps,
    node_appends,
    rewrites,
)
from upwell._worker.replay import (
    appends,
    checksums,
    disks,
    escapes,
    logs,
    markers,
    outside,
    own_addresses,
    owned,
    pids,
    rebuilding,
    repeats,
)
from upwell._worker.replay.outside import Request, Summary
from upwell._worker.replay.pieces import Piece

_SMALL_FILE_BYTES = 1 << 20
"""Such a file is recorded whole as it is opened..."""
_SHARE_READ = 16
"""...and a larger one once one part in this many has been read..."""
_MAX_EXPOSED_BYTES = 32 << 20
"""...or once native code is given its number, if it is no larger than this. That code may want little of it."""
_MAX_EXPOSED_LOG_BYTES = 32 << 10
"""A file that is open for appending would be recorded at each of its sizes. Beyond this, a native read is
nondeterminism."""
_SAMPLES, _SAMPLE_BYTES = 32, 4096
_MAX_HELD_BYTES = 64 << 10
"""A larger append to a log is read back from the file for a checkpoint."""
_MARK = struct.Struct("<4Q")
"""An attribute of a file, which says how far a run of the worker's own appends has come: their input stream, the
handle's bytes before and after the last, and the file's size before that."""
_MAX_UNSENT_BYTES = 32 << 10
"""Of the entries of such a run, which wait for a sync."""
UPDATED = "user.upwell.updated"
"""An attribute of a file that native code has read back and changed, with no output snapshot: see
`files/read_back.rs`."""
_CLOSED = "user.upwell.closed"
"""An attribute of a file, with the token of a handle that has been closed since an image had it open."""
_STAND_IN = "user.upwell.stand_in"
"""An attribute of a file that a replay has made since the first had left its name, with the token of its handle."""
_OUTLIVED = (None,)
"""The entry for a closing that has left a duplicate open."""
_OTHER_USES = 7
_CREATING = os.O_CREAT | os.O_EXCL | os.O_TRUNC
real_fileno = io.FileIO.fileno
"""For the engine's own use. The class's may come to be recorded."""
SUBCLASS_USES = "_upwell_uses"
"""An attribute with the handle's methods, for an object whose class may have its own under their names."""

by_descriptor: dict[int, Handle] = {}
has_left_a_map = False
"""A file has been closed that can still be written to by its map."""
_inherited: set[Handle] = set()
"""Those that have passed to a duplicate, which may be closed unseen."""
_lagging: set[Handle] = set()
"""Those whose numbers a replay has given out for a placeholder or a copy. Whoever has one need not ask again."""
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
    return sum(it.count_bytes() + it._unfinished_bytes for it in list(by_descriptor.values()) if it._name == path)


def sync_appends(path: str) -> None:
    """Ahead of a change that may undo some. A node that took that for a power cut would make them again."""
    for handle in [it for it in list(by_descriptor.values()) if it._receipt and it.path == os.path.normpath(path)]:
        if find(handle.descriptor) is handle and handle.sync():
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
    while _vouched_for:
        _vouched_for.pop().stop_vouching()


def placeholder(size_bytes: int = 0) -> int:
    descriptor = memory_file("replayed")
    ftruncate(descriptor, size_bytes)
    return descriptor


def note_move(source: str, target: str | None) -> None:
    """The step has moved a file or a folder, or removed it."""

    def moved(path: str) -> str | None:
        is_within = (path + os.sep).startswith(source + os.sep)
        return target and os.path.normpath(target) + path[len(source) :] if is_within else path

    source = os.path.normpath(source)
    for handle in list(by_descriptor.values()):
        handle.links = [it for it in map(moved, handle.links) if it]
        if handle.path and (handle.path + os.sep).startswith(source + os.sep):
            handle.end_run()
            handle.follow_move(moved(handle.path))


def note_link(source: str, target: str) -> None:
    """The step has given a file a second name, which it may keep when it loses the first."""
    for handle in list(by_descriptor.values()):
        if handle.path == os.path.normpath(source):
            handle.links.append(os.path.normpath(target))


def note_restore() -> None:
    """The process that was saved may have gone on writing."""
    for handle in list(by_descriptor.values()):
        handle._may_show_draw = handle._is_author and not handle.is_lost


def note_relocation(source: str, target: str) -> None:
    note_move(source, target)
    for handle in list(by_descriptor.values()):
        if handle.path == target and owned.is_log(handle._flags):
            handle._is_real = False


@with_exempted_methods
class Handle:
    def __init__(self, descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> None:
        self.descriptor, self.inode = descriptor, fstat(descriptor).st_ino
        self.path: str | None = os.path.normpath(owned.find(path))
        self.links: list[str] = []
        self._stand_in: str | None = None
        """Where a replay has made a file, since the first was no longer there."""
        self.has_object = False
        self.is_lost = False
        """What the log says was written to it is not there, and is written again."""
        self._is_redone = False
        """So is the logged write that a replay has come to."""
        self._disk: disks.Disk | None = None
        self._known_status: os.stat_result | None = None
        """What its user was last told of the file."""
        self.is_trace = False
        """A bare descriptor that appends, as hot loops have."""
        self._written_at = time.monotonic()
        self._last: tuple[int, _Written] | None = None
        """The latest write, and the input stream that made it."""
        self._output_snapshots_tried = 0
        self._receipt: bytes | None = None
        """The node's, for the latest append, unless that has been synced."""
        self._open_receipt: bytes | None = None
        """Its last that has been. The node has the file open until it is given this again."""
        self._run: AppendRun | None = None
        self._has_appended = False
        self._is_estimated = False
        """Its last append was deferred, so its position leaves out what others have appended."""
        self._replayed_line = b""
        """That append, if an earlier attempt made it."""
        self._doubted_from: int | None = None
        """Appends that were given back may be in the file, from here on."""
        self._refused_writer: int | None = None
        """The node has given back an append of this input stream's, which makes its own from then on."""
        self._may_have_tail = False
        """An earlier attempt may have appended more than the log has."""
        self._marks: set[str] = set()
        self._may_show_draw = False
        """An earlier attempt may have written what native code had drawn, which is in no log."""
        self._is_new = False
        """No earlier attempt opened it, though the step may still be replaying, as in its other threads."""
        self.await_file: Callable[[], None] | None = None
        """The file has gone, which a replay need not mind. This comes before whatever needs it all the same."""
        self.first_inode, self.first_birth_ns = self.inode, 0
        self._name, self._flags, self._token, self._is_real = path, flags, token, is_real
        name = owned.first_names.get(path, path)
        self._reads, self._writes, self._others = (site_of(kind, name) for kind in ("read", "write", "use"))
        for site in token, site_of("birth", token):
            Recorder.note_change_site(site)
        if markers.is_shown(path):
            for site in self._reads, self._writes, *(self._others ^ use for use in range(_OTHER_USES)):
                Recorder.discard(site)
        self._is_readable = flags & os.O_ACCMODE != os.O_WRONLY
        self._is_writable = flags & os.O_ACCMODE != os.O_RDONLY
        self._is_author = bool(flags & (os.O_TRUNC | os.O_EXCL)) and not flags & os.O_APPEND
        """It began with an empty file, so its writes may as well be made twice, and only its closing is logged."""
        self._unsure: list[tuple[int, bytes | None]] = []
        """An author's writes and truncations that a replay has left out. They may not have reached the disk."""
        self._total_bytes = self._unfinished_bytes = self._logged_bytes = self._checksum = 0
        self._unrecorded_bytes = self._write_count = 0
        self._checksums, self._shows_pid = checksums.Checksums(token), False
        self._is_changed = self._is_author
        self._is_exposed = self._has_looked = self._has_told = self._is_complete = False
        self._ending: tuple[bool | None] | None = None
        """If the log says that it was closed, whether a map outlived it."""
        self._is_rewritten = False
        """Interception has been told that native code's writes to it may as well be made twice."""
        self.is_in_image = False
        """As such. A replay from that would make those writes again."""
        self._is_outlived = False
        """The log says that a duplicate has inherited it."""
        self._heirs: list[int] = []
        """The duplicates that are next in line."""
        self._step = _current_step()
        self._size_bytes = fstat(descriptor).st_size
        self._read_bytes = 0
        self._kept: tuple[int, int] | None = None
        """The size and the age that the real file had when it was recorded whole."""
        self._is_long_log = self._is_too_large = self._is_copy = self._is_superseded = False
        by_descriptor[descriptor] = self

    def begin(self, size_bytes: int, *, is_logged: bool) -> None:
        """It has just been opened, and had this size the first time."""
        self._size_bytes, self._is_new = size_bytes, not is_logged and Recorder.is_replaying()
        self._may_show_draw = is_logged and self._is_author and not self.is_lost
        if self._is_author:
            fresh_maps.note_creation(self._name, self._token)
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
        self._count_deferred(self._run)
        return self._name, self._flags, self._token, self._total_bytes

    @staticmethod
    def restore(raw: io.FileIO, path: str, saved: Any, *, is_real: bool = True) -> None:
        name, flags, token, total_bytes = saved
        handle = Handle(io.FileIO.fileno(raw), name, flags, token, is_real=is_real)
        handle.path, handle._step, handle._has_looked = path, None, True
        handle.is_lost = handle._is_writable and owned.is_rebuilt(path)
        handle._total_bytes = handle._logged_bytes = total_bytes
        handle.serve(raw)

    def note_reopening(self, *, is_gone: bool) -> None:
        """An image has been restored. If the file `is_gone`, a placeholder has its number."""
        self.inode, self._is_real = fstat(self.descriptor).st_ino, self._is_real and not is_gone
        self.path = self.path and owned.find(self.path)
        self.is_lost = self._is_writable and self.path is not None and owned.is_rebuilt(self.path)
        self.end_run()
        self._may_have_tail, self._disk = not self.is_lost, None
        self._keep_inode()

    def spare_later_version(self) -> None:
        """For an actor that has been restored between two calls. If a later one has closed the file, that has all its
        writes, or is another version by now. So they go to a placeholder, as in a replay from the constructor."""
        with contextlib.suppress(OSError):
            if not self.is_lost and os.getxattr(self.descriptor, _CLOSED) == b"%x" % self._token:
                with io.FileIO(placeholder(fstat(self.descriptor).st_size)) as file:
                    self._take(file.fileno(), is_real=False)
                _lagging.add(self)
                maps.call_after_waits(catch_up)

    def _keep_inode(self) -> None:
        if self._known_status and self.is_lost and self._is_real:
            former_inodes.note(self._known_status, fstat(self.descriptor))

    def forbid_creation(self) -> None:
        """It had another's contents, on a disk that is lost. An empty file must not pass for that."""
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
        outside.touch(len(data), only_reads=not (self._is_writable or self._is_exposed))
        return data

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Any) -> int:
        with memoryview(buffer) as whole, whole.cast("B") as view:
            data = self.read(len(view))
            view[: len(data)] = data
        return len(data)

    def _read_live(self, wanted_bytes: int, offset: int | None) -> bytes:
        self._go_live()
        if offset is not None:
            return pread(self.descriptor, wanted_bytes, offset)
        if wanted_bytes >= 0:
            return read(self.descriptor, wanted_bytes)
        return io.FileIO(self.descriptor, closefd=False).readall()

    def _read_again(self, entry: int | bytes | Summary, wanted_bytes: int, position: int) -> bytes:
        if isinstance(entry, int):
            data = _read_at(self.descriptor, entry, position)
        elif (kept := outside.fetch(entry)) is not None:
            data = kept
            if self._is_copy:
                pwrite(self.descriptor, data, position)
        else:
            assert isinstance(entry, Summary)
            self._open_real()
            data = _read_at(self.descriptor, entry.size_bytes, position)
            if not entry.matches(data):
                self._tell()
        return data if wanted_bytes < 0 else data[:wanted_bytes]

    def _look(self, limit_bytes: int) -> None:
        """Records all that the file holds, or else enough to know it by."""
        if self._has_looked:
            return
        self._has_looked, site = True, self._others ^ 1
        if past := recall(site):
            if isinstance(past[0], bytes | Summary):
                rewrites.note_read(self._name)
            return self._look_again(past[0])
        self._go_live()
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
            record(site, outside.keep(_read_at(self.descriptor, size_bytes, 0), is_file=not self._is_writable))
            self._kept = None if self._is_writable else version
            rewrites.note_read(self._name)
            outside.touch(size_bytes, only_reads=not (self._is_writable or self._is_exposed))

    def _look_again(self, entry: int | bytes | Summary | _Sighting) -> None:
        if isinstance(entry, int):
            self._is_long_log = True
            if not self._is_real and self._is_over():
                with contextlib.suppress(OSError), io.FileIO(self.path or "") as real:
                    _write_at(self.descriptor, _read_at(real.fileno(), entry, 0), 0)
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
                _write_at(self.descriptor, outside.fetch(entry) or b"", 0)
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
                _write_at(copy.fileno(), content, 0)
                self._take(copy.fileno(), is_real=False)
            self._is_copy = True

    def write(self, data: Any) -> int:
        data, self._is_changed = _bytes_of(data), True
        self._count_deferred(self._run)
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
            born_ns = self.first_birth_ns or birth_ns(self.descriptor) or 0
            mapped_copies.write(self.path, born_ns, data[:count], self.tell() - count if offset is None else offset)
        return count

    def _write(self, data: Any) -> int:
        if not Recorder.is_recording() and not self._is_complete:
            outside.note_stray_change()
            self._go_live(may_create=True)
            if self._flags & os.O_APPEND and outside.is_stray():
                return self._note_appended(appends.append(self.descriptor, self._name, data))
            if self._defer_unrecorded(data):
                return len(data)
            return self._note_appended(self._append_unrecorded(data) or write(self.descriptor, data))
        if outside.may_write_otherwise():
            self._checksum = zlib.crc32(own_addresses.as_at_first(data), self._checksum)
        if not self._is_author:
            if not self._shows_pid:
                outside.compare_written(self._token, self._checksum)
            return self._write_once(data)
        if not self._leaves_out(self.tell(), data):
            return write(self.descriptor, data)
        lseek(self.descriptor, len(data), os.SEEK_CUR)
        return len(data)

    def _defer_unrecorded(self, data: Any) -> bool:
        """For a task's thread that has no input log. Its own write would wait for a save."""
        run = self._run if owned.is_log(self._flags) else None
        if not (run and run.may_defer(len(data)) and run.defer(bytes(data), None)):
            return False
        self._is_estimated = True
        self._count_deferred(run)
        if self._needs_only_deferring():
            run.permit(False)
        return True

    def _needs_only_deferring(self) -> bool:
        """Whoever makes this false must revoke the runs' permits."""
        is_watched = pids.is_told_to_package or mapped_copies.has_any() or (process.actor and process.actor.background)
        return self.is_trace and owned.is_log(self._flags) and not (is_watched or self._may_have_tail)

    def _append_unrecorded(self, data: Any) -> int:
        """Has the node make one that could not be deferred. Returns 0 if it will not."""
        if not (owned.is_log(self._flags) and self.path and Recorder.may_append_unrecorded()):
            return 0
        had_appended, self._has_appended = self._has_appended, True
        disk = self._present_disk() if had_appended else ()
        if not disk or not (made := node_appends.hand_over_unrecorded(self.descriptor, self.path, data)):
            return 0
        self._begin_run(made)
        return made[1]

    def _begin_run(self, made: tuple[int, int, bytes]) -> None:
        position, count, self._receipt = made
        end = lseek(self.descriptor, position + count, os.SEEK_SET)
        self.end_run()
        if self.path:
            file = self._present_disk(), self.inode, owned.is_log(self._flags)
            self._run = node_appends.begin_run(self.descriptor, (self.path, self._name), self._writes, file, end)

    def end_run(self) -> None:
        run, self._run = self._run, None
        if run:
            run.end()
            self._count_deferred(run)

    def _count_deferred(self, run: AppendRun | None) -> None:
        logged_bytes, unrecorded_bytes, last = run.take_news() if run else (0, 0, None)
        self._unrecorded_bytes += unrecorded_bytes
        if last:
            self._written(logged_bytes, last[1], by=last[0])
            self._logged_bytes = self._total_bytes = self._total_bytes + logged_bytes

    def count_bytes(self) -> int:
        """Those that are not in `owned.appended` until it is closed."""
        self._count_deferred(self._run)
        return self._total_bytes + self._unrecorded_bytes

    def _note_appended(self, size_bytes: int) -> int:
        if self._name in owned.appended:
            owned.appended[self._name] += size_bytes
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
        if self._is_author:
            count = len(data) if self._leaves_out(offset, data) else pwrite(self.descriptor, data, offset)
        else:
            count = self._write_once_at(data, offset)
        return self._show_in_copies(data, count, offset)

    def _write_once_at(self, data: Any, offset: int) -> int:
        def write_now() -> _Written:
            count = pwrite(self.descriptor, data, offset)
            disks.sync(self.descriptor)
            return _Written(0, 0, count, int(offset) + count, self._present_disk(), self.inode)

        if not (request := Request(self._writes, self._name, changes=True)).is_logged:
            self._go_live(may_create=True)
            request.begin()
        written: _Written = request.outcome() if request.is_logged else request.carry_out(write_now)
        if written.token:  # Formats 35 and 36 count it among the other writes.
            self._logged_bytes = self._total_bytes = self._total_bytes + written.size_bytes
        if request.is_logged and self._is_missing(written):
            rebuilding.persist(self._name, lambda: _write_at(self.descriptor, data[: written.size_bytes], offset))
        return written.size_bytes

    def logs_writes(self) -> bool:
        return self._is_writable and not self._is_author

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

    def _leaves_out(self, position: int, data: Any) -> bool:
        """For an author. If it does not, all is ready for the change."""
        outside.touch()
        if not self.is_lost and self._is_over():
            return True
        if self._may_show_draw and data and Nondeterminism.has_drawn() and self._has_already(position, data):
            if self._unsure:
                self._unsure.append((position, bytes(data)))
            return True
        if not self.is_lost and self._may_be_written():
            if not (self._is_exposed and self._is_readable):  # A map may have been written over it since.
                self._unsure.append((position, None if data is None else bytes(data)))
            return True
        since, self._written_at = self._written_at, time.monotonic()
        if outside.may_have_frozen(since):
            outside.save(self._name, is_done=False)
        else:
            outside.save_news(self._name)
        self._go_live(may_create=True)
        self._may_show_draw = False
        return False

    def _has_already(self, position: int, data: Any) -> bool:
        """If the file has other bytes there, a reader may have seen those. The output snapshot in reserve has their
        draw.

        A write that was made needs no save, whose snapshot would replace that one."""
        if thread.run and thread.run.finished:
            return False
        there = b""
        with contextlib.suppress(OSError):
            if self.path and (self._is_real or self._is_first_at(self.path)) and not disks.is_debugging():
                there = OwnFiles.read(self.path, [(position, len(data))])[0]
        if there == data:
            self._open_real()  # Its closing syncs it.
            return True
        self._may_show_draw = False
        if (there := there.rstrip(b"\0")) != data[: len(there)]:
            repeats.doubt()
        return False

    def _may_be_written(self) -> bool:
        """Whether an earlier attempt may have made the write that comes next."""
        return not self._is_new and Recorder.is_replaying()

    def _write_once(self, data: Any) -> int:
        """By bytes and not by calls, since a replay's buffer may be flushed at other times. But a trace has no buffer,
        and its timings may have other lengths."""
        run = self._run if self._run and self._run.may_defer(len(data)) else None
        if run and self._is_in_run() and not (self._may_have_tail or escapes.would_bring_output_snapshots()):
            markers.note_lasting(self._writes, is_logged=False)
            if self._defer(run, data, None):
                return len(data)
        request, has_news = None, self.is_trace and Recorder.has_news_for_append()
        is_append = bool(self._flags & os.O_APPEND)
        is_line = is_append and not self._total_bytes and len(data) <= _SAMPLE_BYTES and b"\n" not in bytes(data[:-1])
        is_own_entry, is_by_calls = False, self.is_trace and owned.is_log(self._flags)
        alone_at = self._write_count if self._unfinished_bytes == len(data) else None
        while not is_own_entry and self._logged_bytes <= self._total_bytes:
            request = self._next_write(data, is_line=is_line, may_be_deferred=bool(run))
            if not request.is_logged:
                break
            past: _Written = request.outcome()
            self.end_run()
            self._is_estimated, self._doubted_from = type(past) is tuple, None
            if self._is_estimated:
                past = self._written(past[0], self.tell() + past[0])._replace(disk=past[1], inode=past[2])  # type: ignore[arg-type]
            # Threads' writes overlap and end in any order, so their totals say nothing. Their bytes have been compared.
            if not (is_own_entry := is_by_calls or (past.size_bytes == len(data) and outside.has_raced())):
                # Another token is of a worker that had the file open from an earlier task.
                is_own = past.token == self._token and not self._is_estimated
                self._logged_bytes = past.total_bytes if is_own else self._logged_bytes + past.size_bytes
            self._last, self._may_have_tail = (_writer(), past), not self.is_lost
            self._is_redone = self._is_missing(past)
            if is_append and self.path and not disks.is_guarded:
                append_marks.unmark_logged(self.path, _writer(), past.position)
            if is_append and (not self._is_redone or owned.is_log(self._flags)):
                ahead_bytes = past.size_bytes if is_own_entry else self._logged_bytes - self._total_bytes
                lseek(self.descriptor, max(past.position - ahead_bytes, 0), os.SEEK_SET)
        if is_own_entry:
            count = self._write_again(data[: past.size_bytes] if past.is_short else data, past.size_bytes)
            self._logged_bytes = self._total_bytes = self._total_bytes + (count if self._is_redone else past.size_bytes)
            return count
        if (count := min(self._logged_bytes - self._total_bytes, len(data))) > 0:
            count = self._write_again(data[:count], count)
        else:
            assert request is not None
            if self.has_object and not request.was_begun and _are_turns_ahead():
                repeats.doubt()  # Threads share its buffer, so another's write may have had these bytes.
            self._go_live(may_create=True)
            if is_append and not self._is_in_run():
                ProtectedMaps.note_change(self._name)
            if run and run is self._run and owned.is_log(self._flags) and not (request.was_begun or self._is_doubted()):
                if outside.has_raced():
                    Recorder.doubt_new_change()
                if self._defer(run, data, self._name):
                    return len(data)
            Recorder.await_appends()
            self._is_estimated, self._replayed_line = False, b""
            if self._was_given_back_in_vain(request, data):
                count = len(data)
            elif self._is_in_run() and not request.was_begun and self._is_in_tail(data):
                request.end(self._written(count := len(data)))
            else:
                count = self._append_by_node(request, data) or self._write_by_itself(request, data, has_news=has_news)
                if is_line:
                    markers.note_line(self._name)
            self._written_at = time.monotonic()
            self._note_lines(data[:count], is_alone=alone_at == self._write_count)
            # Both counts rise with no call between, or another thread would take its own bytes for logged.
            self._logged_bytes = self._total_bytes + count
        self._total_bytes += count
        return count

    def _next_write(self, data: Any, *, is_line: bool, may_be_deferred: bool) -> Request:
        doubted_from, appends = None, bool(self._flags & os.O_APPEND)
        while True:
            request = Request(
                self._writes, self._name, changes=not is_line, appends=appends, may_be_deferred=may_be_deferred
            )
            if request.is_logged and type(doubt := request.outcome()) is list:
                self._doubted_from = None if disks.is_another(self.path or "", doubt[0]) else doubt[1]
                self._note_doubt(*doubt)
                continue
            if not request.is_handed_over():
                if doubted_from is not None and not request.was_begun:
                    request.was_begun, request.intent = True, doubted_from
                return request
            size_bytes, count, disk, inode = request.intent
            if not request.is_logged:
                end = node_appends.find(self.path, disk, size_bytes, bytes(data[:count])) + count
                request.settle(self._written(count, end)._replace(disk=disk, inode=inode))
            if isinstance(outcome := request.outcome(), _Written):
                return request
            doubted_from = size_bytes if outcome is node_appends.MAY_BE_MADE else None
            if doubted_from is not None:
                self._note_doubt(disk, doubted_from)

    def _note_doubt(self, disk: disks.Disk, position: int) -> None:
        if self.path and owned.is_log(self._flags):
            logs.note_doubt(self.path, disk, position)

    def _is_doubted(self) -> bool:
        """Whether an earlier attempt may have made the next append, though the log lacks that."""
        return self._doubted_from is not None or (self._may_have_tail and self._is_in_run())

    def _defer(self, run: AppendRun, data: Any, name: str | None) -> bool:
        """A step may have a marker by the file's `name`."""
        has_marker = outside.prepare_save(name, is_done=True, waits=False)
        if not run.defer(bytes(data), has_marker):
            self.end_run()
            return False
        self._is_estimated, self._replayed_line = True, b""
        self._count_deferred(run)
        if not has_marker and self._needs_only_deferring() and outside.takes_writes_as_they_are():
            run.permit(True)
        return True

    def _was_given_back_in_vain(self, request: Request, data: Any) -> bool:
        doubted_from, self._doubted_from = self._doubted_from, None
        if doubted_from is None or not self._was_appended(data, doubted_from):
            return False
        request.settle(self._written(len(data)))
        self._doubted_from = self.tell()
        record(self._writes, [self._present_disk(), self._doubted_from])
        return True

    def _append_by_node(self, request: Request, data: Any) -> int:
        """Returns 0 if the worker is to make it."""
        if request.was_begun or not self._flags & os.O_APPEND or not self.path or not (disk := self._present_disk()):
            return 0
        if self._refused_writer is not None and self._refused_writer == _writer():
            return 0
        # A reader's position would be only an estimate.
        syncs = not (self._is_in_run() or (self._has_appended and owned.is_log(self._flags)))
        self.end_run()
        self._has_appended = True
        intent = fstat(self.descriptor).st_size, len(data), disk, self.inode
        name = None if self._is_in_run() else self._name
        made = node_appends.hand_over(request, intent, self.descriptor, self.path, data, name, syncs=syncs)
        if not isinstance(made, tuple):
            self._refused_writer = _writer() if made is node_appends.NOT_MADE else None
            return 0
        position, count, _ = made
        self._begin_run(made)
        written = functools.partial(self._written, count, position + count, of=data)
        request.carry_out(self.sync, lambda _: written()) if syncs else request.settle(written())
        return count

    def _write_by_itself(self, request: Request, data: Any, *, has_news: bool) -> int:
        is_run = (
            self._is_in_run()
            and not request.was_begun
            and self._output_snapshots_tried == process.output_snapshots_tried
        )
        if not (is_run and self._mark(data, has_news=has_news)):
            # A process that went on from one would look for no mark.
            self._output_snapshots_tried = process.output_snapshots_tried
            return self._write_between_saves(request, data)

        def write_now() -> int:
            Recorder.raise_sync_error(self.descriptor)
            count = write(self.descriptor, data)
            # A replay could not tell where a torn one lies among others' lines.
            is_alone = self._last and self._last[1].position + count == self.tell()
            Recorder.note_unsynced(self.descriptor) if is_alone else disks.sync(self.descriptor)
            return count

        count = int(request.carry_out(write_now, functools.partial(self._written, of=data)))
        outside.prepare_save(None, is_done=True, waits=False)
        if Recorder.follow_own_append() > _MAX_UNSENT_BYTES or not Recorder.is_durable():
            outside.save(waits=False)
        return count

    def _find_position(self) -> None:
        line, self._replayed_line = self._replayed_line, b""
        if line:
            self._was_appended(line, max(self.tell() - len(line), 0))
        elif self._is_estimated and (made := Recorder.take_deferred_outcome(self.descriptor)):
            position, count, self._receipt = made
            lseek(self.descriptor, position + count, os.SEEK_SET)

    def sync(self) -> bool:
        """Returns whether the log had appends that it can now let go of."""
        self._find_position()
        self.end_run()
        receipt, self._receipt = self._receipt, None
        disks.sync(self.descriptor)
        if receipt:
            self._open_receipt = receipt
            Recorder.note_synced(receipt, False)
        return bool(receipt)

    def _close_for_node(self) -> None:
        """Until it has closed the file too, that could not be run, and has the node's mark."""
        receipt, self._open_receipt = self._open_receipt, None
        if receipt:
            for other in [it for it in list(by_descriptor.values()) if it.inode == self.inode]:
                other.end_run()
            Recorder.note_synced(receipt, True)
            Recorder.await_node()

    def _present_disk(self) -> disks.Disk:
        if self._disk is None:
            self._disk = disks.disk_of(self.path or self._name)
        return self._disk

    def _is_missing(self, past: _Written) -> bool:
        is_moved = past.disk and self._present_disk() not in ((), past.disk)
        if not self.is_lost and not (is_moved and self.path and disks.is_another(self.path, past.disk)):
            return False
        if owned.is_log(self._flags):
            return self.path is not None
        if not self.is_lost:
            if not owned.has(self.path or ""):
                return False
            self._open_real()
        # An earlier recovery on this machine may have made the append again.
        return not (self._flags & os.O_APPEND and fstat(self.descriptor).st_size >= past.position)

    def _write_again(self, data: Any, logged_bytes: int) -> int:
        """The log has it, with that size."""
        if self._is_redone and not owned.is_log(self._flags):
            return rebuilding.persist(self._name, lambda: write(self.descriptor, data))
        assert self._last
        position, past = lseek(self.descriptor, logged_bytes, os.SEEK_CUR) - logged_bytes, self._last[1]
        self._replayed_line = bytes(data) if self._is_estimated else b""
        inode, is_log = past.inode or self.first_inode, bool(past.disk) and owned.is_log(self._flags)
        is_exact = not (self.is_trace or self._is_estimated)
        if self.path and (self._is_redone or (is_log and (not is_exact or len(data) <= _MAX_HELD_BYTES))):
            span_bytes = 0 if logged_bytes == len(data) else logged_bytes
            piece = Piece(0, past.disk, inode, position, bytes(data), is_exact, (), span_bytes, logs.waiter())
            (logs.append_again if self._is_redone else logs.note_piece)(self.path, piece)
        elif self.path and owned.is_log(self._flags) and self._present_disk():
            logs.note(self.path, inode, position, logged_bytes)
        return len(data)

    def _note_lines(self, data: Any, *, is_alone: bool) -> None:
        """They end at its position, unless another thread or a fork has moved that."""
        if self.path and owned.is_log(self._flags) and (disk := self._present_disk()):
            position = max(self.tell() - len(data), 0)
            if is_alone and len(data) > _MAX_HELD_BYTES:
                logs.note(self.path, self.inode, position, len(data))
            else:
                is_exact = is_alone and not self.is_trace
                logs.note_piece(self.path, Piece(0, disk, self.inode, position, bytes(data), is_exact))

    def _is_in_run(self, by: InputStream | None = None) -> bool:
        """A step's first append is not. It is synced at once, and so is the file's name."""
        return bool(self.is_trace and self._last and self._last[0] == _writer(by))

    def _is_in_tail(self, data: Any) -> bool:
        """Whether an earlier attempt made this append, which the log lacks. A power cut may spare only the mark."""
        assert self._last
        writer, last = self._last
        with contextlib.suppress(OSError, struct.error):
            if self._may_have_tail:
                whose, before, after, size_bytes = _MARK.unpack(os.getxattr(self.descriptor, _mark_name(last.token)))
                self._marks.add(_mark_name(last.token))
                start = size_bytes if last.total_bytes >= before else self.tell()
                if whose == writer and last.total_bytes < after and self._was_appended(data, start):
                    return True
        self._may_have_tail = False
        return False

    def _mark(self, data: Any, *, has_news: bool) -> bool:
        """Ahead of an append that waits for no save. The file itself then shows a replay how far its run had come."""
        if has_news:
            outside.save(is_done=False)
        if outside.may_have_frozen(self._written_at):
            return False
        assert self._last
        writer, last = self._last
        mark = _MARK.pack(writer, last.total_bytes, last.total_bytes + len(data), fstat(self.descriptor).st_size)
        try:
            os.setxattr(self.descriptor, _mark_name(last.token), mark)
        except OSError:  # Its file system has no attributes, or no more room for them.
            return False
        self._marks.add(_mark_name(last.token))
        return True

    def _unmark(self) -> None:
        if self._marks and Recorder.is_recording():
            outside.touch()
            outside.save(is_done=False)
            for name in self._marks:
                with contextlib.suppress(OSError):
                    os.removexattr(self.descriptor, name)

    def _write_between_saves(self, request: Request, data: Any) -> int:
        def write_now() -> int:
            if is_append:
                count = append_marks.write(self.descriptor, writer, request.intent, data)
            else:
                count = write(self.descriptor, data)
            disks.sync(self.descriptor)
            return count

        is_append, writer, size_bytes = bool(self._flags & os.O_APPEND), _writer(), fstat(self.descriptor).st_size
        is_done = request.was_begun and self._was_appended(data, request.intent)
        if is_append and not request.was_begun:
            append_marks.mark(self.descriptor, writer, append_marks.Stage.WAITING, size_bytes, size_bytes)
        if request.begin(size_bytes):
            is_done = self._was_appended(data, request.intent)
        try:
            written = functools.partial(self._written, of=data)
            return int(request.carry_out(lambda: len(data) if is_done else write_now(), written))
        finally:
            if is_append:
                append_marks.unmark(self.descriptor, writer)

    def _written(self, count: int, end: int | None = None, *, by: InputStream | None = None, of: Any = b"") -> _Written:
        """A run goes on under the name that it has in the log, though another attempt opened the file anew."""
        last = self._last if self._is_in_run(by) else None
        token, total_bytes = last[1][:2] if last else (self._token, self._total_bytes)
        place = end or self.tell(), self._present_disk(), self.inode
        written = _Written(token, total_bytes + count, count, *place, count < len(of))
        self._last = _writer(by), written
        return written

    def _was_appended(self, data: Any, size_bytes: int) -> bool:
        """For an attempt that died in the very act, when the file had this size."""
        if self._flags & os.O_APPEND:
            with contextlib.suppress(OSError):
                start = append_marks.find(self.descriptor, _writer(), size_bytes, bytes(data))
                if start is not None:
                    lseek(self.descriptor, start + len(data), os.SEEK_SET)
                    return True
        return False

    def truncate(self, size_bytes: int | None = None) -> int:
        size_bytes, self._is_changed = self.tell() if size_bytes is None else size_bytes, True
        sync_appends(self.path or self._name)
        if not Recorder.is_recording():
            self._go_live()
        elif self._is_author:
            if self._leaves_out(size_bytes, None):
                return self._resize_placeholder(size_bytes)
        elif (request := Request(self._others ^ 2)).is_logged:
            request.outcome()
            if not self.is_lost:
                return self._resize_placeholder(size_bytes)
        else:
            self._go_live()
            request.begin()
            request.carry_out(lambda: ftruncate(self.descriptor, size_bytes), lambda _: disks.sync(self.descriptor))
            return size_bytes
        ftruncate(self.descriptor, size_bytes)
        return size_bytes

    def _resize_placeholder(self, size_bytes: int) -> int:
        if not self._is_real:
            ftruncate(self.descriptor, size_bytes)
        return size_bytes

    def past_contents(self) -> bytes | None:
        """For native code that will open the file by its name: what it held the first time, if it no longer does."""
        self.fileno()
        return _read_at(self.descriptor, fstat(self.descriptor).st_size, 0) if self._is_copy else None

    def tell(self) -> int:
        return lseek(self.descriptor, 0, os.SEEK_CUR)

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
            return lseek(self.descriptor, request.outcome(), os.SEEK_SET)
        return int(request.carry_out(in_the_file))

    def fileno(self, *, is_kept: bool = False) -> int:
        """Native code may now do anything with the file. If the number `is_kept`, it need not ask again."""
        self._is_exposed, self._is_changed = True, self._is_writable
        if not is_kept:  # Nothing counts what is appended by its number.
            owned.appended.pop(self._name, None)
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
            _lagging.add(self)
            maps.call_after_waits(catch_up)
        return self.descriptor

    def _prepare_for_native_writes(self, *, is_kept: bool) -> None:
        if self._is_readable:
            self._unsure.clear()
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
        with contextlib.suppress(OSError):  # The step may have moved it, and has yet to come to that.
            if is_open and Recorder.is_recording() and not self._is_real and not self._is_over():
                if self._is_writable:
                    self._open_real()
                elif not self.await_file and not (self._step == _current_step() and Recorder.is_replaying()):
                    self._go_live()
        if not is_open or self._is_real or self._is_superseded:
            _lagging.discard(self)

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
        self._close_for_node()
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
        if not self._is_over():
            with contextlib.suppress(FileNotFoundError):
                if self._is_writable:
                    self._open_real()
            take(operation & ~fcntl.LOCK_NB)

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

    def _go_live(self, *, may_create: bool = False) -> None:
        """What comes next is not in the log."""
        if not self._is_writable and logs.is_apart(self._name):
            self.path = logs.view(self._name)
        if self._is_copy:
            return self._leave_copy()
        self._open_real(os.O_CREAT if may_create and (self._is_author or self._flags & os.O_CREAT) else 0)
        unsure, self._unsure = self._unsure, []
        for position, data in unsure:
            ftruncate(self.descriptor, position) if data is None else _write_at(self.descriptor, data, position)

    def _open_real(self, flags: int = 0) -> None:
        if self.await_file:
            self.await_file()
        if not self._is_real and self.path is not None and not (self._is_writable and disks.is_guarded):
            is_made = bool(flags & os.O_CREAT) and not disks.exists(self.path)
            with unrecorded(), io.FileIO(open_for_real(self.path, self._flags & ~_CREATING | flags, 0o666)) as real:
                if is_made or (self._is_writable and self._is_stand_in(real.fileno())):
                    self._stand_in = self.path
                    with contextlib.suppress(OSError):  # So that a later replay removes it, if this one dies.
                        os.setxattr(real.fileno(), _STAND_IN, b"%x" % self._token)
                self._take(real.fileno(), is_real=True)

    def _is_stand_in(self, descriptor: int) -> bool:
        with contextlib.suppress(OSError):
            return os.getxattr(descriptor, _STAND_IN) == b"%x" % self._token
        return False

    def follow_move(self, path: str | None) -> None:
        """If an earlier attempt made the move, this one may have opened another file under the old name."""
        self.path = path
        if not self._is_writable or self.is_lost or (self._is_real and self.inode == self.first_inode):
            return
        with unrecorded():
            if path is None and self.links:
                self.path = path = self.links.pop()
            if not self._is_real or find(self.descriptor) is not self or (path and not self._is_first_at(path)):
                return
            stand_in, self._stand_in = self._stand_in, None
            found = disks.identity_of(stand_in) if stand_in else None
            stand_in = stand_in if found and found[0] == self.inode else None
            if path:
                self._return_to(path, stand_in)
            if stand_in:
                os.unlink(stand_in)

    def _is_first_at(self, path: str) -> bool:
        return disks.is_at((self.first_inode, self.first_birth_ns), path)

    def _return_to(self, path: str, stand_in: str | None) -> None:
        """An author's earlier writes may not all have reached the first file."""
        with io.FileIO(open_for_real(path, self._flags & ~_CREATING), "w") as first:
            if stand_in and self._is_author:
                with io.FileIO(stand_in) as written:
                    written.seek(first.seek(0, os.SEEK_END))
                    while piece := written.read(_SMALL_FILE_BYTES):
                        _write_at(first.fileno(), piece, written.tell() - len(piece))
            self._take(first.fileno(), is_real=True)

    def _require_path(self) -> None:
        if self.path is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self._name)

    def _leave_copy(self) -> None:
        """Unless the file was replaced or removed. It then stays as it was for whoever has it open."""
        is_at_start = self.tell() == 0
        if self._is_superseded and not is_at_start:
            return
        self._is_superseded = True
        with contextlib.suppress(OSError), io.FileIO(self.path or "") as real:
            size_bytes = fstat(self.descriptor).st_size
            is_rewritten = is_at_start and fstat(real.fileno()).st_ino == self.first_inode
            is_rewritten |= birth_ns(real.fileno()) == self.first_birth_ns != 0
            if is_rewritten or _read_at(real.fileno(), size_bytes, 0) == _read_at(self.descriptor, size_bytes, 0):
                self._take(real.fileno(), is_real=True)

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


def _mark_name(token: int) -> str:
    return f"user.upwell.{token:x}"


def _writer(by: InputStream | None = None) -> int:
    return _writer_of((input_stream := by or Recorder.input_stream()) and (input_stream.step, input_stream.id))


_writer_of = functools.lru_cache(64)(site_of)


def _are_turns_ahead() -> bool:
    """Whether an actor's threads are being replayed, and the first attempt had gone on from here."""
    background = process.actor and process.actor.background
    return bool(background and (background.turns.script.turns or (thread.run and thread.run.finished)))


def _may_have_later_call() -> bool:
    """That may have closed a file, and written another version."""
    return bool(process.actor and (not thread.run or thread.run.finished))


def _current_step() -> bytes | None:
    return input_stream.step if (input_stream := Recorder.input_stream()) else b""


def _version(descriptor: int) -> tuple[int, int]:
    status = fstat(descriptor)
    return status.st_size, status.st_mtime_ns


def _read_at(descriptor: int, size_bytes: int, position: int) -> bytes:
    data = pread(descriptor, size_bytes, position)
    while len(data) < size_bytes and (more := pread(descriptor, size_bytes - len(data), position + len(data))):
        data += more
    return data


def _write_at(descriptor: int, data: bytes, position: int) -> None:
    done_bytes = 0
    while done_bytes < len(data):
        done_bytes += pwrite(descriptor, memoryview(data)[done_bytes:], position + done_bytes)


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
