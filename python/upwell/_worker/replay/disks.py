"""Tells whether a change that is in the log is still in effect, so that a replay may leave it out.

It is not if it was made on a disk that this machine does not have. Nor is it in a *scratch* file or folder, which the
step made and has itself removed or moved since. A replay makes those again, since native code may use them in between.
"""

from __future__ import annotations

import contextlib
import errno
import functools
import os
import shutil
import sys
import time
import zlib
from collections.abc import Iterable
from os import close, fstat, fsync, listdir, lstat, stat, statvfs
from os import open as open_for_real
from pathlib import PurePath
from stat import S_ISDIR, S_ISLNK, S_ISREG

from upwell._core import procfs
from upwell._core.process import process
from upwell._core.recording import exempted, recall, record, site_of, unrecorded
from upwell._native import Recorder, birth_ns
from upwell._worker.replay import native_reads

Disk = tuple[int, ...]
"""Empty if it is shared. Otherwise its file system's ID, and then where it was seen, or else its label twice.
A bind mount has a fourth number, for the folder that it shows. An overlay has a fifth, for its upper layer's birth."""

Identity = tuple[int, int | None]
"""A file's inode, and its birth if that is known."""

REPLAY_VARIABLE = "UPWELL_REPLAY"
"""Set by `upwell replay`: how to debug, and the ID of the step."""

_MOVABLE = "ext2", "ext3", "ext4", "btrfs", "zfs", "f2fs"
"""Such a volume keeps its ID on another machine. But so does a clone of it."""
_LOCAL = *_MOVABLE, "xfs", "tmpfs", "ramfs", "overlay", "rootfs", "vfat", "exfat", "bcachefs"
_TEMPORARY = "/tmp", "/var/tmp", "/dev/shm"
_MAX_CREATIONS = 4096
_PUT_BACK = "user.upwell.put_back"
_REFUSED = (False,)
"""The entry that takes back a removal's."""
_LABEL = "user.upwell.disk"
_MAX_FORMER_LABELS = 64
_CLOCK_OF_FILES = 5
"""CLOCK_REALTIME_COARSE."""
_FAILURES_TO_WRITE = errno.EIO, errno.ENOSPC, errno.EDQUOT
"""Any other error of a sync says that the file has gone, or is of a kind that has none."""

is_guarded = False
"""This is `upwell replay`, which has no private view of the disks and must leave them alone."""

_creations: dict[str, tuple[int, bool, bytes | None]] = {}
"""By path, the site at which its removal is to be noted, whether it is temporary, and the step that made it."""
_remade: dict[str, str] = {}
"""Each with its flag."""
_props: dict[str, set[str]] = {}
"""By scratch, the folders that have been put back only to hold it."""
_put_back: set[str] = set()
_former_labels: dict[int, list[int]] = {}
"""Of each volume, by its present one."""


@exempted
def disk_of(path: str) -> Disk:
    folder = path.rstrip(os.sep) or os.sep
    while folder != os.path.dirname(folder):
        folder = os.path.dirname(folder)
        with contextlib.suppress(OSError, ValueError):
            return _disk_at(folder)
    return ()


@functools.lru_cache(256)
def disk_in(folder: str, device: int) -> Disk:
    """For a file on this device, in a folder whose path leads through no link."""
    return disk_of(os.path.join(folder, "*"))


def _disk_at(folder: str) -> Disk:
    disk = _disk(stat(folder).st_dev, statvfs(folder).f_fsid)
    if disk and (any((sources := _sources()).values()) or len(disk) == 1):
        place = PurePath(place_of(os.path.join(folder, "*")))
        point = next((str(it) for it in place.parents if str(it) in sources), os.sep)
        disk += _label_at(point, *disk) if len(disk) == 1 else ()
        if source := sources.get(point):
            return *disk[:3], source, *disk[4:]
    return disk


@functools.lru_cache(256)
def _label_at(point: str, number: int) -> tuple[int, int]:
    """Tells a volume from its clones. One that cannot be given a label is known by where it was seen."""
    with unrecorded(), native_reads.unseen():
        with contextlib.suppress(OSError, ValueError):
            if statvfs(point).f_fsid == number:  # It may have been mounted since the table was read.
                *former, label = _renew_labels(point)
                _former_labels[label] = former
                return label, label
        return _whereabouts()


def _renew_labels(point: str) -> list[int]:
    """A volume is given another label on each machine and at each boot, so its clones part as they are mounted.

    Workers that do this together write the same.
    """
    mounting = f"{site_of(_whereabouts()[0], stat(point).st_dev):x}"
    with contextlib.suppress(FileExistsError):
        os.setxattr(point, _LABEL, f"{mounting} {os.urandom(7).hex()}".encode(), os.XATTR_CREATE)
        flush(point)
    last_mounting, *labels = os.getxattr(point, _LABEL).decode().split()
    if last_mounting != mounting:
        labels = [*labels[-_MAX_FORMER_LABELS:], f"{site_of(labels[-1:], mounting) >> 8:x}"]
        os.setxattr(point, _LABEL, " ".join([mounting, *labels]).encode())
        flush(point)
    return [int(it, 16) for it in labels]


def _whereabouts() -> tuple[int, int]:
    with contextlib.suppress(OSError):
        return zlib.crc32(procfs.boot_id().encode()), zlib.crc32(os.uname().nodename.encode())
    return 0, 0


@functools.cache
def _sources() -> dict[str, int]:
    """By mount point, what tells a bind mount from those of other folders at the same path. It is 0 for any other."""
    found = {}
    for _, root, point, kind in _mount_table():
        shown, at = list(PurePath(root).parts), list(PurePath(point).parts)
        is_bound = kind in _LOCAL and root != os.sep and is_folder(point)
        while shown and at and shown[-1] == at[-1]:
            del shown[-1], at[-1]
        found[point] = zlib.crc32(repr((shown, at)).encode()) if is_bound else 0
    return found


def _mount_table() -> list[procfs.Mount]:
    with unrecorded(), native_reads.unseen():
        return procfs.mounts()


@functools.lru_cache(256)
def _disk(device: int, number: int) -> Disk:
    with unrecorded(), native_reads.unseen():
        mounts = {mount.device: mount.kind for mount in procfs.mounts()}
        with contextlib.suppress(OSError):
            kind = mounts.get(f"{os.major(device)}:{os.minor(device)}", "btrfs")  # Its subvolumes are not listed.
            if kind not in _LOCAL:
                return ()
            # Machines that were made from one image have the same root, by its ID.
            if kind in _MOVABLE and device != stat(os.sep).st_dev:
                return (number,)
            seen = number or device, *_whereabouts()
            # A container that replaces another may have its name, and show the ID of the disk beneath.
            points = (it for *_, it, other in _mount_table() if other == kind == "overlay" and _device_of(it) == device)
            return (*seen, 0, born_ns) if (born_ns := birth_of(next(points, ""))) else seen
    return (number,)


def _device_of(path: str) -> int | None:
    with contextlib.suppress(OSError):
        return stat(path).st_dev
    return None


def mounts() -> dict[str, Disk]:
    """By mount point. One that is not local is not asked about, since its server may not answer."""
    found: dict[str, Disk] = {}
    for *_, point, kind in _mount_table():
        found[point] = ()
        if kind in _LOCAL:
            with unrecorded(), contextlib.suppress(OSError):
                found[point] = _disk_at(point)
    return found


def disk_among(mounted: dict[str, Disk], path: str) -> Disk:
    return next((mounted[str(folder)] for folder in PurePath(path).parents if str(folder) in mounted), ())


def temporary_folders() -> list[str]:
    return _real_paths(os.environ.get("TMPDIR") or _TEMPORARY[0], *_TEMPORARY)


@functools.lru_cache(8)
def _real_paths(*paths: str) -> list[str]:
    with unrecorded():
        return sorted(set(map(os.path.realpath, paths)))


def working_copies() -> list[str]:
    """The folders into which this worker has unpacked a job's files. They lie in a temporary one."""
    unpacker = sys.modules.get("upwell._worker.startup.packages")  # Its imports are slow, and few programs need them.
    return [real_path(str(it)) for it in unpacker.folders()] if unpacker else []


def working_copy_with(place: str) -> str | None:
    return next((it for it in working_copies() if place.startswith(it + os.sep)), None)


def is_unpacked_since(place: str, born_ns: int) -> bool:
    """Whether it was in a working copy that has been cleaned away since it was made."""
    copy = working_copy_with(place)
    return copy is not None and (birth_of(copy) or 0) > born_ns


def is_emptied(folder: str, since_ns: int) -> bool:
    """Whether a temporary folder has nothing left from before then. If it has, a file that has gone was taken."""
    with unrecorded(), contextlib.suppress(FileNotFoundError), os.scandir(folder) as entries:
        others = (entry.path for entry in entries if not entry.name.lstrip(".").startswith("upwell"))
        return not any((birth_of(path) or since_ns) < since_ns for path in others)
    return True


def birth_of(path: str) -> int | None:
    """In nanoseconds, if it is there and its file system says."""
    with contextlib.suppress(OSError):
        descriptor = open_for_real(path, os.O_PATH | os.O_NOFOLLOW)  # To close any other kind would give up locks.
        try:
            return birth_ns(descriptor)
        finally:
            close(descriptor)
    return None


def identity_of(path: str) -> Identity | None:
    with contextlib.suppress(OSError, ValueError):
        return lstat(path).st_ino, birth_of(path)
    return None


def is_at(identity: Identity, path: str) -> bool:
    """A server need not say when a file was made, even if its own disk does."""
    found = identity_of(path)
    return bool(found and found[0] == identity[0] and (found[1] == identity[1] or not (found[1] and identity[1])))


@exempted
def date_ns() -> int:
    """That which a file would be given now."""
    with unrecorded():
        return time.clock_gettime_ns(_CLOCK_OF_FILES)


def place_of(path: str) -> str:
    """By the folder that it really lies in."""
    folder, name = os.path.split(os.path.normpath(path))
    with unrecorded():
        return os.path.join(os.path.realpath(folder), name)


def real_path(path: str) -> str:
    """Through its own link too, if it is one."""
    with unrecorded():
        return os.path.realpath(path)


def is_lost(path: str, disk: Disk) -> bool:
    """Whether a logged change to this path, which was then on that disk, must be made again."""
    return is_remade(path) or is_another(path, disk)


def is_another(path: str, disk: Disk) -> bool:
    """Whether this path, which was on that disk, is now on another."""
    present = disk_of(path)
    # Formats 35 and 36 have no labels.
    is_elsewhere = any(disk[1:3]) and len(present) > 1 and disk[1] != present[1] and disk[2] != present[2]
    is_elsewhere = is_elsewhere and disk[1] not in _former_labels.get(present[1], ())
    is_elsewhere |= any(then != now for then, now in zip(disk[3:], present[3:], strict=False))
    # `upwell replay` shows what the failed run saw, whatever disks it has.
    return not is_debugging() and (disk[:1] != present[:1] or is_elsewhere)


def is_debugging() -> bool:
    """This is `upwell replay`, and the work item itself may be alive."""
    return REPLAY_VARIABLE in os.environ


def remade() -> dict[str, str]:
    return _remade


def is_remade(path: str) -> bool:
    """By where it really lies. What is behind a link in scratch is no scratch."""
    return bool(_remade) and _is_within(place_of(path), _remade.copy())


def _is_within(path: str, others: Iterable[str]) -> bool:
    return any(f"{os.path.normpath(path)}{os.sep}".startswith(each + os.sep) for each in others)


@exempted
def note_creation(path: str, token: int, disk: Disk, *, is_logged: bool, is_temporary: bool = False) -> None:
    path, site = place_of(path), site_of("removal", token)
    step = input_stream.step if (input_stream := Recorder.input_stream()) else None
    _creations[path] = site, is_temporary or _creations.pop(path, (0, False))[1], step
    if len(_creations) > _MAX_CREATIONS:
        _creations.pop(next(iter(_creations.copy())), None)
    is_scratch = False
    while is_logged and (past := recall(site)):
        is_scratch = past != _REFUSED
    if is_scratch and not is_remade(path):
        _begin_to_remake(path, disk)


def creations_of(step: bytes) -> dict[str, bool]:
    """What it has made and not removed, each with whether it is temporary."""
    return {path: is_temporary for path, (_, is_temporary, maker) in _creations.copy().items() if maker == step}


def _begin_to_remake(path: str, disk: Disk) -> None:
    """Unless the name is another file's by now. An empty *flag* beside it tells the next replay that it is not."""
    work_item = process.actor.id if process.actor else (input_stream := Recorder.input_stream()) and input_stream.step
    flag = os.path.join(os.path.dirname(path), f".upwell-{site_of(work_item, path):x}")
    with unrecorded(), contextlib.suppress(OSError):
        if exists(flag) and not is_guarded:
            shutil.rmtree(path) if is_folder(path) else os.remove(path)
    if not exists(path):
        _remade[path] = flag
        with contextlib.suppress(OSError):
            if not is_guarded:
                if not is_another(path, disk):  # They have been removed since. On another disk they were never there.
                    _prop_up(path)
                close(open_for_real(flag, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600))


def _prop_up(path: str) -> None:
    if folders := [it for it in absent(os.path.dirname(path)) if it not in _put_back]:
        with unrecorded():
            os.makedirs(folders[-1], exist_ok=True)
        note_put_back(folders)
        _props[path] = set(folders)


@exempted
def note_removal(path: str, *, is_move: bool) -> None:
    """Before it is tried. Others may write to the name of a file that is moved, unless that is a temporary one."""
    site, is_temporary, _ = _creations.get(place_of(path), (0, False, None))
    if site and (is_temporary or not is_move or is_folder(path)):
        record(site, None)


@exempted
def note_refusal(path: str) -> None:
    """Of a removal or a move, ahead of its outcome. So what it was for is no scratch after all."""
    if site := _creations.get(place_of(path), (0,))[0]:
        record(site, *_REFUSED)


def forget(path: str) -> None:
    """A replay has come to its removal."""
    site = _creations.pop(place := place_of(path), (0,))[0]
    while site and recall(site):  # Until these have been read, the log does not count as replayed.
        pass
    for each in [each for each in _remade.copy() if _is_within(each, [place])]:
        with unrecorded(), contextlib.suppress(OSError, KeyError):
            os.remove(_remade.pop(each))
            take_away_empty(_props.pop(each))


@exempted
def exists(path: str) -> bool:
    try:
        lstat(path)
    except (OSError, ValueError):
        return False
    return True


def missing_folders(path: str) -> tuple[str, ...]:
    """Those above it."""
    folder = os.path.dirname(os.path.normpath(path))
    return () if not folder or exists(folder) else (*missing_folders(folder), folder)


def is_link(path: str) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return S_ISLNK(lstat(path).st_mode)
    return False


def is_folder(path: str) -> bool:
    try:
        return S_ISDIR(lstat(path).st_mode)
    except (OSError, ValueError):
        return False


@exempted
def sync(file: str | int) -> None:
    """The log must not say that a change was made while a power cut could still undo it."""
    if Recorder.is_durable():
        flush(file)


def flush(file: str | int) -> None:
    """Closing any descriptor of a file drops the process's locks on it, SQLite's too. So one that is open is used."""
    try:
        fsync(file) if isinstance(file, int) else _flush_path(file)
    except (OSError, ValueError) as error:
        if getattr(error, "errno", None) in _FAILURES_TO_WRITE:
            raise


def _flush_path(path: str) -> None:
    if (descriptor := descriptor_of(status := stat(path))) is not None:
        fsync(descriptor)
    elif S_ISDIR(status.st_mode) or S_ISREG(status.st_mode):
        descriptor = open_for_real(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            fsync(descriptor)
        finally:
            close(descriptor)


def descriptor_of(status: os.stat_result) -> int | None:
    for descriptor in () if S_ISDIR(status.st_mode) else map(int, listdir("/dev/fd")):
        with contextlib.suppress(OSError):
            if os.path.samestat(fstat(descriptor), status):
                return descriptor
    return None


def note_restore(put_back: list[str]) -> None:
    """For a process that has been restored from an image, which had to make these files and folders."""
    _disk.cache_clear()
    disk_in.cache_clear()
    _label_at.cache_clear()
    _sources.cache_clear()
    _put_back.clear()
    note_put_back(put_back)


@exempted
def absent(path: str) -> list[str]:
    """What must be made for it to exist, or was by an earlier restore."""
    with contextlib.suppress(OSError):
        if not exists(path) or _PUT_BACK in os.listxattr(path):
            return [*absent(folder), path] if (folder := os.path.dirname(path)) != path else []
    return []


def note_put_back(paths: list[str]) -> None:
    _put_back.update(paths)
    for path in paths:
        with contextlib.suppress(OSError):
            os.setxattr(path, _PUT_BACK, b"")


def is_put_back(path: str) -> bool:
    return bool(_put_back) and place_of(path) in _put_back


def take_away(path: str) -> None:
    """A replay has come to its logged removal. What the restore put back there had gone by it."""
    if not _put_back:
        return
    with unrecorded():
        within = [each for each in _put_back.copy() if _is_within(each, [place_of(path)])]
        _put_back.difference_update(within)
        for each in sorted(within, reverse=True):
            with contextlib.suppress(OSError):
                os.rmdir(each) if is_folder(each) else os.remove(each)


def take_away_empty(folders: set[str]) -> None:
    """Of those that were put back."""
    for folder in sorted(folders & _put_back, reverse=True):
        with contextlib.suppress(OSError):
            os.rmdir(folder)
            _put_back.discard(folder)
