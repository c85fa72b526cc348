"""A call that others have seen cannot be left out of a replay, so it could never fail once it had read more than the
disks have room for. So where calls overlap, one asks for room before each megabyte that it is given.
"""

from __future__ import annotations

from upwell._core.process import attached, process, thread
from upwell._native import Caller
from upwell._worker.replay.spawning import here
from upwell.exceptions import OutOfDiskError

LARGE_BYTES, TRIFLE_BYTES = 1 << 20, 1 << 10
_MAX_UNSENT_BYTES = 64 << 20
"""An input log holds back no more."""


def require(size_bytes: int) -> None:
    """What this raises must be recorded in place of the input."""
    call = here.logical_thread
    if size_bytes <= TRIFLE_BYTES or not (process.is_worker and thread.run and call) or call.is_background:
        return
    if (call.input_bytes + size_bytes) // LARGE_BYTES > call.input_bytes // LARGE_BYTES:
        # The node may not have seen the earlier ones yet, and the log that has them is written again beside itself.
        claim_bytes = size_bytes + 2 * min(call.input_bytes, _MAX_UNSENT_BYTES)
        if reason := Caller(attached().session).lack_of_room(claim_bytes):
            raise OutOfDiskError(reason)
    call.input_bytes += size_bytes
