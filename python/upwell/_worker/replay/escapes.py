"""An *escape* is an event that an actor's recorded turns do not hold, such as a preemption or a use of a file.

Until there is one, a single thread runs at a time, and the log has each hand-over. So a replay is exact, and no output
needs an output snapshot. From an escape on each does, until an image at rest has put that beyond any replay.
"""

from __future__ import annotations

import os
from typing import Protocol

from upwell._core import upcalls


class Listener(Protocol):
    def begin_for_escape(self, cause: str, *, lasts: bool) -> None: ...
    def are_spared(self) -> bool: ...
    def are_current(self) -> bool: ...
    def look_at_replay(self) -> None: ...


_listener: Listener | None = None
_earlier: dict[bool, str] = {}
"""The causes of those ahead of the first turn, by whether they last."""


def listen(output_snapshots: Listener) -> None:
    global _listener
    _listener = output_snapshots
    for lasts, cause in _earlier.items():
        note(cause, lasts=lasts)


def note(cause: str, *, lasts: bool = False) -> None:
    """Ahead of the event. One that `lasts` may recur with no further notice, so its output snapshots never end."""
    if _listener:
        _listener.begin_for_escape(cause, lasts=lasts)
    else:
        _earlier[lasts] = cause


def would_bring_output_snapshots() -> bool:
    return _listener is not None and _listener.are_spared()


def are_covered() -> bool:
    """Whether a recovery would go on from the last output snapshot, and run no race again."""
    return _listener is not None and _listener.are_current()


def look_at_replay() -> None:
    """Now and then. One that would be slow counts as an escape."""
    if _listener:
        _listener.look_at_replay()


def stop_listening() -> None:
    global _listener
    _listener = None


upcalls.note_escape = note
os.register_at_fork(after_in_child=stop_listening)
