"""From which write on a work item's writes are compared in a replay, for the sake of a library's native threads.

When those are noticed depends on timing. So the first run logs the number of that write, and a replay goes by the log.
"""

from __future__ import annotations

from upwell._core.process import process, thread
from upwell._core.recording import replayed_aside, site_of
from upwell._native import AppendRun, Nondeterminism, Recorder

_noticed_in: bytes | None = None
_compared_in: bytes | None = None
"""Each is the ID of a work item."""
_is_race_new = False
"""No write has been compared since."""
_step: bytes | None = None
_writes = 0
"""Of that step, as far as Python has seen them."""


def _work_item() -> bytes:
    return process.actor.id if process.actor else thread.run.id if thread.run else b""


def note_threads() -> None:
    """Some have run, and the work item has output snapshots for their sake."""
    global _noticed_in, _is_race_new
    _noticed_in, _is_race_new = _work_item(), True
    AppendRun.revoke_permits()


def may_compare() -> bool:
    return _work_item() in (_noticed_in, _compared_in)


def have_threads_run() -> bool:
    Nondeterminism.look_at_threads()
    return _noticed_in is not None and _noticed_in == _work_item()


def has_other_bytes(site: int, checksum: int) -> bool:
    """Only the first checksum after a race is news, for whose sake an append would wait for an output snapshot."""
    global _is_race_new
    if not _are_writes_compared():
        return False
    Nondeterminism.look_at_threads()
    recall = Recorder.recall_or_record_aside if _is_race_new else Recorder.recall_or_record_for_append
    _is_race_new, entry = False, checksum.to_bytes(4, "little")
    return recall(site_of("written beside threads", site), entry) not in (None, entry)


def _are_writes_compared() -> bool:
    return _compared_in is not None and _compared_in == _work_item()


def note_write() -> bool:
    """Returns whether this one is compared."""
    global _compared_in, _step, _writes
    if (run := thread.run) is None or _are_writes_compared():
        return run is not None
    _step, _writes = run.id, _writes + 1 if run.id == _step else 0
    if not ((is_behind := Recorder.has_changes_ahead()) or have_threads_run()):
        return False
    number = _writes + AppendRun.count_without_python()
    if is_compared := replayed_aside(site_of("native race", number), not is_behind):
        _compared_in = _work_item()
    return is_compared
