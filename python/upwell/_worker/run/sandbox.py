"""Keeps `upwell replay` from changing the user's files, which may be those of a run that is still going.

The process gets mounts of its own, in which each folder is covered by a layer in memory. That holds for native code and
for its children too. Where the system forbids that, Python's own ways of changing a file are refused.
"""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import os
import re
import sys
from collections.abc import Iterator
from typing import Any, NoReturn

from upwell._core import procfs
from upwell._worker.checkpoint.image import restoring
from upwell._worker.replay import disks

_NEW_MOUNTS, _NEW_USERS = 0x20000, 0x10000000
_READ_ONLY, _REMOUNT, _BIND, _RECURSIVE, _PRIVATE, _RELATIVE_TIMES = 0x1, 0x20, 0x1000, 0x4000, 0x40000, 0x200000
_KEPT_FLAGS = os.ST_NOSUID | os.ST_NODEV | os.ST_NOEXEC | os.ST_NOATIME | os.ST_NODIRATIME
_DETACH = 2
_LAYERS = "/sys"
"""Where the layers are while they are being laid. It is never covered itself."""
_KERNELS = "/proc/", "/sys/", "/dev/"
_SHARED_MEMORY = "/dev/shm"
_CHANGES = {
    *(f"os.{name}" for name in ("chmod", "chown", "link", "mkdir", "remove", "rename", "rmdir", "symlink", "utime")),
    *("os.truncate", "os.system", "os.exec", "os.posix_spawn", "subprocess.Popen", "shutil.rmtree"),
}
_ADVICE = "Pass --real-files to allow that."

_libc = ctypes.CDLL(None, use_errno=True)


def enter() -> None:
    """Call it before any thread is started."""
    try:
        _cover_everything()
    except OSError as error:
        print(
            f"upwell: this system gives the replay no private view of its files ({error.strerror}). So Python code may "
            "change no file and run no command that the failed run did not. Native code cannot be stopped.",
            file=sys.stderr,
        )
        _guard()
    else:
        print("upwell: what it does to files is thrown away when it ends.", file=sys.stderr)


def _cover_everything() -> None:
    folder, user, group = os.getcwd(), os.geteuid(), os.getegid()
    is_privileged = _libc.unshare(_NEW_MOUNTS) == 0
    if not is_privileged:
        _check(_libc.unshare(_NEW_USERS | _NEW_MOUNTS))
        for name, text in ("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1"):
            with open(f"/proc/self/{name}", "w") as file:
                file.write(text)
    _mount("", "/", "", _RECURSIVE | _PRIVATE)
    points = {mount.point for mount in procfs.mounts()}
    for point in filter(_holds_files, points):
        try:
            flags = os.statvfs(point).f_flag
        except OSError:  # Nor can anything else get there.
            continue
        flags = flags & _KEPT_FLAGS | (_RELATIVE_TIMES if flags & os.ST_RELATIME else 0)
        if os.path.ismount(point) or not os.path.isdir(point) or point == "/":
            _mount("", point, "", _REMOUNT | _BIND | _READ_ONLY | flags)
        else:  # It is bound from the same disk, or hidden by a later mount.
            with contextlib.suppress(OSError):
                _mount("", point, "", _REMOUNT | _BIND | _READ_ONLY | flags)
    _mount("layers", _LAYERS, "tmpfs", 0)
    for number, tree in enumerate(itertools.chain(_trees("/", points), _trees(_SHARED_MEMORY, points))):
        with contextlib.suppress(OSError):  # It then stays read-only.
            _cover(tree, f"{_LAYERS}/{number}", "" if is_privileged else ",userxattr")
    _check(_libc.umount2(os.fsencode(_LAYERS), _DETACH))
    os.chdir(folder)


def _holds_files(path: str) -> bool:
    return not f"{path}/".startswith(_KERNELS) or f"{path}/".startswith(f"{_SHARED_MEMORY}/")


def _trees(folder: str, points: set[str]) -> Iterator[str]:
    """The largest that have no mount within them, since a layer would hide that."""
    if not any(point != folder and point.startswith(folder.rstrip("/") + "/") for point in points):
        yield folder
        return
    with contextlib.suppress(OSError), os.scandir(folder) as entries:
        for path in [entry.path for entry in entries if entry.is_dir(follow_symlinks=False)]:
            if not f"{path}/".startswith(_KERNELS) or folder != "/":
                yield from _trees(path, points)


def _cover(tree: str, layer: str, options: str) -> None:
    os.makedirs(f"{layer}/work")
    os.mkdir(f"{layer}/upper")
    os.chmod(f"{layer}/upper", os.stat(tree).st_mode & 0o7777)
    lower = re.sub(r"([\\,:])", r"\\\1", tree)
    _mount("overlay", tree, "overlay", 0, f"lowerdir={lower},upperdir={layer}/upper,workdir={layer}/work{options}")


def _mount(source: str, target: str, kind: str, flags: int, options: str = "") -> None:
    source_, target_, kind_, options_ = map(os.fsencode, (source, target, kind, options))
    _check(_libc.mount(source_, target_, kind_, ctypes.c_ulong(flags), options_))


def _check(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _guard() -> None:
    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open":
            is_change = not isinstance(arguments[0], int) and arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC)
            is_change = is_change and _holds_files(os.path.abspath(os.fsdecode(arguments[0])))
        elif event == "sqlite3.connect":
            is_change = not re.search("^$|:memory:|mode=(ro|memory)", os.fsdecode(arguments[0]))
        else:
            is_change = event in _CHANGES and not (event == "os.truncate" and isinstance(arguments[0], int))
        if is_change:
            raise PermissionError(f"upwell replay does not let {event} have {arguments[0]!r}. {_ADVICE}")

    def refuse_image(*_: object) -> NoReturn:
        sys.exit(f"upwell: this replay begins from a snapshot, which would open the real files. {_ADVICE}")

    disks.is_guarded, sys.dont_write_bytecode = True, True
    vars(restoring)["restore"] = refuse_image
    sys.addaudithook(audit)
