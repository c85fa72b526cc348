"""A worker's child uses the cluster as a driver, with no history, so one that is run again would repeat its calls.

Ahead of its first call, and of its first task, it leaves a note with its parent's program. A recovery finds those.
"""

from __future__ import annotations

import os
import sys
import threading
from typing import Any, NamedTuple, NoReturn

from upwell._core.process import attached, process
from upwell._core.recording import site_of
from upwell._native import Failure
from upwell.exceptions import NondeterminismError

CALLS, TASKS, REFUSED, STALE = "calls", "tasks", "refused", "stale"
REASON = "its child process had made calls to actors, and would make them again"
KEY = "upwell-place"
"""Among the settings that `multiprocessing` gives a child and all its descendants."""
_NAMELESS = "upwell-nameless"
"""Among those of such a child's bare fork, whose descendants have the identities that its siblings' have."""
VARIABLE = "UPWELL_CHILD_PLACE"
"""Holds the place of a command, and of all that it starts."""

_left: set[str] = set()
_bare: tuple[Place, int] | None = None
"""In a worker's bare fork and in the forks of that, its place and how many forks lie between."""
forking = threading.local()
"""Its `place` is that of the bare fork which this thread is making."""
command: Place | None = None
"""If this driver is part of a command that a worker of its cluster has started."""
own_actors: set[bytes] = set()
"""Those that end with such a driver, so that no call to them outlasts it."""
_knows_others = False
"""It has a handle to some other actor, and so may its own."""


class Place(NamedTuple):
    """Of one child, in every attempt. It travels as a plain tuple."""

    driver: str
    token: str
    depth: int
    step: str = ""
    """That made it, if it is a bare fork. Its parent knows it by no PID, so its refusal is noted under this."""

    def as_variable(self) -> str:
        return f"{self.driver} {self.token} {self.step} {nodes_socket()}"

    def refuse(self) -> NoReturn:
        self._replace(token=self.step or self.token).notes(REFUSED, "", b"")
        raise NondeterminismError(f"This process's parent was recovered after a failure, and {REASON}.")

    def notes(self, kind: str = "", name: str = "", nonce: bytes | None = None) -> dict[str, bytes]:
        """Leaves one if there is a nonce. Returns all that begin alike, by the rest of their keys."""
        prefix = f"<a child's>{self.token}:"
        found = attached().session.offer_source(self.driver, prefix + kind + name, nonce)
        return {} if isinstance(found, Failure) else {key.removeprefix(prefix): it for key, it in found}


def nodes_socket() -> str:
    """A command may have been given none of the engine's other variables."""
    return os.environ.get("UPWELL_SOCKET") or os.environ.get(VARIABLE, "").split(" ", 3)[-1]


def is_workers_child() -> bool:
    return not process.is_worker and (_bare is not None or KEY in getattr(_current(), "_config", ()))


def pass_on(child: Any) -> None:
    """From a bare fork to a `multiprocessing` child, which may be spawned."""
    if _bare and not _bare[1]:
        child._config[KEY] = tuple(_bare[0])


def pass_to_commands() -> None:
    """In a worker's child."""
    if place := getattr(_current(), "_config", {}).get(KEY) or (_bare and _bare[0]):
        os.environ[VARIABLE] = Place(*place).as_variable()


def note_session(*, is_parents_cluster: bool) -> None:
    global command
    driver, token, step, *_ = *os.environ.get(VARIABLE, "").split(" "), "", ""
    command = Place(driver, token, 0, step) if token and is_parents_cluster else None
    own_actors.clear()


def note_handle(actor: bytes) -> None:
    global _knows_others
    _knows_others |= actor not in own_actors


def note_call(actor: bytes) -> bool:
    """Returns whether no later call needs a note."""
    if is_workers_child() or not command:
        leave(CALLS)
    elif actor in own_actors and not _knows_others:
        return False
    else:
        # A command may start many drivers. Only their arguments tell one that a restored command starts again.
        name = f"{site_of(sys.orig_argv):x}."
        if command.notes(STALE, name):
            command.refuse()
        command.notes(CALLS, name + attached().session.caller_id, b"")
    return True


def leave(kind: str) -> None:
    """It raises rather than let a child that has come back from a snapshot make its calls again."""
    if kind in _left or not is_workers_child():
        return
    nonce, current = attached().session.caller_id.encode(), _current()
    if _bare and KEY not in getattr(current, "_config", ()):
        place, name = _bare[0], f"{nonce.decode() if _bare[1] else ''}."
    else:
        place = Place(*current._config[KEY])
        name = f"{current._identity[place.depth :]}{nonce.decode() if _NAMELESS in current._config else ''}."
    if place.notes(kind, name, nonce).get(kind + name, nonce) != nonce and kind == CALLS:
        place.refuse()
    _left.add(kind)


def _current() -> Any:
    module = sys.modules.get("multiprocessing.process")
    return module and module.current_process()


def _note_fork() -> None:
    global _bare
    place = vars(forking).pop("place", None)
    _bare = (place, 0) if place else _bare and (_bare[0], _bare[1] + 1)
    if KEY in (settings := getattr(_current(), "_config", {})):  # A `Process` goes on to replace these with its own.
        settings[_NAMELESS] = True
    _left.clear()
    if place:
        os.environ[VARIABLE] = place.as_variable()


os.register_at_fork(after_in_child=_note_fork)
