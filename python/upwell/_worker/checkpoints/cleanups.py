"""What the actor's own code has given to `atexit` and `weakref.finalize`. A library sets up its own again."""

from __future__ import annotations

import atexit
import functools
import os
import sys
import weakref
from types import FrameType
from typing import Any

from upwell._worker.checkpoints import origins
from upwell._worker.inputs import sites

_finalize: Any = weakref.finalize
_exit_hooks: list[tuple[Any, tuple[Any, ...], dict[str, Any]]] = []


class _OwnEntry(_finalize._Info):  # type: ignore[misc]
    __slots__ = ()


@functools.cache
def watch() -> None:
    """Neither can be asked who gave it what."""
    real_register, real_unregister, real_begin = atexit.register, atexit.unregister, _finalize.__init__

    def register(function: Any, /, *args: Any, **keywords: Any) -> Any:
        real_register(function, *args, **keywords)
        if _is_own(sys._getframe().f_back):
            _exit_hooks.append((function, args, keywords))
        return function

    def unregister(function: Any, /) -> None:
        real_unregister(function)
        _exit_hooks[:] = [it for it in _exit_hooks if it[0] is not function and it[0] != function]

    def begin(self: Any, obj: Any, func: Any, /, *args: Any, **keywords: Any) -> None:
        real_begin(self, obj, func, *args, **keywords)
        if _is_own(sys._getframe().f_back):
            _finalize._registry[self].__class__ = _OwnEntry

    sites.replace(atexit, "register", register)
    sites.replace(atexit, "unregister", unregister)
    sites.replace(_finalize, "__init__", begin)


def _is_own(frame: FrameType | None) -> bool:
    """What a module does as it is imported, it does again in the next process."""
    if frame is None or not (frame.f_globals is globals() or origins.is_users_scope(frame.f_globals)):
        return False
    while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
        frame = frame.f_back
    return frame is None


def _outlives_process(function: Any) -> bool:
    """A descriptor ends with its process, and its number is another file's in the next."""
    return (function.func if type(function) is functools.partial else function) is not os.close


def read_exit_hooks(_: Any) -> list[Any]:
    return [it for it in _exit_hooks if _outlives_process(it[0])]


def write_exit_hooks(_: Any, saved: list[Any]) -> None:
    for function, args, keywords in saved:
        atexit.register(function, *args, **keywords)


def read_finalizers(_: Any) -> list[Any]:
    """Each is itself pickled as a dead one."""
    own = [it for it, entry in _finalize._registry.copy().items() if type(entry) is _OwnEntry]
    return [(it, it.atexit, *parts) for it in own if (parts := it.peek()) and _outlives_process(parts[1])]


def write_finalizers(_: Any, saved: list[Any]) -> None:
    for finalizer, runs_at_exit, obj, function, args, keywords in saved:
        _finalize.__init__(finalizer, obj, function, *args, **keywords)
        finalizer.atexit = runs_at_exit
