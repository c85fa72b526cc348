"""A replay reads a copy of a file that has changed since, and that copy is given the replay's own writes. Once it has
caught up, its maps of that are the file's again, so that they show what others change in place."""

from __future__ import annotations

import contextlib
import io
import mmap
from os import pwrite
from typing import Any

from upwell._core.process import thread
from upwell._core.recording import unrecorded
from upwell._native import AppendRun, ProtectedMaps, Recorder, open_descriptors
from upwell._worker.effects.files import maps
from upwell._worker.replay.identities import generation_of

_copies: dict[int, tuple[str, int]] = {}
"""By inode, each with the path and the birth of its file."""


def note(inode: int, path: str, born_ns: int) -> None:
    _copies[inode] = path, born_ns
    AppendRun.revoke_permits()


def has_any() -> bool:
    return bool(_copies)


def write(path: str, born_ns: int, data: Any, position: int) -> None:
    """A map of Python's has a descriptor of its own."""
    inodes = {inode for inode, file in _copies.copy().items() if file == (path, born_ns)}
    for it in open_descriptors() if inodes else ():
        if it.identity[1] in inodes and it.path.startswith("/memfd:"):
            pwrite(it.number, data, position)


def catch_up() -> None:
    if not _copies or Recorder.is_replaying() or not thread.run or thread.run.finished:
        return
    copies = _copies.copy()
    _copies.clear()
    with unrecorded():
        for region in maps.regions_with(b" r--s "):
            if region.inode in copies and region.path.startswith("/memfd:"):
                path, born_ns = copies[region.inode]
                with contextlib.suppress(OSError), io.FileIO(path) as file:
                    if generation_of(file.fileno()) == born_ns:
                        maps.map_at(region.address, region.size_bytes, file, region.offset, protection=mmap.PROT_READ)
                        ProtectedMaps.note_read_map(path)
