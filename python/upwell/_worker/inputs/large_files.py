"""A task that has read much which is too large to keep takes a savepoint ahead of its next call or item.

So no replay reads that again. It is not worth it if the task has kept most of what it read.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable
from typing import Any

from upwell._native import Performer, Recorder, Session
from upwell._process import process, thread

_LEAST_BYTES = 64 << 20

take_savepoint: Callable[[int], None] | None = None
"""Is given the most that it may hold, in bytes."""
_read = b"", 0
"""The task, and how much it has read since the last."""


def note_read(size_bytes: int) -> None:
    global _read
    if thread.run and not process.actor and Recorder.is_recording():
        _intercept()
        _read = thread.run.id, size_bytes + (_read[1] if _read[0] == thread.run.id else 0)


@functools.cache
def _intercept() -> None:
    def wrap(request: Callable[..., Any]) -> Callable[..., Any]:
        def show(*args: Any, **keywords: Any) -> Any:
            global _read
            if _read[1] >= _LEAST_BYTES and threading.current_thread() is threading.main_thread():
                (task, size_bytes), _read = _read, (b"", 0)
                if take_savepoint and thread.run and thread.run.id == task:
                    take_savepoint(max(size_bytes // 2, 2 * _LEAST_BYTES))
            return request(*args, **keywords)

        return show

    for owner, name in (Session, "submit"), (Performer, "yield_item"):
        setattr(owner, name, wrap(getattr(owner, name)))
