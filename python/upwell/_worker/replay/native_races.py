"""From which write on a work item's writes are compared in a replay, for the sake of a library's native threads.

When those are noticed depends on timing. So the first run logs the number of that write, and a replay goes by the log.
"""

from __future__ import annotations

from upwell._core.process import process, thread
from upwell._core.recording import replayed_aside, site_of
from upwell._native import Nondeterminism, Recorder

_noticed_in: bytes | None = None
_compared_in: bytes | None = None
"""Each is the ID of a work item."""
_step: bytes | None = None
_writes = 0
"""Of that step."""


def _work_item() -> bytes:
    return process.actor.id if process.actor else thread.run.id if thread.run else b""


def note_threads() -> None:
    """Some have run, and the work item has cuts for their sake."""
    global _noticed_in
    _noticed_in = _work_item()


def have_threads_run() -> bool:
    Nondeterminism.look_at_threads()
    return _noticed_in is not None and _noticed_in == _work_item()


def are_writes_compared() -> bool:
    return _compared_in is not None and _compared_in == _work_item()


def note_write() -> bool:
    """Returns whether this one is compared."""
    global _compared_in, _step, _writes
    if (run := thread.run) is None or are_writes_compared():
        return run is not None
    _step, _writes = run.id, _writes + 1 if run.id == _step else 0
    if not ((is_behind := Recorder.has_changes_ahead()) or have_threads_run()):
        return False
    if is_compared := replayed_aside(site_of("native race", _writes), not is_behind):
        _compared_in = _work_item()
    return is_compared
