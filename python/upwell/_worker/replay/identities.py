"""Which file a descriptor was open on. A recovery opens that one again, and not whatever has its name by then."""

from __future__ import annotations

import collections
import contextlib
import ctypes
import os
import zlib
from collections.abc import Callable
from os import fstat, stat
from pathlib import PurePath
from typing import NamedTuple

from upwell._core.recording import exempted, unrecorded
from upwell._native import birth_ns
from upwell._worker.replay import disks

_MAX_SEARCHED_NAMES = 100_000
_MAX_HANDLE_BYTES, _AT_EMPTY_PATH = 128, 0x1000
_name_to_handle_at = ctypes.CDLL(None).name_to_handle_at


class FileIdentity(NamedTuple):
    inode: int
    born_ns: int
    """A later file may be given the same inode. It is 0 if the file system does not say."""
    disk: disks.Disk
    folders: tuple[int, ...] = ()
    """On a shared disk, the inodes of the two above it. Some servers number their files anew for each client."""

    @staticmethod
    def of(descriptor: int, path: str) -> FileIdentity:
        """The `path` leads through no link."""
        status = fstat(descriptor)
        disk = disks.disk_in(os.path.dirname(path), status.st_dev)
        return FileIdentity(status.st_ino, birth_ns(descriptor) or 0, disk, () if disk else _folders_of(path))

    def is_at(self, path: str) -> bool:
        return disks.is_at((self.inode, self.born_ns), path)

    def is_of(self, descriptor: int) -> bool:
        born_ns = birth_ns(descriptor)
        return fstat(descriptor).st_ino == self.inode and (born_ns == self.born_ns or not (born_ns and self.born_ns))

    def holds_near(self, path: str) -> bool:
        """Whether the disk there is its own, and would show it by this identity."""
        if disks.is_another(path, self.disk):
            return False
        return bool(self.disk or self.born_ns or set(self.folders) & set(_folders_of(path)))

    def find_near(self, path: str, resembles: Callable[[str], bool], *, is_thorough: bool = True) -> str | None:
        """Where it has been moved to. With no birth to go by, it must be a file that `resembles` it."""

        def is_it(found: str) -> bool:
            return self.is_at(found) and bool((self.born_ns and disks.birth_of(found)) or resembles(found))

        with unrecorded():
            folder = next(str(it) for it in PurePath(path).parents if os.path.isdir(it))
            device, folders, left = stat(folder).st_dev, collections.deque([folder]), _MAX_SEARCHED_NAMES
            above = [str(it) for it in list(PurePath(folder).parents)[1::-1]] if is_thorough else []
            seen = set()
            while (folders or above) and left > 0:
                seen.add(folder := folders.popleft() if folders else above.pop())
                with contextlib.suppress(OSError), os.scandir(folder) as entries:
                    for entry in entries if stat(folder).st_dev == device else ():
                        left -= 1
                        if entry.inode() == self.inode and ".upwell-" not in entry.path and is_it(entry.path):
                            return entry.path
                        if is_thorough and entry.is_dir(follow_symlinks=False) and entry.path not in seen:
                            folders.append(entry.path)
        return None


@exempted
def generation_of(descriptor: int) -> int:
    """Tells a file from a later one with its inode, or is 0. It is its birth, or else is made of the handle by which
    NFS would know it. FUSE may give one file several of those, so only a match says anything."""
    if born_ns := birth_ns(descriptor):
        return born_ns
    handle, mount = (ctypes.c_uint * (2 + _MAX_HANDLE_BYTES // 4))(_MAX_HANDLE_BYTES), ctypes.c_int()
    has_failed = _name_to_handle_at(descriptor, b"", handle, ctypes.byref(mount), _AT_EMPTY_PATH)
    return 0 if has_failed else ~zlib.crc32(handle)


def _folders_of(path: str) -> tuple[int, ...]:
    """The root of any FUSE mount has the number 1."""
    found = []
    for folder in list(PurePath(path).parents)[:2]:
        with contextlib.suppress(OSError):
            if (inode := stat(folder).st_ino) > 1 and not disks.disk_of(os.path.join(folder, "*")):
                found.append(inode)
    return tuple(found)
