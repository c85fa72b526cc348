"""An append to a local file is *handed over* to the node, which makes it once the log has its bytes.

So a worker's death leaves no doubt about it, and the log makes good what a power cut takes before the file is synced.
A replay that finds it handed over takes it for made, unless the log goes on to say that it was *given back*.

The worker waits for a descriptor's first two. Most later ones are *deferred*: whatever could show that one is missing
waits for it instead.
"""

from __future__ import annotations

import contextlib
import functools
import os
from pickle import dumps
from time import monotonic
from typing import Any

from upwell._core.process import attached
from upwell._native import Nondeterminism, OwnFiles, Recorder, free_bytes
from upwell._worker.replay import disks, outside
from upwell._worker.replay.outside import Request

NOT_MADE = False
"""The outcome of one that was given back to a living worker..."""
MAY_BE_MADE = None
"""...and of one that was given back by a node that cannot tell, or to a worker that never heard of it."""
_FALLBACK = dumps(MAY_BE_MADE)
_MAX_DEFERRED, _MAX_DEFERRED_BYTES = 1024, 1 << 20
"""After so many one is waited for, which brings any error to the program..."""
_LEAST_FREE_BYTES = 64 << 20
"""...as all are on a disk that may be about to fill..."""
_ROOM_LOOK_GAP_S = 0.05
"""...which is looked at this often."""

Intent = tuple[int, int, disks.Disk, int]
"""The file's size just before, the size of the append, and the file's disk and inode."""

_encoded = functools.lru_cache(256)(os.fsencode)


class Run:
    """The appends by one descriptor, while the node keeps its file open.

    The entry of a deferred one is a plain tuple of its size, disk and inode. If some are given back, a list takes the
    place of theirs, with a disk and the position from which they may be in the file there all the same."""

    def __init__(self, descriptor: int, disk: disks.Disk, inode: int, end: int) -> None:
        """The node has just made one that was waited for, which has this `end`."""
        self._descriptor, self._disk, self._inode, self._end = descriptor, disk, inode, end
        self._credit, self._credit_bytes = _MAX_DEFERRED * Nondeterminism.has_net(), _MAX_DEFERRED_BYTES
        self._look_at = 0.0

    def may_defer(self, data: Any) -> bool:
        if self._credit > 0 and (now := monotonic()) >= self._look_at:
            self._look_at = now + _ROOM_LOOK_GAP_S
            self._credit *= free_bytes(self._descriptor) >= _LEAST_FREE_BYTES
        return self._credit > 0 and len(data) <= self._credit_bytes and not Nondeterminism.has_drawn()

    def defer(self, site: int | None, path: str, data: Any, *, has_marker: bool = False) -> int | None:
        """Returns its position if nobody else is appending. None if it is to be waited for after all."""
        position, entry = self._end, None
        if site is not None:
            entry = site, dumps((len(data), self._disk, self._inode)), dumps([self._disk, position]), has_marker
        if not Recorder.append(entry, self._descriptor, _encoded(path), bytes(data), False, True):
            return None
        self._credit -= 1
        self._credit_bytes -= len(data)
        self._end += len(data)
        return position


def hand_over(
    request: Request, intent: Intent, descriptor: int, path: str, data: Any, name: str | None, *, syncs: bool
) -> tuple[int, int, bytes] | bool | None:
    """Returns its position, its size and a receipt. Otherwise the worker is to go on with the request by itself."""

    def ask(site: int, entry: bytes, has_marker: bool) -> tuple[int, int, bytes] | int | None:
        return Recorder.append(
            (site, entry, _FALLBACK, has_marker), descriptor, _encoded(path), bytes(data), syncs, False
        )

    answer = request.hand_over(intent, ask, name, is_last_save=not syncs)
    if answer is None or isinstance(answer, tuple):
        return answer
    if not isinstance(answer, bool):
        request.end(outside.raised(error := OSError(answer, os.strerror(answer))))
        raise error
    outcome = MAY_BE_MADE if answer else NOT_MADE
    request.settle(outcome)
    request.begin_anew(intent[0] if answer else None)
    if answer:  # This process has gone on from a cut.
        attached().session.flush()
    return outcome


def hand_over_unrecorded(descriptor: int, path: str, data: Any) -> tuple[int, int, bytes] | None:
    """The same for a thread that has no input log."""
    answer = Recorder.append(None, descriptor, _encoded(path), bytes(data), False, False)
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
