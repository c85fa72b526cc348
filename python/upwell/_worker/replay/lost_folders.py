"""A recovery makes a folder that this machine lacks, to stand in it or to put the work item's own files there.

If the lost one had the files of others, the new one must not pass for it. So a new question that one of those
would have answered fails, as does a new command in that folder, until somebody has put one of them back.
The error is no `OSError`, which code would take for a file that was never there.
Native code takes any error for that, so its step fails: see `crates/recorder/src/files/lost.rs`.
"""

from __future__ import annotations

import contextlib
import fnmatch
import glob
import itertools
import os
from collections.abc import Callable, Iterable
from pathlib import PurePath
from typing import Any, TypeVar

from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import OwnFiles, Recorder
from upwell._worker.replay import disks, outside, owned

T = TypeVar("T")

_SUBSTITUTE = "user.upwell.substitute"
_MAX_FOLDERS, _MAX_NAMES = 4096, 256
_MORE = ""
"""Among a folder's names, it stands for any beyond the most that are kept."""
_REASON = "Its files were on a disk that is lost. Put one of them back, or work in another folder"

Stock = tuple[disks.Disk, dict[str, bool]]
"""Some names in a folder, each with whether it is a folder too."""

stocked: dict[str, Stock] = {}
"""The local folders that had the files of others when the work item entered them."""
is_inherited = False
"""This is a child process whose parent had lost such a folder. It is guarded even if it has no input log."""


def lost() -> dict[str, Stock]:
    with unrecorded():
        return {folder: stock for folder, stock in stocked.copy().items() if _lost_from(folder)}


def guard_native_code() -> None:
    """Whenever a folder may have come to be lost."""
    if stocked:
        OwnFiles.set_lost({folder: list(names) for folder, (_, names) in lost().items()})


def inherit(parents: dict[str, Stock]) -> None:
    global is_inherited
    stocked.update(parents)
    is_inherited = bool(parents)


def is_childs_question() -> bool:
    """For a shim that has nothing to log, if `is_inherited`."""
    Recorder.set_paused(is_paused := Recorder.set_paused(False))
    return not is_paused and outside.asker(2, even_unlogged=True) is not None


def make(folder: str) -> None:
    with unrecorded():
        absent = disks.missing_folders(os.path.join(folder, "*"))
        os.makedirs(folder, exist_ok=True)
        for each in absent:
            with contextlib.suppress(OSError):
                os.setxattr(each, _SUBSTITUTE, b"")
    guard_native_code()


def note_entry(folder: str, *, is_logged: bool) -> None:
    """A log of an earlier format does not say what it had."""
    site = site_of("stock", folder)
    stock = (recall(site) or [None])[0] if is_logged else record(site, _stock_of(folder))
    stocked.pop(folder, None)
    if stock and len(stocked) < _MAX_FOLDERS:
        stocked[folder] = stock
        owned.note_use()
        if is_logged:
            guard_native_code()


def note_removal(path: str) -> None:
    folder, name = os.path.split(disks.place_of(path) if stocked else "")
    if stock := stocked.get(folder):
        stocked[folder] = stock[0], {other: is_folder for other, is_folder in stock[1].items() if other != name}
        guard_native_code()


@unrecorded()
def _stock_of(folder: str) -> Stock | None:
    if disk := disks.disk_of(os.path.join(folder, "*")):
        with contextlib.suppress(OSError, ValueError), os.scandir(folder) as entries:
            others = (it for it in entries if _is_anothers(it.path))
            names = {it.name: it.is_dir() for it in itertools.islice(others, _MAX_NAMES)}
            names.update({_MORE: True} if next(others, None) else {})
            return (disk, names) if names else None
    return None


def _is_anothers(path: str) -> bool:
    return not (owned.has(path) or ".upwell-" in os.path.basename(path) or _is_substitute(path))


def _is_substitute(path: str) -> bool:
    with contextlib.suppress(OSError):
        return _SUBSTITUTE in os.listxattr(path)
    return False


def require(pattern: str) -> None:
    """For a new listing, or a question about a file that has not been found."""
    if not stocked:
        return
    with unrecorded():
        for folder in map(str, (whole := PurePath(disks.place_of(pattern))).parents):
            if any(_may_match(whole.relative_to(folder).parts, *it) for it in _lost_from(folder).items()):
                raise RuntimeError(f"{folder}: {_REASON}")


def finding(path: str | None, ask: Callable[[], T]) -> T:
    """For what raises if the file is not there."""
    if is_inherited and path and not disks.exists(path):  # To open it would end the parent's step.
        require(glob.escape(path))
    try:
        return ask()
    except FileNotFoundError:
        require(glob.escape(path)) if path else None
        raise


def require_for_command(folder: Any) -> None:
    """Nothing tells what it will look for. `folder` is where it is to run, if that is not the working one."""
    if stocked:
        with unrecorded(), contextlib.suppress(TypeError):
            require(os.path.join(os.path.realpath(os.fsdecode(folder or os.curdir)), "**", "*"))


def _lost_from(folder: str) -> dict[str, bool]:
    disk, names = stocked.get(folder, ((), {}))
    if not (names and _is_substitute(folder) and disks.is_another(os.path.join(folder, "*"), disk)):
        return {}
    present = {name for name in names if name and disks.exists(os.path.join(folder, name))}
    if any(_is_anothers(os.path.join(folder, name)) for name in present):
        return {}
    return {name: is_folder for name, is_folder in names.items() if is_folder or name not in present}


def _may_match(parts: tuple[str, ...], name: str, is_folder: bool) -> bool:
    if name == _MORE:
        return True
    if parts[0] == "**" and parts[1:]:
        return is_folder or _may_match(parts[1:], name, is_folder)
    return fnmatch.fnmatchcase(name, parts[0]) and (is_folder or not parts[1:])


def working_folder_within(folders: Iterable[str]) -> str:
    with contextlib.suppress(FileNotFoundError):
        return os.getcwd() if any(PurePath(os.getcwd()).is_relative_to(it) for it in folders) else ""
    return ""


def load(saved: dict[str, Stock], working_folder: str) -> None:
    """From a checkpoint, ahead of whatever would make the working folder unmarked."""
    stocked.update(saved)
    if working_folder:
        with contextlib.suppress(OSError):  # The restore itself says that it lacks this.
            make(working_folder)
    guard_native_code()
