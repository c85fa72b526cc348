"""Keeps a value from changing its reader's classes.

A class of a script travels by value, and cloudpickle sets all its attributes again whenever a pickle has it. That is
right only where the class is no more than a copy of the sender's.
"""

from __future__ import annotations

import functools
import threading
import weakref
from collections.abc import Callable
from typing import Any

from cloudpickle import cloudpickle

from upwell._core.process import process, thread

_real_fill = cloudpickle._class_setstate


class _Reader(threading.local):
    is_running = False
    """The code that gets the value has begun. Before that, a task takes its classes as its caller has them."""


reader = _Reader()
of_code: set[int] = set()
"""The definitions that came with the running task or actor. By `id`, since a reference would pass for a leak."""
_blank: weakref.WeakSet[type] = weakref.WeakSet()
_copies: weakref.WeakKeyDictionary[type, object] = weakref.WeakKeyDictionary()
"""The classes that were defined in another process, each with the step in which it was last filled."""


def _is_readers(cls: type) -> bool:
    if not process.is_worker or process.is_script or cls not in _copies:
        return True
    return id(cls) in of_code or bool(thread.run and _copies[cls] == thread.run.id)


def _made_once(make: Callable[..., type]) -> Callable[..., type]:
    """cloudpickle makes a class before it looks for it, so `__init_subclass__` would register a blank one."""

    @functools.wraps(make)
    def find_or_make(*arguments: Any) -> type:
        cls: type | None = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])
        if cls is None:
            cls = make(*arguments[:-2], None, arguments[-1])
            _blank.add(cls)  # Before another thread can find it.
            _copies[cls] = None
        return cloudpickle._lookup_class_or_track(arguments[-2], cls)  # type: ignore[no-any-return]

    return find_or_make


@functools.wraps(_real_fill)
def _fill(cls: type, state: Any) -> type:
    if cls in _blank or not (reader.is_running and _is_readers(cls)):
        _real_fill(cls, state)
        _blank.discard(cls)
        if cls in _copies:
            _copies[cls] = thread.run and thread.run.id
    return cls


cloudpickle._make_skeleton_class = _made_once(cloudpickle._make_skeleton_class)
cloudpickle._make_skeleton_enum = _made_once(cloudpickle._make_skeleton_enum)
cloudpickle._class_setstate = _fill
