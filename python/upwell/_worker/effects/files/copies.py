"""What a copy or a command has made on a local disk is an input. Done again, it might make something else."""

from __future__ import annotations

import contextlib
import errno
import functools
import os
import pickle
import shutil
import stat
import zlib
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from upwell._core.recording import site_of, unrecorded
from upwell._native import Recorder
from upwell._worker.replay import disks, lost_folders, outside, owned, rebuilding

_MAX_KEPT_BYTES = 64 << 20
"""By one step. One that stages a data set would otherwise fill the nodes' disks with it."""

_kept: tuple[bytes | None, int] = None, 0
"""The latest step, and how much it has kept."""


class _Part(NamedTuple):
    name: str
    """What follows the path of the whole."""
    mode: int
    modified_ns: int
    content: bytes
    """Or where it leads, if it is a symbolic link."""


class Copied(NamedTuple):
    parts: bytes | outside.Summary
    """Pickled, or a summary with nothing kept if they were too large."""
    source: int
    """A digest of the names, sizes and dates there."""


def _room_bytes() -> int:
    global _kept
    if (step := (input_stream := Recorder.input_stream()) and input_stream.step) != _kept[0]:
        _kept = step, 0
    return min(Recorder.room_bytes(), _MAX_KEPT_BYTES - _kept[1])


def _store(whole: bytes) -> bytes | outside.Summary:
    global _kept
    _kept = _kept[0], _kept[1] + len(whole)
    return outside.keep(whole, is_file=True)


def _names_within(path: str) -> Iterator[str]:
    """A folder comes before what is in it."""
    yield ""
    for folder, folders, files in os.walk(path):
        yield from (os.path.join(folder, name)[len(path) :] for name in sorted(folders + files))


def names_from(source: str, target: str) -> Iterator[str]:
    """Of what the `target` has from there. A folder may have held other files before."""
    source = os.path.normpath(source)
    return (name for name in _names_within(os.path.normpath(target)) if not name or os.path.lexists(source + name))


def _digest_of(source: str) -> int:
    stamps = []
    for name in _names_within(source := os.path.normpath(source)):
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.stat(source + name)).st_mode):
                stamps.append((name, status.st_size, status.st_mtime_ns))
    return site_of(sorted(stamps))


def is_all_own(source: str) -> bool:
    """A link may lead anywhere."""
    with unrecorded():
        paths = (os.path.normpath(source) + name for name in _names_within(os.path.normpath(source)))
        return all(owned.has(path) and not os.path.islink(path) for path in paths)


def _status_of(source: str, target: str, name: str) -> os.stat_result:
    """A link that the copy has not made is one that it has written through."""
    original, path = os.path.normpath(source) + name, target + name
    is_copied = os.path.islink(path) and os.path.islink(original) and os.readlink(original) == os.readlink(path)
    return os.stat(path, follow_symlinks=not is_copied)


def keep(source: str, target: str) -> Copied:
    """It is read from the `target`, since the source may have changed already."""
    target, room_bytes = os.path.normpath(target), _room_bytes()
    with unrecorded():
        found, whole = {name: _status_of(source, target, name) for name in names_from(source, target)}, None
        if sum(status.st_size for status in found.values()) <= room_bytes:
            whole = pickle.dumps([_read(target, name, status) for name, status in found.items()])
        digest = _digest_of(source)
    return Copied(_store(whole) if whole else outside.summarise(b""), digest)


def keep_products(paths: list[str], made: Collection[str]) -> bytes | outside.Summary | None:
    """What a command has left at these paths, with all that is in the folders it `made`. None if that is too much."""
    room_bytes, found, whole = _room_bytes(), {}, None
    with unrecorded(), contextlib.suppress(OSError):
        for path in (it for it in paths if os.path.dirname(it) not in made):
            names = _names_within(path) if path in made and disks.is_folder(path) else [""] * disks.exists(path)
            found[path] = {name: os.lstat(path + name) for name in names}
        if sum(status.st_size for it in found.values() for status in it.values()) > room_bytes:
            return None
        parts = {path: [_read(path, *each) for each in it.items()] for path, it in found.items()}
        whole = pickle.dumps({path: it and pickle.dumps(it) for path, it in parts.items()})
    return _store(whole) if whole else None


def checksum_of(path: str) -> int:
    """Of a file's contents, or of all that a folder has."""
    checksum = 0
    with unrecorded():
        for name in sorted(_names_within(path)):
            checksum = zlib.crc32(os.fsencode(name), checksum)
            with contextlib.suppress(OSError):
                if stat.S_ISREG(os.lstat(path + name).st_mode):
                    with open(path + name, "rb") as file:
                        while piece := file.read(1 << 20):
                            checksum = zlib.crc32(piece, checksum)
    return checksum


def put_back_products(whole: bytes, lost: Collection[str]) -> None:
    def put(path: str, parts: bytes) -> None:
        if not parts:
            return remove(owned.find(path)) if owned.has(owned.find(path)) else None
        if disks.is_folder(path) and len(pickle.loads(parts)) == 1:  # It may have the files of others.
            return None
        lost_folders.make(os.path.dirname(path))
        put_back(parts, place := owned.make_room(path), keeps_dates=True)
        return owned.note_all(place)

    for path, parts in pickle.loads(whole).items():
        if path in lost:
            rebuilding.persist(path, functools.partial(put, path, parts))


def copy_attributes(src: Any, dst: Any, *, follow_symlinks: bool = True) -> None:
    """For `shutil`. Ours say which file it is and whose, so they must neither pass to a copy nor replace its own."""
    with _tolerating(errno.ENOTSUP, errno.ENODATA, errno.EINVAL):
        for name in os.listxattr(src, follow_symlinks=follow_symlinks):
            with _tolerating(errno.ENOTSUP, errno.ENODATA, errno.EINVAL, errno.EPERM, errno.EACCES):
                if not name.startswith("user.upwell."):
                    value = os.getxattr(src, name, follow_symlinks=follow_symlinks)
                    os.setxattr(dst, name, value, follow_symlinks=follow_symlinks)


@contextlib.contextmanager
def _tolerating(*numbers: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in numbers:
            raise


def remove(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(path) if disks.is_folder(path) else os.remove(path)


def _read(target: str, name: str, status: os.stat_result) -> _Part:
    content = os.readlink(os.fsencode(target + name)) if stat.S_ISLNK(status.st_mode) else b""
    if stat.S_ISREG(status.st_mode):
        with open(target + name, "rb") as file:
            content = file.read()
    return _Part(name, status.st_mode, status.st_mtime_ns, content)


def is_from(copied: Copied, source: str) -> bool:
    with unrecorded():
        return copied.source == _digest_of(source)


def put_back(whole: bytes, target: str, *, keeps_dates: bool) -> None:
    parts: list[_Part] = pickle.loads(whole)
    target = os.path.normpath(target)
    for name, mode, _, content in parts:
        _make_way(path := target + name, is_for_link=stat.S_ISLNK(mode))
        if stat.S_ISDIR(mode):
            os.makedirs(path, exist_ok=True)
        elif stat.S_ISLNK(mode):
            os.symlink(content, os.fsencode(path))
        else:
            with open(path, "wb") as file:
                file.write(content)
    for name, mode, modified_ns, _ in reversed(parts):
        if keeps_dates:
            os.utime(target + name, ns=(modified_ns, modified_ns), follow_symlinks=False)
        if not stat.S_ISLNK(mode):
            os.chmod(target + name, stat.S_IMODE(mode))


def prepare_repeat(source: str, target: str, *, copies_links: bool) -> None:
    """A lost attempt has made any part of the copy. Its links, and what it has made read-only, would be in the way."""
    source, target = os.path.normpath(source), os.path.normpath(target)
    for name in _names_within(source):
        is_for_link = copies_links and os.path.islink(source + name)
        if is_for_link or (os.path.exists(source + name) and not os.stat(source + name).st_mode & stat.S_IWUSR):
            _make_way(target + name, is_for_link=is_for_link)


def _make_way(path: str, *, is_for_link: bool) -> None:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        if stat.S_ISLNK(mode := os.lstat(path).st_mode) and is_for_link:
            os.remove(path)
        elif not mode & stat.S_IWUSR:
            os.chmod(path, stat.S_IMODE(mode) | stat.S_IWUSR)


def finish_move(source: str, target: str) -> None:
    """One that a log of format 35 or 36 has as a single change, which was begun."""
    if not disks.exists(source):
        os.lstat(target)
    elif disks.is_folder(source) and disks.is_folder(target):
        prepare_repeat(source, target, copies_links=True)
        shutil.copytree(source, target, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(source)
    else:
        shutil.move(source, target)
