"""A call that others have seen cannot be left out of a replay, so it could never fail once it had read more than the
disks have room for. So where calls overlap, one asks for room before it is given a large input.
"""

from __future__ import annotations

from upwell._core.process import attached, process, thread
from upwell._native import Caller
from upwell._worker.replay.spawning import here
from upwell.exceptions import OutOfDiskError

LARGE_BYTES = 1 << 20


def require(size_bytes: int) -> None:
    """What this raises must be recorded in place of the input."""
    is_call = process.is_worker and thread.run and here.logical_thread and not here.logical_thread.is_background
    if size_bytes >= LARGE_BYTES and is_call and (reason := Caller(attached().session).lack_of_room(size_bytes)):
        raise OutOfDiskError(reason)
