"""Opening a file is a request. What is then done with it goes through its `Handle`."""

from __future__ import annotations

import builtins
import contextlib
import errno
import fcntl
import functools
import gc
import io
import itertools
import os
import shutil
import sys
from os import fstat, getpid, stat
from os import open as open_for_real
from types import FrameType
from typing import Any, NamedTuple

from upwell._core import procfs, recording
from upwell._core.recording import exempted, replayed, site_of, unrecorded
from upwell._native import Nondeterminism, Recorder, Shim
from upwell._worker.effects.files import (
    appenders,
    authors,
    buffers,
    changes,
    descriptors,
    exclusive_files,
    folders,
    former_inodes,
    handles,
    pid_names,
    questions,
    raw_files,
    real_files,
    rewrites,
)
from upwell._worker.effects.files.handles import Handle
from upwell._worker.effects.identity import locations
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.native_types import set_attributes
from upwell._worker.patching.sites import Author
from upwell._worker.replay import contested_files, disks, entropy, logs, lost_folders, made, outside, owned, rebuilding
from upwell._worker.replay.identities import FileIdentity, generation_of
from upwell._worker.replay.outside import Request

_USES = {
    "read": Handle.read,
    "pread": Handle.read_at,
    "write": Handle.write,
    "pwrite": Handle.write_at,
    "lseek": Handle.seek,
    "ftruncate": lambda handle, size_bytes: handle.truncate(size_bytes) and None,
}
_OF_RIGHTS = "setuid seteuid setreuid setresuid setgid setegid setregid setresgid setgroups initgroups chroot"
"""After one of these, a file that is open may no longer be opened."""
_NOT_FOR_CONTENTS = (os.O_TMPFILE & ~os.O_DIRECTORY) | os.O_PATH | os.O_DIRECT
"""A file of the first kind ends with its process, so a replay makes another."""
_TALLYING = os.O_APPEND | os.O_RDWR
_RAW_ARGUMENTS = "file", "mode", "closefd", "opener"
_PIECE_BYTES = 64 << 20

_real_open, _real_init = builtins.open, io.FileIO.__init__


class _Opened(NamedTuple):
    token: int
    """Tells this opening from every other."""
    size_bytes: int | None
    """None unless it is an ordinary file."""
    inode: int
    disk: disks.Disk
    born_ns: int = 0
    """Or else its generation, from format 39 on."""
    place: str | None = None
    """Where it really lay, if its path led through a link."""
    identity: tuple[Any, ...] | None = None
    era: int = 0
    """See `authors.era`. Formats before 39 have none of these three."""

    def file(self) -> FileIdentity | None:
        if self.identity:
            return FileIdentity(*self.identity)
        return FileIdentity(self.inode, self.born_ns, self.disk) if self.token else None

    def is_afresh(self, flags: int) -> bool:
        """Whether the file had nothing of anybody else's in it."""
        return bool(flags & (os.O_CREAT | os.O_TRUNC)) and not self.size_bytes

    def is_exported(self, path: str) -> bool:
        """The same file is on one machine's own disk, and on a shared one to the others."""
        with contextlib.suppress(OSError):
            return bool(self.disk) != bool(disks.disk_of(path)) and stat(path).st_ino == self.inode
        return False


def install() -> None:
    builtins.open = sites.replace(io, "open", _open_object)
    raw_files.replace_init(_open_raw)
    os.supports_dir_fd.add(sites.replace(os, "open", _open_bare))
    for name, use in _USES.items():
        sites.replace(os, name, Shim(_by_handle(getattr(os, name), use), is_write=name == "write"))
    real_close = os.close
    sites.replace(os, "close", _by_handle(real_close, lambda it: it.close(lambda: real_close(it.descriptor))))
    sites.replace(os, "fstat", _status)
    for name in "dup", "dup2":
        sites.replace(os, name, _duplicating(getattr(os, name)))
    for name in "flock", "lockf":
        sites.replace(fcntl, name, _locking(getattr(fcntl, name)))
    for name in _OF_RIGHTS.split():
        sites.replace(os, name, _with_real_files(getattr(os, name)))
    owned.install()
    owned.after_task.extend([logs.end_task, former_inodes.end_task, lost_folders.stocked.clear])
    owned.after_relocation.append(handles.note_relocation)
    questions.install()
    changes.install()
    when_imported("tempfile", _record_temporary_files)
    when_imported("numpy", _record_array_writes)
    _replace_kept_openers()
    accessor = getattr(sys.modules.get("pathlib"), "_NormalAccessor", None)  # In Python 3.10, it has kept them all.
    for name, real in list(vars(accessor).items()) if accessor else ():
        if type(real) is type(len):
            setattr(accessor, name, staticmethod(getattr(io if name == "open" else os, name)))


def _replace_kept_openers() -> None:
    """The modules that have been imported by now, as NumPy is, may have the real one in a variable or a table."""
    for holder in filter(lambda it: type(it) is dict and "__wrapped__" not in it, gc.get_referrers(_real_open)):
        if not str(holder.get("__name__")).startswith(("upwell.", "_io", "tokenize")):
            holder.update({key: builtins.open for key, it in holder.items() if it is _real_open})


def new_handle(descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> Handle:
    kind = authors.Author if real_files.is_author(flags) else appenders.Appender if flags & os.O_ACCMODE else Handle
    return kind(descriptor, path, flags, token, is_real=is_real)


def _by_handle(real: Any, use: Any) -> Any:
    def pass_or_use(*args: Any, **keywords: Any) -> Any:
        if handles.by_descriptor and args and not keywords and (handle := handles.find(args[0])):
            return use(handle, *args[1:])
        return real(*args, **keywords)

    return pass_or_use


def _duplicating(real: Any) -> Any:
    def duplicate(fd: int, *args: Any, **keywords: Any) -> Any:
        if not handles.by_descriptor or not outside.asker():
            return real(fd, *args, **keywords)
        if handle := handles.find(fd):
            handle.note_duplicate()
        target = args[0] if args else keywords.get("fd2")
        if target == fd or not (replaced := handles.find(target)) or replaced.has_object:
            return real(fd, *args, **keywords)
        os.get_inheritable(fd)  # A call that fails closes nothing.
        replaced.close(lambda: real(fd, *args, **keywords))
        return target

    return duplicate


def _with_real_files(real: Any) -> Any:
    def call(*args: Any, **keywords: Any) -> Any:
        handles.open_real_files()
        return real(*args, **keywords)

    return call


def _status(fd: int) -> os.stat_result:
    handle = handles.find(fd) if handles.by_descriptor else None
    if handle and outside.asker():
        return handle.status()
    Recorder.await_appends()
    # `rmtree` and `fwalk` compare a folder's with what was recorded of its path.
    if Recorder.is_recording() and (folder := folders.name_of(fd)) and (asker := outside.asker()):
        return outside.observe(sites.at(asker[0], "fstat", folder), lambda: former_inodes.correct(fstat(fd)))
    return former_inodes.correct(fstat(fd)) if former_inodes.has_any() and outside.asker() else fstat(fd)


def _locking(real: Any) -> Any:
    def lock(file: Any, operation: int, *args: Any) -> None:
        handle = handles.find(file.fileno() if hasattr(file, "fileno") else file) if Recorder.is_recording() else None
        if handle is None:
            return real(file, operation, *args)  # type: ignore[no-any-return]
        handle.lock(lambda operation: real(handle.descriptor, operation, *args), operation)

    return lock


def _open_object(
    file: Any,
    mode: str = "r",
    buffering: int = -1,
    encoding: str | None = None,
    errors: str | None = None,
    newline: str | None = None,
    closefd: bool = True,
    opener: Any = None,
) -> Any:
    if type(file) is str and file.startswith("/proc/"):
        file = locations.present_path(file)
    if opener is None and (asker := outside.asker()):
        opener = functools.partial(open_descriptor, *asker)
    elif opener is None and mode.strip("rbt") and outside.is_stray():
        opener = _open_stray
    elif opener is None and lost_folders.is_inherited and lost_folders.is_childs_question():
        opener = _open_guarded
    if buffering == -1 and (opener or handles.find(file)):  # Otherwise it follows the file system.
        buffering = io.DEFAULT_BUFFER_SIZE
    opened = _real_open(file, mode, buffering, encoding, errors, newline, closefd, opener)
    buffered = getattr(opened, "buffer", opened)
    raw: Any = getattr(buffered, "raw", buffered)
    if buffered is not raw and (type(file) is not int or handles.find(file)):
        buffers.note(opened)
    handle = handles.by_descriptor.get(raw.fileno()) if opener or type(file) is int else None
    if handle and handle.inode == fstat(raw.fileno()).st_ino:
        handle.serve(raw)
        if opened is raw:
            raw_files.bind_methods()
    return opened


def _open_raw(raw: io.FileIO, /, *args: Any, **keywords: Any) -> None:
    """`io.FileIO.__init__`. It is `open` that gives all four arguments by position, and that sees to its own file."""
    is_plain = type(raw) is io.FileIO
    if (is_plain and len(args) == len(_RAW_ARGUMENTS)) or not sites.caller() or not (asker := outside.asker()):
        return _real_init(raw, *args, **keywords)
    given = dict(zip(_RAW_ARGUMENTS, args, strict=False)) | keywords
    if given.get("opener") is None and len(args) <= len(_RAW_ARGUMENTS):
        args, keywords = args[:3], keywords | {"opener": functools.partial(open_descriptor, *asker)}
    _real_init(raw, *args, **keywords)
    if (handle := handles.find(handles.real_fileno(raw))) and not handle.has_object:
        raw_files.bind_methods() if is_plain else raw_files.bind_inherited_methods()
        buffers.note(raw) if is_plain else None  # A buffer may be made for it.
        handle.serve(raw)


def _open_bare(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
    if asker := outside.asker():
        descriptor = open_descriptor(*asker, path, flags, mode, dir_fd)
        if handle := handles.find(descriptor):
            handle.is_trace = bool(flags & os.O_APPEND)
            handle.fileno(is_kept=True)
    elif lost_folders.is_inherited and lost_folders.is_childs_question():
        descriptor = _fresh(_open_guarded(path, flags, mode, dir_fd))
    else:
        descriptor = _fresh(open_for_real(path, flags, mode, dir_fd=dir_fd))
    if (frame := sys._getframe().f_back) and sites.is_by(frame, Author.USER):
        descriptors.note(descriptor, frame)
    return descriptor


def _open_guarded(file: Any, flags: int, mode: int = 0o666, dir_fd: int | None = None) -> int:
    path = folders.path_in(dir_fd, file) if lost_folders.stocked and not flags & os.O_CREAT else None
    return lost_folders.finding(path, lambda: open_for_real(file, flags, mode, dir_fd=dir_fd))


def _open_stray(file: Any, flags: int) -> int:
    outside.note_stray_change()
    if not (path := outside.path_of(file)) or not questions.is_logged(path, Author.PACKAGE, is_change=True):
        return _fresh(open_for_real(file, flags, 0o666))
    made.note(path)
    with unrecorded():
        descriptor = _fresh(open_for_real(owned.follow(file, path), flags, 0o666))
        first = _describe(descriptor, path, is_change=True)
        if first.size_bytes is not None:
            owned.note_opening(first.place or os.path.normpath(path), flags, is_afresh=first.is_afresh(flags))
    if first.size_bytes is not None and owned.is_log(flags):
        _handle_of(first, descriptor, path, flags)
    return descriptor


def past_contents(frame: FrameType, author: Author, path: str) -> bytes | None:
    """Records a file that native code is about to read. Returns what it held the first time, if that has changed."""
    descriptor = open_descriptor(frame, author, path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        return handle.past_contents() if (handle := handles.find(descriptor)) else None
    finally:
        os.close(descriptor)


def _fresh(descriptor: int) -> int:
    if stale := handles.by_descriptor.pop(descriptor, None):
        stale.end_run()
    return descriptor


@exempted
def open_descriptor(
    frame: FrameType, author: Author, file: Any, flags: int, mode: int = 0o666, dir_fd: int | None = None
) -> int:
    path, is_change = folders.path_in(dir_fd, file), bool(flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC))
    if made.on_change and is_change:
        made.note_changes([path])
    is_process = path is not None and path.startswith("/proc/") and "/fd/" not in path and not is_change
    if not path or flags & _NOT_FOR_CONTENTS or not (is_process or questions.is_logged(path, author, is_change)):
        return _fresh(open_for_real(file, flags, mode, dir_fd=dir_fd))
    if flags & os.O_CREAT:
        made.note(path)
        outside.note_stray_change()
    if is_process:  # A replay has another PID.
        path = path.replace(f"/proc/{getpid()}/", "/proc/self/")
    asks = bool(flags & os.O_EXCL) or not is_change or flags & _TALLYING == _TALLYING
    name = pid_names.first_name(frame, path) if is_change and author is Author.PACKAGE else path
    request = Request(
        sites.at(frame, "open", name, flags),
        path,
        asks=asks,
        changes=is_change,
        appends=bool(flags & os.O_APPEND) and not asks,
    )
    if not is_change:
        logs.note_reading(path)
    if flags & os.O_TRUNC:
        rewrites.note_rewrite(path, is_logged=request.is_logged)
    if request.is_logged:
        return _open_again(request.outcome(), path, flags, mode)
    if flags & os.O_ACCMODE and (flags & os.O_TRUNC or not flags & os.O_APPEND):
        handles.sync_appends(path)
    if flags & os.O_ACCMODE:
        Nondeterminism.cover_if_watched(path)
    if flags & os.O_ACCMODE and not owned.is_log(flags) and owned.plain_logs and disks.exists(path):
        owned.note_handling(disks.real_path(path))
    if flags & os.O_TRUNC:
        owned.release(path)
    file = logs.view(path) if not is_change and logs.is_apart(path) else owned.follow(file, path)
    is_made = bool(flags & os.O_CREAT) and not flags & os.O_TRUNC and not disks.exists(path)
    is_refused = bool(flags & os.O_EXCL and flags & os.O_CREAT) and exclusive_files.is_taken(file, dir_fd)
    if flags & os.O_EXCL and exclusive_files.begin(request, owned.find(path), is_refused=is_refused):
        flags_now, is_refused = flags & ~os.O_EXCL, False
    else:
        flags_now = flags
        if flags & os.O_TRUNC or is_made:
            # The entry shows a replay that has come to another name that it has.
            may_differ = Nondeterminism.has_new_draw() or outside.has_raced() or outside.is_in_unrecorded_task()
            request.begin() if may_differ else outside.save_news(path)
    opened: list[_Opened] = []

    def act() -> int:
        if is_refused:
            raise exclusive_files.refusal(file)
        if not flags & os.O_TRUNC:
            contested_files.note_reading(path)
        descriptor = _open_guarded(file, flags_now, mode, dir_fd)
        if flags_now & os.O_EXCL:
            exclusive_files.mark(descriptor, request.intent)
        return descriptor

    def entry_of(descriptor: int) -> _Opened:
        if flags & (os.O_EXCL | os.O_TRUNC) or is_made:
            disks.sync(descriptor)
        opened.append(_describe(descriptor, path, is_change))
        return opened[0]

    descriptor = _fresh(request.carry_out(act, entry_of))
    if (first := opened[0]).size_bytes is None:
        if not flags & os.O_DIRECTORY:
            outside.touch_unrecorded()
        return descriptor
    if flags & os.O_TRUNC:
        handles.note_rewrite(first.place or os.path.normpath(path))
        disks.note_creation(path, first.token, first.disk, is_logged=False)
    if first.is_afresh(flags):
        owned.note_birth(path, first.token, is_logged=False)
    owned.note_opening(first.place or os.path.normpath(path), flags, is_afresh=first.is_afresh(flags))
    _handle_of(first, descriptor, path, flags).begin(first.size_bytes, is_logged=False)
    return descriptor


def _handle_of(first: _Opened, descriptor: int, path: str, flags: int) -> Handle:
    """For a file that has just been opened for the first time."""
    handle = new_handle(descriptor, path, flags, first.token)
    handle.path, handle.identity, handle.era = first.place or os.path.normpath(path), first.file(), first.era
    return handle


def _describe(descriptor: int, path: str, is_change: bool) -> _Opened:
    status, token = fstat(descriptor), site_of(entropy.real_urandom(8)) if is_change else 0
    # A file of /sys has a nominal size, and changes without growing older. So each read is recorded, as in /proc.
    size_bytes = (0 if path.startswith("/sys/") else status.st_size) if handles.is_regular(descriptor) else None
    if size_bytes is None or path.startswith(("/proc/", "/sys/")):
        return _Opened(token, size_bytes, status.st_ino, disks.disk_of(path) if is_change else ())
    place = real_files.path_of(descriptor) or path
    file = FileIdentity.of(descriptor, place)
    generation = file.born_ns or generation_of(descriptor)
    other = None if place == os.path.normpath(path) else place
    return _Opened(
        token, size_bytes, file.inode, file.disk if is_change else (), generation, other, tuple(file), authors.era()
    )


def _open_again(first: _Opened, path: str, flags: int, mode: int, *, is_temporary: bool = False) -> int:
    if first.size_bytes is None:
        try:
            return _fresh(open_for_real(path, flags, mode))
        except FileNotFoundError:
            return _fresh(folders.placeholder(path))
    if flags & os.O_TRUNC or is_temporary:
        disks.note_creation(path, first.token, first.disk, is_logged=True, is_temporary=is_temporary)
    if is_afresh := first.is_afresh(flags):
        owned.note_birth(path, first.token, is_logged=True)
    descriptor = None
    if flags & os.O_RDWR and flags & (os.O_TRUNC | os.O_EXCL) and _is_updated(place := owned.find(path), first.inode):
        owned.set_aside(place, owned.work_item_name())
        owned.note_rebuilt(place)
    if first.token and owned.is_lost(_written_by(first, path), first.disk) and not first.is_exported(path):
        with contextlib.suppress(OSError):  # It rests on a file of another's, which this machine lacks.
            descriptor = rebuilding.persist(path, lambda: _open_lost(first, path, flags, mode, is_temporary))
        is_afresh &= descriptor is not None
        place = disks.real_path(owned.find(path))
        is_there = descriptor is not None
        file = first.file() if disks.is_remade(place) else FileIdentity.of(descriptor, place) if descriptor else None
    else:
        place, file = _where_it_was(first, path), first.file()
        file = None if owned.is_rebuilt(place) or disks.is_remade(place) else file
        is_there = file is not None and file.is_at(place)
        file = None if not is_there and _may_have_repeated_changes() else file
    owned.note_opening(place, flags, is_afresh=is_afresh, is_there=is_there)
    is_lost = descriptor is not None
    if flags & os.O_TRUNC:
        handles.note_rewrite(place)
    if descriptor is None:
        descriptor = handles.placeholder(first.size_bytes)
    elif is_temporary:
        _require_ownership(fstat(descriptor), path)
    handle = new_handle(descriptor, path, flags, first.token, is_real=is_lost)
    handle.path, handle.identity, handle.era = place, file, first.era
    handle.is_lost, handle.first_inode, handle.first_birth_ns = is_lost, first.inode, first.born_ns
    if first.token and first.size_bytes and flags & os.O_RDWR and not is_lost and disks.is_another(path, first.disk):
        handle.note_lost_contents()
    handle.begin(first.size_bytes, is_logged=True)
    return descriptor


def _may_have_repeated_changes() -> bool:
    """Whether this replay may itself have removed or replaced a file, in what no log covers."""
    step = input_stream.step if (input_stream := Recorder.input_stream()) else b""
    return step in (recording.step_with_unrecorded, recording.step_with_timings) or owned.has_started_child()


def _written_by(first: _Opened, path: str) -> str:
    """A link, which may itself be scratch, stands for the file that it leads to."""
    return disks.real_path(path) if first.place and disks.is_link(path) else path


def _where_it_was(first: _Opened, path: str) -> str:
    """Its path may lead elsewhere by now. But another machine may mount its disk at another place."""
    file, now = first.file(), os.path.normpath(path) if path.startswith("/proc/") else disks.real_path(owned.find(path))
    then = owned.find(first.place or os.path.normpath(path)) if first.identity else now
    return then if file and not file.is_at(now) and file.holds_near(then) else now


def _is_updated(path: str, inode: int) -> bool:
    """If so, native code would read its own later writes there, so the replay begins another."""
    with unrecorded(), contextlib.suppress(OSError):
        is_own = stat(path).st_ino == inode or owned.is_marked(path, owned.work_item_name())
        return is_own and handles.UPDATED in os.listxattr(path) and not disks.is_debugging()
    return False


def _open_lost(first: _Opened, path: str, flags: int, mode: int, is_temporary: bool) -> int | None:
    """The file to which the logged writes are made again, if any is. It is never another's."""
    place, is_afresh = owned.find(path := _written_by(first, path)), first.is_afresh(flags)
    if is_afresh:
        rebuilding.keep_order(path)
    if not owned.has(place) and not owned.is_childs(place, first.size_bytes or 0):
        if is_temporary and disks.exists(place):
            _require_ownership(os.lstat(place), place)
            owned.set_aside(place, owned.work_item_name())
        is_taken = disks.exists(place)
        if owned.is_log(flags) and owned.is_marked(place, owned.work_item_name()):
            if not is_afresh or owned.was_plain_log(place):  # Others may have added to it since.
                return open_for_real(place, flags & ~os.O_EXCL, mode)
            owned.set_aside(place, owned.work_item_name())
            is_taken = False
        if owned.is_log(flags) and (is_taken or not is_afresh):  # Its lines are left to `logs`.
            return None
        if flags & os.O_APPEND and not is_afresh:
            return _private_copy(place, flags) if is_taken else None
        if not (is_taken or is_afresh):
            return None
        if disks.is_another(path, first.disk):
            lost_folders.make(os.path.dirname(place))
        if owned.is_log(flags) and not disks.is_remade(place):
            logs.begin_again(place)
            owned.note_rebuilt(place)
        else:
            place = owned.make_room(path, keeps_contents=not is_afresh)
        flags |= os.O_CREAT
    return open_for_real(place, flags & ~os.O_EXCL | (os.O_NOFOLLOW if flags & os.O_EXCL else 0), mode)


def _private_copy(path: str, flags: int) -> int:
    """What a work item adds to a file that it also reads rests on the lost file, and so belongs in no other."""
    descriptor = handles.placeholder()
    with contextlib.suppress(FileNotFoundError):
        shutil.copyfile(path, procfs.link_to(descriptor))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags & os.O_APPEND)
    return descriptor


def _record_array_writes(numpy: Any) -> None:
    """`tofile`, and so `numpy.save`, writes by the file's number. Where that must not be done twice, it is copied."""
    real = numpy.ndarray.tofile

    @functools.wraps(real)
    def _write_array(array: Any, /, *args: Any, **keywords: Any) -> None:
        file: Any = args[0] if args else keywords.get("file")
        buffered = getattr(file, "buffer", file)
        handle = getattr(getattr(buffered, "raw", buffered), "handle", None)
        if not isinstance(handle, Handle) or not handle.logs_writes() or not Recorder.is_recording():
            return real(array, *args, **keywords)  # type: ignore[no-any-return]
        keywords.pop("file", None)
        with io.FileIO(handles.placeholder(), "r+") as copy:
            real(array, copy, *args[1:], **keywords)
            copy.seek(0)
            file.flush()
            while piece := copy.read(_PIECE_BYTES):
                buffered.write(piece)
            file.flush()

    set_attributes(numpy.ndarray, {"tofile": _write_array})


def _record_temporary_files(tempfile: Any) -> None:
    """The name is saved before anything is made under it, so that an attempt which dies leaves no second file."""
    real_folder, real_file = tempfile.mkdtemp, tempfile._mkstemp_inner
    draw_name = unrecorded()(tempfile._RandomNameSequence.__next__)  # The whole process shares its generator.

    def begin(frame: FrameType, folder: Any, prefix: Any, suffix: Any, kind: Any) -> tuple[Request, Any]:
        site = sites.at(frame, "temporary", outside.describe((prefix, suffix)))

        @unrecorded()
        def unused() -> Any:
            for name in itertools.islice(tempfile._get_candidate_names(), tempfile.TMP_MAX):
                name = prefix + (os.fsencode(name) if kind is bytes else name) + suffix
                if not os.path.lexists(path := os.path.join(os.path.abspath(folder), name)):
                    return path
            raise FileExistsError(errno.EEXIST, "No usable temporary name found")

        path = replayed(site, unused)
        if not (request := Request(site_of(site, path))).is_logged:
            request.begin()
        return request, path

    def mkdtemp(suffix: Any = None, prefix: Any = None, dir: Any = None) -> Any:
        if not (asker := outside.asker()):
            return real_folder(suffix, prefix, dir)
        with unrecorded():
            prefix, suffix, dir, kind = tempfile._sanitize_params(prefix, suffix, dir)
        request, path = begin(asker[0], dir, prefix, suffix, kind)
        name = os.fsdecode(path)

        def make() -> disks.Disk:
            with contextlib.suppress(FileExistsError):
                os.mkdir(path, 0o700)
            _require_ownership(os.lstat(path), name)
            disks.sync(name)
            return disks.disk_of(name)

        made.note(name)
        disk = request.outcome() if request.is_logged else request.carry_out(make)
        disks.note_creation(name, site_of(name), disk, is_logged=request.is_logged, is_temporary=True)
        owned.note_birth(name, site_of(name), is_logged=request.is_logged)
        if request.is_logged and owned.is_lost(name, disk):
            with unrecorded():
                lost_folders.make(os.path.dirname(name))
                if disks.exists(name) and not owned.has(name):
                    _require_ownership(os.lstat(path), name)
                    owned.set_aside(name, owned.work_item_name())
                make()
            owned.note_rebuilt(name)
        owned.note_temporary(name)
        return path

    def mkstemp(folder: Any, prefix: Any, suffix: Any, flags: int, kind: Any) -> tuple[int, Any]:
        if not (asker := outside.asker()):
            return real_file(folder, prefix, suffix, flags, kind)  # type: ignore[no-any-return]
        request, path = begin(asker[0], folder, prefix, suffix, kind)
        name = os.fsdecode(path)
        if request.is_logged:
            descriptor = _open_again(request.outcome(), name, flags, 0o600, is_temporary=True)
        else:

            def make() -> int:
                descriptor = open_for_real(path, flags & ~os.O_EXCL, 0o600)
                _require_ownership(fstat(descriptor), name)
                disks.sync(descriptor)
                return descriptor

            token = site_of(name)
            opened: list[_Opened] = []

            def entry_of(descriptor: int) -> _Opened:
                opened.append(_describe(descriptor, name, True)._replace(token=token))
                return opened[0]

            descriptor = request.carry_out(make, entry_of)
            disks.note_creation(name, token, opened[0].disk, is_logged=False, is_temporary=True)
            owned.note_birth(name, token, is_logged=False)
            _handle_of(opened[0], descriptor, name, flags).begin(0, is_logged=False)
        owned.note_temporary(name)
        handles.by_descriptor[descriptor].fileno(is_kept=True)
        return descriptor, path

    def gettempdir(real: Any = tempfile._get_default_tempdir) -> Any:
        """It tries a folder by writing a file there."""
        with unrecorded():
            return real()

    for method in vars(tempfile._TemporaryFileCloser).values():  # One has kept the real `unlink` as a default.
        if defaults := getattr(method, "__defaults__", None):
            method.__defaults__ = tuple(os.unlink if it is os.unlink.__wrapped__ else it for it in defaults)  # type: ignore[attr-defined]
    sites.replace(tempfile, "mkdtemp", mkdtemp)
    sites.replace(tempfile, "_mkstemp_inner", mkstemp)
    sites.replace(tempfile, "_get_default_tempdir", gettempdir)
    sites.replace(tempfile._RandomNameSequence, "__next__", _recorded_name(draw_name))


def _recorded_name(draw_name: Any) -> Any:
    """For `mktemp`."""

    def next_name(names: Any) -> Any:
        asker = outside.asker() if Recorder.is_recording() else None
        return replayed(sites.at(asker[0], "name"), lambda: draw_name(names)) if asker else draw_name(names)

    return next_name


def _require_ownership(status: os.stat_result, path: str) -> None:
    if status.st_uid != os.geteuid():
        raise FileExistsError(f"{path} was this task's temporary file, and now belongs to another user")
