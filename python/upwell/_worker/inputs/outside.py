"""What is common to all reads of the outside world: files, other processes and the network."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from upwell._native import Performer, Recorder
from upwell._process import attached, process
from upwell._recording import recall, record, site_of, unrecorded
from upwell._worker.inputs import crash_notes

T = TypeVar("T")

MAX_RECORDED_BYTES = 1 << 20
"""Of one file, or one answer. What is larger is only checked."""

_TOUCHED = site_of("outside")

_bytes_read: int | None = None
_is_unrecorded = False


class _Raised(NamedTuple):
    error: OSError


def touch(read_bytes: int = 0) -> None:
    global _bytes_read
    _bytes_read = (_bytes_read or 0) + read_bytes
    Recorder.decide(_TOUCHED, True)  # So that the call's end is looked at.


def touch_unrecorded() -> None:
    global _is_unrecorded
    _is_unrecorded = True
    touch()


def save_before_writing(path: str) -> None:
    """A call that is run again would otherwise find its own file, and perhaps write a second beside it.

    A task is not held up so. It may read and write any number of files, and logs none unless it makes calls.
    """
    if process.actor and not process.actor.overlap and not process.actor.background and not process.is_script:
        crash_notes.note_change(path)
        Recorder.save()


def take_reads() -> tuple[int | None, bool]:
    """Since last time: how much was read, unless the outside was not touched, and whether any went unrecorded."""
    global _bytes_read, _is_unrecorded
    reads, _bytes_read, _is_unrecorded = (_bytes_read, _is_unrecorded), None, False
    return reads


def observe(site: int, act: Callable[[], T], *, again: Callable[[], object] | None = None) -> T:
    """What `act` returned or raised in an earlier attempt, or else what it does now.

    One that has an effect is tried `again` all the same, since the effect may have been lost with its machine.
    """
    touch()
    outcome: Any
    if past := recall(site):
        (outcome,) = past
        if again and not isinstance(outcome, _Raised):
            with contextlib.suppress(OSError), unrecorded():
                again()
    else:
        crash_notes.check()
        try:
            with unrecorded():
                outcome = act()
        except OSError as error:
            record(site, _Raised(error))
            crash_notes.count_observation()
            raise
        record(site, outcome)
    crash_notes.count_observation()
    if isinstance(outcome, _Raised):
        raise outcome.error
    return outcome  # type: ignore[no-any-return]


def report_change(what: str) -> None:
    Performer(attached().session).report_divergence(f"{what} is not what it was when it was first read")
