"""An actor may be recovered beside another that has made a folder of the same name, as each of one class does.

Many mean to share such a folder. But one that an actor lists, and in which it has only ever seen its own files, is
part of its state. That one is displaced whole, so that neither takes the other's files for its own.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable

from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._native import OwnFiles
from upwell._worker.replay import disks, owned

listed: dict[str, bool] = {}
"""The folders that this actor has made and listed, each with whether it has had that to itself."""


def note_listing(folder: str, names: Iterable[str]) -> None:
    if not process.actor or not owned.folders:
        return
    with unrecorded():
        if listed.get(folder := disks.place_of(folder)) is False:
            return
        if folder not in listed and folder not in owned.found_folders and not OwnFiles.has(folder):
            return
        listed[folder] = all(OwnFiles.has(owned.find(os.path.join(folder, name))) for name in names)
        if folder not in owned.found_folders:
            return
        if listed[folder] and folder not in owned.displaced and is_anothers(folder, owned.work_item_name()):
            os.mkdir(hidden := owned.displace(folder, owned.work_item_name()))
            owned.note_rebuilt(hidden)
            _move_own(folder, hidden)
            owned.warn_of_displacement(folder)
        elif not listed[folder] and folder in owned.displaced:
            _share_again(folder)


def is_anothers(folder: str, work_item: str) -> bool:
    return owned.maker_of(folder) not in (None, work_item)


def _share_again(folder: str) -> None:
    """A replay has come to a listing that had the files of others."""
    if not set(os.listdir(folder)) & set(os.listdir(hidden := owned.displaced[folder])):
        del owned.displaced[folder]
        _move_own(hidden, folder)
        with contextlib.suppress(OSError):
            os.rmdir(hidden)


def _move_own(source: str, target: str) -> None:
    for name in os.listdir(source):
        path = os.path.join(source, name)
        place = owned.displaced.pop(path, path)
        if not owned.is_hidden(name) and OwnFiles.has(place):
            os.rename(place, moved := os.path.join(target, name))
            owned.note_move(place, moved)
            owned.note_rebuilt(moved)
            owned.note_relocation(place, moved)
    OwnFiles.set_displaced(owned.displaced)
