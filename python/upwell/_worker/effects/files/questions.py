"""Questions about files and folders. A replay is given the answers that were given before."""

from __future__ import annotations

import functools
import glob
import os
import re
import shutil
import stat
import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from upwell._core.recording import site_of, unrecorded
from upwell._native import Nondeterminism
from upwell._worker.effects.files import folders, former_inodes, rewrites
from upwell._worker.effects.identity import locations
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.sites import Author
from upwell._worker.replay import disks, lost_folders, outside, owned, twins

_QUESTIONS = {
    "os": "listdir stat lstat access readlink scandir",
    "os:path": "exists lexists isfile isdir islink getsize getmtime realpath",
    "glob": "glob iglob",
    "pathlib:Path": "exists is_file is_dir is_symlink stat lstat iterdir glob rglob resolve readlink",
}
_OF_PRESENCE = "exists", "lexists", "isfile", "isdir", "islink", "is_file", "is_dir", "is_symlink"
_OF_A_FILE = "stat", "lstat", "getsize", "getmtime", "readlink"
_LISTINGS = "listdir", "scandir", "iterdir", "glob", "iglob", "rglob"
_KERNEL_FOLDERS = "/proc/", "/dev/"
_SYSTEM_FOLDERS = "/etc/", "/usr/", "/lib/", "/lib64/", "/bin/", "/sbin/"


def install() -> None:
    replace_all(_QUESTIONS, _asking)


def replace_all(table: dict[str, str], wrap: Callable[[Any, str], Any]) -> None:
    """A key of the table is a module, or `module:attribute`. Another version of a library may lack a name."""

    def replace(owner_name: str, names: str, module: Any) -> None:
        owner = functools.reduce(lambda it, name: getattr(it, name, None), owner_name.split(":")[1:], module)
        for name in filter(functools.partial(hasattr, owner), names.split()):
            real = getattr(owner, name)
            shim = sites.replace(owner, name, wrap(real, name))
            if name == "rmtree":
                shim.avoids_symlink_attacks = real.avoids_symlink_attacks

    for owner_name, names in table.items():
        when_imported(owner_name.partition(":")[0], functools.partial(replace, owner_name, names))


def is_logged(path: str, author: Author, is_change: bool = False) -> bool:
    """Processes and devices are not, nor what a package reads of its own installation."""
    if path.startswith("/sys/"):
        return not is_change
    if (path.startswith(_KERNEL_FOLDERS) and not path.startswith("/dev/shm/")) or "/__pycache__" in path:
        return False
    if is_change or author is Author.USER:
        return True
    is_system = path.startswith(_SYSTEM_FOLDERS) and not path.startswith("/usr/src/")
    return not is_system and sites.author_of(path) is Author.USER


def site_for(frame: FrameType, name: str, path: str, args: tuple[Any, ...], keywords: dict[str, Any]) -> int:
    named = [(key, folders.name_of(value) if key.endswith("dir_fd") else value) for key, value in keywords.items()]
    return sites.at(frame, name, path, outside.describe((args, sorted(named))))


def _asking(real: Any, name: str) -> Any:
    is_lazy = name in ("iglob", "iterdir", "rglob") or (name == "glob" and real.__module__ != "glob")
    is_status = name in ("stat", "lstat")

    def call(*args: Any, **keywords: Any) -> Any:
        if args and type(args[0]) is str and args[0].startswith("/proc/"):
            args = locations.present_path(args[0]), *args[1:]
        if not (asker := outside.asker()):
            if lost_folders.is_inherited and lost_folders.is_childs_question():
                return _ask_in_child(real, name, args, keywords)
            return real(*args, **keywords)
        subject = args[0] if args else next(iter(keywords.values()), None)
        if (descriptor := subject if type(subject) is int else None) is None:
            path = folders.path_in(keywords.get("dir_fd"), "." if subject is None else subject)
        else:
            path = folders.name_of(descriptor)
        if not path or not is_logged(path, asker[1]):
            if path and path.startswith(_KERNEL_FOLDERS) and asker[1] is Author.USER:
                Nondeterminism.note()
            answer = real(*args, **keywords)
            return former_inodes.correct(answer) if is_status and real.__module__ == "posix" else answer
        site = site_for(asker[0], name, path, args, keywords) if descriptor is None else sites.at(asker[0], name, path)
        if owned.has_displaced() and args and descriptor is None:
            args = owned.follow(subject, path), *args[1:]
        ask = functools.partial(real, *args, **keywords)
        if name in _LISTINGS:
            pattern = _pattern_of(real, name, path, args, keywords)
            path = (os.path.dirname(path) if real.__module__ == "glob" else path) + os.sep
            ask = functools.partial(_list_visible, ask, pattern, subject, args[0] if args else subject)
        elif name in _OF_A_FILE and lost_folders.stocked:
            ask = functools.partial(lost_folders.finding, path, ask)
        if name == "scandir":
            return _Entries(_listing(site, lambda: list(map(_Entry.describe, ask())), path), descriptor)
        if name == "iterdir" and sys.version_info >= (3, 13):  # It raises at once.
            return iter(_listing(site, ask, path))
        if name in _LISTINGS:
            return _each(site, ask, path) if is_lazy else _listing(site, ask, path)
        if is_status:
            return former_inodes.observe(site, ask, path, path)
        if name == "access":
            return outside.observe(site, lambda: _is_there(ask, path), path)
        if name not in _OF_PRESENCE:
            return outside.observe(site, ask, path)
        was_there, disk = outside.observe(site, lambda: (_is_there(ask, path), disks.disk_of(path)), path)
        is_within_move = asker[0].f_globals is vars(shutil)  # Its logged parts follow, so it must take the same branch.
        if was_there and disk and rewrites.note_presence(path):
            return was_there
        if not was_there or is_within_move or disks.is_remade(path) or not owned.may_be_lost(path, disk):
            return was_there
        with unrecorded():  # What was on a lost disk is gone, and must be made again.
            return ask()

    return call


def _pattern_of(real: Any, name: str, path: str, args: tuple[Any, ...], keywords: dict[str, Any]) -> str:
    within = str(args[1] if args[1:] else keywords.get("pattern", "*"))
    return path if real.__module__ == "glob" else os.path.join(path, "**" * (name == "rglob"), within)


@unrecorded()
def _ask_in_child(real: Any, name: str, args: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    subject, ask = args[0] if args else next(iter(keywords.values()), None), functools.partial(real, *args, **keywords)
    if not (path := folders.path_in(keywords.get("dir_fd"), "." if subject is None else subject)):
        return ask()
    if name in _LISTINGS:
        lost_folders.require(_pattern_of(real, name, path, args, keywords))
    if name in _OF_PRESENCE or name == "access":
        return _is_there(ask, path)
    return lost_folders.finding(path, ask) if name in _OF_A_FILE else ask()


def _is_there(ask: Callable[[], bool], path: str) -> bool:
    if not (answer := ask()) and lost_folders.stocked and not disks.exists(path):
        lost_folders.require(glob.escape(path))
    return answer


def _list_visible(ask: Callable[[], Any], pattern: str, given: Any, followed: Any) -> list[Any]:
    """Paths begin as they were `given`, though the folder may be displaced."""
    lost_folders.require(pattern)
    within = re.split(r"[*?[]", os.fsdecode(followed))[0] if ".upwell-" in str(followed) else ""
    entries = [entry for entry in ask() if not owned.is_hidden(entry, within)]
    return entries if given is followed else [owned.unfollow(entry, given) for entry in entries]


def _listing(site: int, ask: Callable[[], list[Any]], folder: str) -> list[Any]:
    entries = outside.observe(site, ask, folder)
    twins.note_listing(folder, (os.path.basename(os.fsdecode(it[0] if type(it) is tuple else it)) for it in entries))
    return entries


def _each(site: int, ask: Callable[[], Any], path: str) -> Iterator[Any]:
    """The items are listed at once, since what the step does with one may change the rest."""
    yield from _listing(site, ask, path)


class _Entry:
    """In place of `os.DirEntry`, which cannot be made."""

    __slots__ = ("_folder", "_inode", "_kinds", "_statuses", "name", "path")

    @staticmethod
    def describe(entry: Any) -> tuple[Any, ...]:
        kinds = [entry.is_symlink(), entry.is_dir(follow_symlinks=False), entry.is_file(follow_symlinks=False)]
        return entry.name, entry.path, entry.inode(), bytes(kinds)

    def __init__(self, name: Any, path: Any, inode: int, kinds: bytes, folder: int | None = None) -> None:
        self._folder = folder
        self.name, self.path, self._inode, self._kinds = name, path, inode, kinds
        self._statuses: dict[bool, os.stat_result] = {}

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        return os.DirEntry

    def __reduce__(self) -> tuple[Any, ...]:
        return _Entry, (self.name, self.path, self._inode, self._kinds)

    def inode(self) -> int:
        return self._inode

    def is_symlink(self) -> bool:
        return bool(self._kinds[0])

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return self._leads_to(stat.S_ISDIR) if follow_symlinks and self.is_symlink() else bool(self._kinds[1])

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return self._leads_to(stat.S_ISREG) if follow_symlinks and self.is_symlink() else bool(self._kinds[2])

    def _leads_to(self, is_kind: Callable[[int], bool]) -> bool:
        try:
            return is_kind(self.stat().st_mode)
        except FileNotFoundError:
            return False

    def is_junction(self) -> bool:
        return False

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        follows = follow_symlinks and self.is_symlink()
        if follows not in self._statuses:
            site = site_of("entry", path := folders.path_in(self._folder, self.path), follows)
            ask = functools.partial(os.stat, self.path, dir_fd=self._folder, follow_symlinks=follows)
            self._statuses[follows] = former_inodes.observe(site, ask, path)
        return self._statuses[follows]

    def __fspath__(self) -> Any:
        return self.path

    def __repr__(self) -> str:
        return f"<DirEntry {self.name!r}>"


class _Entries:
    def __init__(self, descriptions: list[tuple[Any, ...]], folder: int | None) -> None:
        self._rest, self._folder = iter(descriptions), folder

    def __iter__(self) -> _Entries:
        return self

    def __next__(self) -> _Entry:
        return _Entry(*next(self._rest), folder=self._folder)  # type: ignore[misc]

    def __enter__(self) -> _Entries:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._rest = iter(())
