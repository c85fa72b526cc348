"""A worker's child uses the cluster as a driver, with no history, so one that is run again would repeat its calls.

Ahead of its first call, and of its first task, it leaves a note with its parent's program. A recovery finds those.
"""

from __future__ import annotations

import os
import sys
from typing import Any, NamedTuple

from upwell._core.process import attached, process
from upwell._native import Failure
from upwell.exceptions import NondeterminismError

CALLS, TASKS, REFUSED = "calls", "tasks", "refused"
REASON = "its child process had made calls to actors, and would make them again"
KEY = "upwell-place"
"""Among the settings that `multiprocessing` gives a child and all its descendants."""

_left: set[str] = set()
_forked_as: object = None
"""It is still the current process in a bare fork."""


class Place(NamedTuple):
    """Of one child, in every attempt. It travels as a plain tuple."""

    driver: str
    token: str
    depth: int

    def notes(self, kind: str = "", name: str = "", nonce: bytes | None = None) -> dict[str, bytes]:
        """Leaves one if there is a nonce. Returns all that begin alike, by the rest of their keys."""
        prefix = f"<a child's>{self.token}:"
        found = attached().session.offer_source(self.driver, prefix + kind + name, nonce)
        return {} if isinstance(found, Failure) else {key.removeprefix(prefix): it for key, it in found}


def is_workers_child() -> bool:
    return not process.is_worker and KEY in getattr(_current(), "_config", ())


def leave(kind: str) -> None:
    """It raises rather than let a child that has come back from a snapshot make its calls again."""
    if kind in _left or not is_workers_child():
        return
    place, nonce = Place(*(current := _current())._config[KEY]), attached().session.caller_id.encode()
    name = f"{current._identity[place.depth :]}{nonce.decode() if current is _forked_as else ''}."
    if place.notes(kind, name, nonce).get(kind + name, nonce) != nonce and kind == CALLS:
        place.notes(REFUSED, "", b"")
        raise NondeterminismError(f"This process's parent was recovered after a failure, and {REASON}.")
    _left.add(kind)


def _current() -> Any:
    module = sys.modules.get("multiprocessing.process")
    return module and module.current_process()


def _note_fork() -> None:
    global _forked_as
    _forked_as = _current()
    _left.clear()


os.register_at_fork(after_in_child=_note_fork)
