"""A file that loses its last name while the work item still reads it. No disk has it then, so it is recorded."""

from __future__ import annotations

import contextlib
import io
import os
from os import fstat

from upwell._core import procfs
from upwell._core.recording import exempted, recall, record, site_of, unrecorded
from upwell._native import OwnFiles
from upwell._worker.effects.files import handles, real_files
from upwell._worker.effects.files.handles import Handle
from upwell._worker.replay import disks, outside

_MAX_BYTES = 32 << 20

Kept = list[tuple[list[Handle], bytes | outside.Summary]]


@exempted
def keep(path: str, *, is_logged: bool) -> Kept:
    """Ahead of a change that removes or replaces what is there."""
    by_path: dict[str, list[Handle]] = {}
    top = disks.place_of(path) if handles.by_descriptor else ""
    for handle in filter(None, map(handles.find, list(handles.by_descriptor))):
        if handle.path and not handle.links and handles.is_within(handle.path, top):
            by_path.setdefault(handle.path, []).append(handle)
    kept = []
    for place, users in by_path.items():
        site = site_of("nameless", place.removeprefix(top))
        if past := recall(site):
            kept.append((users, past[0]))
        elif not is_logged and any(it.needs_contents(is_alone=len(users) == 1) for it in users):
            with contextlib.suppress(OSError):
                with unrecorded():
                    status = os.lstat(place)
                    is_due = status.st_nlink == 1 and status.st_size <= _MAX_BYTES
                    contents = OwnFiles.read(place, [(0, status.st_size)])[0] if is_due else None
                if contents is not None:
                    kept.append((users, record(site, outside.keep(contents, is_file=True))))
    return kept


@exempted
def share(kept: Kept) -> None:
    """Once it has been made, by this attempt or an earlier one. Those that were open on one file are so again."""
    for users, entry in kept:
        if all(it.has_nameless_file() for it in users) and len({fstat(it.descriptor).st_ino for it in users}) == 1:
            continue
        if scratch := next((it for it in users if it.is_lost and it.has_nameless_file()), None):
            _give(scratch.descriptor, [it for it in users if it is not scratch])
        elif (contents := outside.fetch(entry)) is not None:
            with unrecorded(), io.FileIO(real_files.nameless_file(disks.temporary_folders()[-1])) as file:
                real_files.write_all(file.fileno(), contents, 0)
                _give(file.fileno(), users)


def _give(descriptor: int, users: list[Handle]) -> None:
    for handle in users:
        handle.take_nameless(procfs.link_to(descriptor))
