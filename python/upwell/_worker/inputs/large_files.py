"""A task that has read through a file which is too large to keep takes a savepoint ahead of its next call or item.

So no replay reads that file again. It is not worth it if the task has kept much of what it read.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable
from typing import Any

from upwell._native import Performer, Recorder, Session
from upwell._process import process, thread

take_savepoint: Callable[[int], None] | None = None
"""Is given the most that it may hold, in bytes."""
_read: tuple[bytes, int] | None = None
"""The task, and the size of the file."""


def note_read(size_bytes: int) -> None:
    global _read
    if thread.run and not process.actor and Recorder.is_recording():
        _intercept()
        _read = thread.run.id, size_bytes


@functools.cache
def _intercept() -> None:
    def wrap(request: Callable[..., Any]) -> Callable[..., Any]:
        def show(*args: Any, **keywords: Any) -> Any:
            global _read
            if _read and threading.current_thread() is threading.main_thread():
                (task, size_bytes), _read = _read, None
                if take_savepoint and thread.run and thread.run.id == task:
                    take_savepoint(size_bytes // 2)
            return request(*args, **keywords)

        return show

    for owner, name in (Session, "submit"), (Performer, "yield_item"):
        setattr(owner, name, wrap(getattr(owner, name)))
