"""Files and folders. A replay sees small ones as they were, and does not trust a large one that has changed."""

from __future__ import annotations

import builtins
import contextlib
import functools
import hashlib
import io
import os
import stat
import sys
import weakref
from types import FrameType
from typing import Any, NamedTuple

from upwell._native import Recorder
from upwell._recording import site_of
from upwell._worker.imports import when_imported
from upwell._worker.inputs import crash_notes, growth, intents, made, outside, sites, updates
from upwell._worker.inputs.sites import Author

_QUESTIONS = {
    "os": "listdir stat lstat walk",
    "os.path": "exists lexists isfile isdir islink getsize getmtime",
    "glob": "glob iglob",
    "pathlib.Path": "exists is_file is_dir is_symlink stat lstat iterdir glob rglob",
}
_ACTIONS = {
    "os": "mkdir makedirs remove unlink rmdir rename replace symlink link system",
    "shutil": "rmtree move copy copy2 copyfile copytree",
    "pathlib.Path": "mkdir touch unlink rmdir rename replace symlink_to hardlink_to",
}
_RESOLVERS = {"os": "readlink", "os.path": "realpath", "pathlib.Path": "resolve readlink"}
_OF_PRESENCE = "exists", "lexists", "isfile", "isdir", "islink", "is_file", "is_dir", "is_symlink"
_MADE_AT = {
    "mkdir": 0,
    "touch": 0,
    "rename": 1,
    "replace": 1,
    "symlink": 1,
    "link": 1,
    "symlink_to": 0,
    "hardlink_to": 0,
}
"""Which argument is the path that each makes. The other actions go by way of these, or of `open`."""
_SYSTEM_FOLDERS = "/proc/", "/sys/", "/dev/", "/etc/", "/usr/"
"""What these hold describes the machine that the code is on now. /dev/shm is an ordinary folder."""
_SAMPLES, _SAMPLE_BYTES = 32, 4096
_MAX_UNLOGGED_BYTES = 8 << 20
"""Past this, small files too are only checked, so that a task which reads a whole data set does not copy it."""

_GROWTH = site_of("growth")

_real_open = builtins.open


class _Sighting(NamedTuple):
    """A file as it was opened."""

    size_bytes: int
    content: bytes | None = None
    samples: bytes = b""
    inode: tuple[int, int] = (0, 0)
    changed_ns: int = 0

    def matches(self, other: _Sighting) -> bool:
        """Another machine may have a copy of its own, of another age."""
        is_rewritten = self.inode == other.inode and self.changed_ns != other.changed_ns
        return (self.size_bytes, self.samples) == (other.size_bytes, other.samples) and not is_rewritten


def install() -> None:
    builtins.open = sites.replace(io, "open", _open)
    _notice(os, "scandir")
    asking, acting = (functools.partial(_recording, has_effect=has_effect) for has_effect in (False, True))
    for table, wrap in (_QUESTIONS, asking), (_ACTIONS, acting), (_RESOLVERS, _resolving):
        for owner, names in table.items():
            when_imported(owner.partition(".")[0], functools.partial(_record_all, owner, names.split(), wrap))


def _notice(module: Any, name: str) -> None:
    """For a function whose result cannot be recorded."""
    real = getattr(module, name)

    def call(*args: Any, **keywords: Any) -> Any:
        if (frame := sites.caller()) and sites.is_by(frame, Author.USER):
            outside.touch_unrecorded()
        return real(*args, **keywords)

    stand_in = sites.replace(module, name, call)
    if real in os.supports_fd:
        os.supports_fd.add(stand_in)


def _open(file: Any, mode: str = "r", *args: Any, **keywords: Any) -> Any:
    frame = sites.caller()
    path = frame and len(args) < 6 and not keywords.get("opener") and _path_worth_recording(frame, file)
    if not frame or not path or not isinstance(mode, str):
        return _real_open(file, mode, *args, **keywords)
    if "r" not in mode:
        made.note(path)
    site = sites.at(frame, "open", os.path.basename(path), mode)
    reopen = functools.partial(_real_open, file, mode, *args, **keywords)
    opened: list[Any] = []

    def look(first_open: Any) -> _Sighting | None:
        if "a" not in mode and ("r" not in mode or "+" in mode):
            outside.save_before_writing(path)
        opened.append(first_open())
        return _sight(opened[0].fileno(), is_read="r" in mode)

    is_claim = "x" in mode and not sites.is_by(frame, Author.PACKAGE)
    with intents.announced(site, "open", reopen) if is_claim else contextlib.nullcontext(reopen) as first_open:
        past = outside.observe(site, functools.partial(look, first_open))
    if opened and "a" in mode:  # A replay must know where this began.
        outside.save_before_writing(path)
    outside.touch(past.size_bytes if past and "r" in mode else 0)
    if past and past.content is not None and "+" not in mode:
        is_copy = not opened and _content_of(path) != past.content
        handle = _copy(reopen, past.content) if is_copy else opened[0] if opened else reopen()
        return growth.follow(handle, site ^ _GROWTH, path, past.content, is_copy=is_copy)
    if opened or past is None or "w" in mode:
        return opened[0] if opened else reopen()
    if "x" in mode:
        return _real_open(file, mode.replace("x", "w"), *args, **keywords)
    if "a" in mode:
        return _skipping_what_is_there(reopen(), past.size_bytes)
    if past.content is not None:
        if _content_of(path) == past.content:
            return reopen()
        return updates.rejoin(reopen(opener=lambda *_: _in_memory(past.content)), path)
    present = reopen()
    if not (sighting := _sight(present.fileno(), is_read=True, may_copy=False)) or not past.matches(sighting):
        outside.report_change(f"the file {path}")
    return present


def _path_worth_recording(frame: FrameType, file: Any) -> str | None:
    if not isinstance(file, str | bytes | os.PathLike):
        return None
    path = os.fsdecode(file)
    is_ours = path.endswith((".py", ".pyc")) or sites.author_of(path) is not Author.USER
    is_the_machines = path.startswith(_SYSTEM_FOLDERS) and not path.startswith(("/dev/shm/", "/usr/src/"))
    return None if is_ours or is_the_machines or sites.is_importing(frame) else path


def _sight(descriptor: int, *, is_read: bool, may_copy: bool = True) -> _Sighting | None:
    status = os.fstat(descriptor)
    size_bytes = status.st_size
    if not stat.S_ISREG(status.st_mode):
        return None
    if not is_read:
        return _Sighting(size_bytes)
    unlogged_bytes, _ = Recorder.usage() or (0, False)
    if may_copy and size_bytes <= min(outside.MAX_RECORDED_BYTES, _MAX_UNLOGGED_BYTES - unlogged_bytes):
        return _Sighting(size_bytes, os.pread(descriptor, size_bytes, 0))
    offsets = [*range(0, size_bytes, max(size_bytes // _SAMPLES, _SAMPLE_BYTES)), max(size_bytes - _SAMPLE_BYTES, 0)]
    samples = hashlib.sha1(b"".join(os.pread(descriptor, _SAMPLE_BYTES, offset) for offset in offsets)).digest()
    return _Sighting(size_bytes, None, samples, (status.st_dev, status.st_ino), status.st_mtime_ns)


def _content_of(path: str) -> bytes | None:
    with contextlib.suppress(OSError), _real_open(path, "rb") as file:
        return file.read(outside.MAX_RECORDED_BYTES + 1)
    return None


def _copy(reopen: Any, content: bytes) -> Any:
    """By way of the real file if there is one, so that its buffer is as large as before, and fills alike."""
    try:
        file = reopen()
    except OSError:
        return reopen(opener=lambda *_: _in_memory(content))
    with io.FileIO(_in_memory(content)) as copy:
        os.dup2(copy.fileno(), file.fileno(), inheritable=False)
    return file


def _in_memory(content: Any) -> int:
    descriptor = os.memfd_create("replayed")
    os.pwrite(descriptor, content, 0)
    return descriptor


def _skipping_what_is_there(file: Any, offset: int) -> Any:
    """An earlier attempt began to append at `offset`. The replay's bytes are left out while they are the same."""
    buffered = getattr(file, "buffer", file)
    raw = getattr(buffered, "raw", buffered)
    itself, path = weakref.proxy(raw), os.path.abspath(raw.name)

    def write(data: Any) -> Any:
        nonlocal offset
        data = bytes(data)
        with _real_open(path, "rb") as earlier:
            there = os.pread(earlier.fileno(), len(data), offset)
        skipped = len(there) if data.startswith(there) else 0
        offset += skipped
        if skipped == len(data):
            return skipped
        del itself.write
        return skipped + itself.write(data[skipped:])

    raw.write = write
    return file


def _record_all(owner_name: str, names: list[str], wrap: Any, module: Any) -> None:
    owner = functools.reduce(getattr, owner_name.split(".")[1:], module)
    for name in names:
        real = getattr(owner, name)
        stand_in = sites.replace(owner, name, wrap(real, name))
        for able in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks:
            if real in able:
                able.add(stand_in)


def _recording(real: Any, name: str, has_effect: bool) -> Any:
    """Libraries are left to see the real thing: they ask in order to act on this machine."""
    is_lazy = name in ("walk", "iglob", "iterdir", "rglob") or (name == "glob" and real.__module__ != "glob")
    place = _MADE_AT.get(name)

    def call(*args: Any, **keywords: Any) -> Any:
        frame = sys._getframe().f_back
        if place is not None and len(args) > place and Recorder.is_recording() and not sites.is_importing(frame):
            made.note(args[place])
        if not frame or not sites.is_by(frame, Author.USER) or not Recorder.is_recording():
            return real(*args, **keywords)
        site, act = sites.at(frame, name), functools.partial(real, *args, **keywords)
        if is_lazy:
            return _each(site, iter(act()))
        if has_effect:
            with intents.announced(site, name, act) as change:
                return outside.observe(site, change, again=act if name in intents.CLAIMERS else change)
        if name not in _OF_PRESENCE:
            return outside.observe(site, act)
        was_there, machine = outside.observe(site, lambda: (act(), _this_machine()))
        # What was on a lost machine's own disk is gone, and must be made again.
        return was_there and (machine == _this_machine() or act())

    return call


def _resolving(real: Any, name: str) -> Any:
    """A link may have been pointed elsewhere since, even by this step. But another machine's folders are its own."""

    def call(*args: Any, **keywords: Any) -> Any:
        frame = sys._getframe().f_back
        if not args or not frame or not sites.is_by(frame, Author.USER) or not Recorder.is_recording():
            return real(*args, **keywords)
        act = functools.partial(real, *args, **keywords)
        link, target = outside.observe(sites.at(frame, name), lambda: (os.path.abspath(args[0]), act()))
        folder = os.path.dirname(os.path.join(os.path.dirname(link), target))
        is_unmoved = link == os.path.abspath(args[0])
        return target if is_unmoved and os.path.isdir(folder) else act()

    return call


def _each(site: int, items: Any) -> Any:
    """A replay that gets further than the record goes on with what it has not been given yet."""
    given: set[object] = set()

    def key(item: Any) -> object:
        return item[0] if isinstance(item, tuple) else item

    def following() -> Any:
        return next((item for item in items if key(item) not in given), None)

    while (item := outside.observe(site, following)) is not None:
        given.add(key(item))
        yield item


def forget_machine() -> None:
    """For a process that has been restored from an image."""
    _this_machine.cache_clear()
    crash_notes.check_again()


@functools.cache
def _this_machine() -> bytes:
    return (_content_of("/proc/sys/kernel/random/boot_id") or b"")[:8]
