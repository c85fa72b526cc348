"""A parent's side of the `multiprocessing` children that may use the cluster: see `_core/child_notes.py`."""

from __future__ import annotations

import weakref
from typing import Any

from upwell._core import child_notes
from upwell._core.child_notes import Place
from upwell._core.process import process, thread
from upwell._core.reachable_refs import refs_within
from upwell._core.recording import excused, recall, record, site_of
from upwell._native import ObjectRef, Recorder
from upwell._worker.replay import disks, entropy, notices, outside, repeats

_PLACE = site_of("a child's place")

Started = tuple[Place | None, int, list[ObjectRef[Any]]]
"""With the count of restores at its start, and the refs that are held for it."""

_running: weakref.WeakKeyDictionary[Any, Started] = weakref.WeakKeyDictionary()
"""By each one's `Popen`."""


@excused
def prepare(child: Any) -> Started:
    """Ahead of its start."""
    if not process.is_worker:
        return None, 0, []
    place = None
    if (run := thread.run) and Recorder.is_recording() and Recorder.is_durable() and not disks.is_debugging():
        past = recall(_PLACE)
        token = past[0] if past else record(_PLACE, entropy.real_urandom(12).hex())
        child._config[child_notes.KEY] = tuple(place := Place(run.driver, token, len(child._identity)))
        kinds = list(place.notes()) if past else []
        if any(it.startswith(child_notes.CALLS) for it in kinds):
            notices.refuse("a child's calls", child_notes.REASON)
            del child._config[child_notes.KEY]  # It is to go on regardless.
        elif kinds:
            repeats.allow("a child process that submits tasks")
    return place, outside.restores, refs_within(child)


def note_start(popen: Any, started: Started) -> None:
    if started[0] or started[2]:
        _running[popen] = started


def note_end(popen: Any) -> None:
    place, restores, _ = _running.pop(popen, (None, 0, []))
    if place and restores != outside.restores and place.notes(child_notes.REFUSED):
        notices.refuse("a child's calls", child_notes.REASON)
