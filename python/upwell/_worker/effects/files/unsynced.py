"""A run of appends by a bare descriptor is logged with no sync, so a power cut may undo it. A replay gathers the last
run of each file, and puts it back ahead of whatever it next does to files that is not in the log."""

from __future__ import annotations

import contextlib
import functools
from typing import Any

from upwell._native import OwnFiles
from upwell._worker.replay import disks, rebuilding

_runs: dict[int, tuple[int, bytearray]] = {}
"""By descriptor, each with its position."""


def note(descriptor: int, position: int, data: Any) -> None:
    if (run := _runs.get(descriptor)) and run[0] + len(run[1]) == position:
        run[1].extend(data)
    else:  # The first of a run is synced.
        _runs[descriptor] = position + len(data), bytearray()


def forget(descriptor: int) -> None:
    _runs.pop(descriptor, None)


def restore() -> None:
    for descriptor in list(_runs):
        position, data = _runs.pop(descriptor, (0, b""))
        if data and not disks.is_debugging():
            path = f"/proc/self/fd/{descriptor}"
            with contextlib.suppress(PermissionError, FileNotFoundError):
                rebuilding.persist(path, functools.partial(OwnFiles.restore_append, path, position, bytes(data)))
