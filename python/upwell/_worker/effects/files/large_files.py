"""A task that has read much which is too large to keep takes a savepoint ahead of its next call or item.

So no replay reads that again. It is not worth it if the task has kept most of what it read.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable
from typing import Any

from upwell._core.process import process, thread
from upwell._native import Session, TaskContext

_LEAST_BYTES = 64 << 20
_MAX_KEPT_BYTES = 256 << 20
"""Between two savepoints. A step that can have none would otherwise fill the disks with what it streams."""

take_savepoint: Callable[[int], bool] | None = None
"""Is given the most that it may hold, in bytes."""
_step: bytes | None = None
_read_bytes = 0
"""By that step, since it last tried for one."""
_unsaved_bytes = 0
"""Since it last had one."""


def note_read(step: bytes | None, size_bytes: int) -> bool:
    """Returns whether to keep what was read."""
    global _step, _read_bytes, _unsaved_bytes
    if step != _step:
        _step, _read_bytes, _unsaved_bytes = step, 0, 0
    _unsaved_bytes += size_bytes
    if thread.run and not process.actor:
        _intercept()
        _read_bytes += size_bytes
    return _unsaved_bytes <= _MAX_KEPT_BYTES


@functools.cache
def _intercept() -> None:
    def wrap(request: Callable[..., Any]) -> Callable[..., Any]:
        def show(*args: Any, **keywords: Any) -> Any:
            global _read_bytes, _unsaved_bytes
            if _read_bytes >= _LEAST_BYTES and threading.current_thread() is threading.main_thread():
                max_bytes, _read_bytes = max(_read_bytes // 2, 2 * _LEAST_BYTES), 0
                if take_savepoint and thread.run and thread.run.id == _step and take_savepoint(max_bytes):
                    _unsaved_bytes = 0
            return request(*args, **keywords)

        return show

    for owner, name in (Session, "submit"), (TaskContext, "yield_item"):
        setattr(owner, name, wrap(getattr(owner, name)))
