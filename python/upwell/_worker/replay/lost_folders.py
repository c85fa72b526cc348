"""A recovery makes a folder that this machine lacks, to stand in it or to put the work item's own files there.

If the lost one had the files of others, the new one must not pass for it. So a new listing that is empty for
lack of those fails, until somebody else has put a file there.
"""

from __future__ import annotations

import contextlib
import errno
import fnmatch
import itertools
import os
from collections.abc import Iterable
from pathlib import PurePath

from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._worker.replay import disks, owned

_SUBSTITUTE = "user.upwell.substitute"
_MAX_FOLDERS, _MAX_NAMES = 4096, 32

Stock = tuple[disks.Disk, dict[str, bool]]
"""Some names in a folder, each with whether it is a folder too."""

stocked: dict[str, Stock] = {}
"""The local folders that had the files of others when the work item entered them."""


def make(folder: str) -> None:
    with unrecorded():
        absent = disks.missing_folders(os.path.join(folder, "*"))
        os.makedirs(folder, exist_ok=True)
        for each in absent:
            with contextlib.suppress(OSError):
                os.setxattr(each, _SUBSTITUTE, b"")


def note_entry(folder: str, *, is_logged: bool) -> None:
    """A log of an earlier format does not say what it had."""
    site = site_of("stock", folder)
    stock = (recall(site) or [None])[0] if is_logged else record(site, _stock_of(folder))
    stocked.pop(folder, None)
    if stock and len(stocked) < _MAX_FOLDERS:
        stocked[folder] = stock
        owned.note_use()


def note_removal(path: str) -> None:
    folder, name = os.path.split(disks.place_of(path) if stocked else "")
    if stock := stocked.get(folder):
        stocked[folder] = stock[0], {other: is_folder for other, is_folder in stock[1].items() if other != name}


@unrecorded()
def _stock_of(folder: str) -> Stock | None:
    if disk := disks.disk_of(os.path.join(folder, "*")):
        with contextlib.suppress(OSError, ValueError), os.scandir(folder) as entries:
            others = (
                it for it in entries if not (owned.has(it.path) or ".upwell-" in it.name or _is_substitute(it.path))
            )
            names = {it.name: it.is_dir() for it in itertools.islice(others, _MAX_NAMES)}
            return (disk, names) if names else None
    return None


def _is_substitute(path: str) -> bool:
    with contextlib.suppress(OSError):
        return _SUBSTITUTE in os.listxattr(path)
    return False


def require(pattern: str) -> None:
    """For a new listing that has come out empty."""
    if not stocked:
        return
    with unrecorded():
        for folder in map(str, (whole := PurePath(disks.place_of(pattern))).parents):
            disk, names = stocked.get(folder, ((), {}))
            if not any(_may_match(whole.relative_to(folder).parts, *it) for it in names.items()):
                continue
            if disks.is_another(os.path.join(folder, "*"), disk) and _is_substitute(folder) and not _stock_of(folder):
                raise FileNotFoundError(errno.ENOENT, "Its files were on a disk that is lost", folder)


def _may_match(parts: tuple[str, ...], name: str, is_folder: bool) -> bool:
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
