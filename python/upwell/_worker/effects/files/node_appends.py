"""An append to a local file is *handed over* to the node, which makes it once the log has its bytes.

So a worker's death leaves no doubt about it, and the log makes good what a power cut takes before the file is synced.
A replay that finds it handed over takes it for made, unless the log goes on to say that it was *given back*.

The worker waits for a descriptor's first two. Most later ones are *deferred*: whatever could show that one is missing
waits for it instead. While nothing else is going on, `os.write` defers them with no Python.
"""

from __future__ import annotations

import contextlib
import functools
import os
from pickle import dumps
from typing import Any

from upwell._core.process import attached
from upwell._native import AppendRun, OwnFiles, Recorder
from upwell._worker.replay import disks, outside
from upwell._worker.replay.outside import Request

NOT_MADE = False
"""The outcome of one that was given back to a living worker..."""
MAY_BE_MADE = None
"""...and of one that was given back by a node that cannot tell, or to a worker that never heard of it."""
_FALLBACK = dumps(MAY_BE_MADE)

Intent = tuple[int, int, disks.Disk, int]
"""The file's size just before, the size of the append, and the file's disk and inode."""

_encoded = functools.lru_cache(256)(os.fsencode)


def begin_run(
    descriptor: int, paths: tuple[str, str], site: int, file: tuple[disks.Disk, int, bool], end: int
) -> AppendRun:
    """Of the appends by one descriptor, while the node keeps its file open. It has just made one, which has this `end`.

    The entry of a deferred one is a plain tuple of its size, disk and inode. If some are given back, a list takes the
    place of theirs, with a disk and the position from which they may be in the file there all the same."""
    disk, inode, is_log = file
    return AppendRun(descriptor, paths, (site, outside.TOUCHED), (dumps(disk, 2)[2:-1], inode, is_log), end)


def hand_over(
    request: Request, intent: Intent, descriptor: int, path: str, data: Any, name: str | None, *, syncs: bool
) -> tuple[int, int, bytes] | bool | None:
    """Returns its position, its size and a receipt. Otherwise the worker is to go on with the request by itself."""

    def ask(site: int, entry: bytes, has_marker: bool) -> tuple[int, int, bytes] | int | None:
        return Recorder.append((site, entry, _FALLBACK, has_marker), descriptor, _encoded(path), bytes(data), syncs)

    answer = request.hand_over(intent, ask, name, is_last_save=not syncs)
    if answer is None or isinstance(answer, tuple):
        return answer
    if not isinstance(answer, bool):
        request.end(outside.raised(error := OSError(answer, os.strerror(answer))))
        raise error
    outcome = MAY_BE_MADE if answer else NOT_MADE
    request.settle(outcome)
    request.begin_anew(intent[0] if answer else None)
    if answer:  # This process has gone on from an output snapshot.
        attached().session.flush()
    return outcome


def hand_over_unrecorded(descriptor: int, path: str, data: Any) -> tuple[int, int, bytes] | None:
    """The same for a thread that has no input log."""
    answer = Recorder.append(None, descriptor, _encoded(path), bytes(data), False)
    if type(answer) is int:
        raise OSError(answer, os.strerror(answer))
    return answer if isinstance(answer, tuple) else None


def find(path: str | None, disk: disks.Disk, size_bytes: int, data: bytes) -> int:
    """For one that an earlier attempt handed over when the file had this size. Waits until the node has made it, and
    returns where it most likely is."""
    if disks.is_debugging():
        return size_bytes
    Recorder.confirm_past() if Recorder.is_durable() else attached().session.flush()
    with contextlib.suppress(OSError):
        if path and not disks.is_another(path, disk):
            return OwnFiles.find_append(path, size_bytes, data) or size_bytes
    return size_bytes
