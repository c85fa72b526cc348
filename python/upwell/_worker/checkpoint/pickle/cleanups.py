"""What the actor's own code has given to `atexit`, `weakref.finalize` and `sys.addaudithook`.

A library sets up its own again.
"""

from __future__ import annotations

import atexit
import contextlib
import fcntl
import functools
import os
import pickle
import posix
import sys
import weakref
from collections.abc import Iterable
from types import FrameType, FunctionType
from typing import Any, NoReturn

from upwell._worker.checkpoint.pickle import origins
from upwell._worker.effects.files import handles
from upwell._worker.patching import sites

_MAX_DEPTH, _MAX_ITEMS = 4, 64
_USES_OF_DESCRIPTORS = frozenset({"os", "fcntl", "close"})

_finalize: Any = weakref.finalize
_exit_hooks: list[tuple[Any, tuple[Any, ...], dict[str, Any]]] = []
_audit_hooks: list[Any] = []
engines_descriptors: set[int] = set()
"""Those that were open before the actor began."""


class _OwnEntry(_finalize._Info):  # type: ignore[misc]
    __slots__ = ()


@functools.cache
def watch() -> None:
    """None can be asked who gave it what."""
    engines_descriptors.update(filter(_is_open, map(int, posix.listdir("/proc/self/fd"))))
    real_add = sys.addaudithook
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

    def add(hook: Any) -> None:
        real_add(hook)
        if _is_own(sys._getframe().f_back):
            _audit_hooks.append(hook)

    sites.replace(sys, "addaudithook", add)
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


def _is_open(number: int) -> bool:
    with contextlib.suppress(OSError, OverflowError):
        return fcntl.fcntl(number, fcntl.F_GETFD) >= 0
    return False


class _Unsavable:
    def __reduce__(self) -> NoReturn:
        raise pickle.PicklingError("one of its cleanups seems to hold a file descriptor: give it os.fdopen() of that")


def _may_use_descriptors(function: Any) -> bool:
    code = getattr(function.func if type(function) is functools.partial else function, "__code__", None)
    return code is None or not _USES_OF_DESCRIPTORS.isdisjoint(code.co_names)


def _has_descriptor(value: Any, may_use: bool, depth: int = _MAX_DEPTH) -> bool:
    """A small number is often an open one's by chance. One that a file object owns is closed by that."""
    if type(value) is int:
        if handle := handles.find(value):
            return not handle.has_object and value not in engines_descriptors
        return may_use and value > 2 and value not in engines_descriptors and _is_open(value)
    parts: Iterable[Any] = ()
    if type(value) in (tuple, list, set, dict) and len(value) <= _MAX_ITEMS:
        parts = list(value.values() if type(value) is dict else value)
    elif type(value) is functools.partial:
        parts = value.func, *value.args, *value.keywords.values()
    elif type(value) is FunctionType:
        parts = [*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
        for cell in value.__closure__ or ():
            with contextlib.suppress(ValueError):  # It is empty.
                parts.append(cell.cell_contents)
    return depth > 0 and any(_has_descriptor(it, may_use, depth - 1) for it in parts)


def _to_save(cleanups: list[Any]) -> list[Any]:
    """Each ends with its function and that one's arguments."""
    kept = [it for it in cleanups if _outlives_process(it[-3])]
    return [_Unsavable()] if any(_has_descriptor(it[-3:], _may_use_descriptors(it[-3])) for it in kept) else kept


def read_audit_hooks(_: Any) -> list[Any]:
    return _audit_hooks[:]


def write_audit_hooks(_: Any, saved: list[Any]) -> None:
    """An actor's `__setstate__` may have added its own again, and none can be removed."""
    added = {getattr(it, "__code__", type(it)) for it in _audit_hooks}
    for hook in saved:
        if getattr(hook, "__code__", type(hook)) not in added:
            sys.addaudithook(hook)


def read_exit_hooks(_: Any) -> list[Any]:
    return _to_save(_exit_hooks)


def write_exit_hooks(_: Any, saved: list[Any]) -> None:
    for function, args, keywords in saved:
        atexit.register(function, *args, **keywords)


def read_finalizers(_: Any) -> list[Any]:
    """Each is itself pickled as a dead one."""
    own = [it for it, entry in _finalize._registry.copy().items() if type(entry) is _OwnEntry]
    return _to_save([(it, it.atexit, *parts) for it in own if (parts := it.peek())])


def write_finalizers(_: Any, saved: list[Any]) -> None:
    for finalizer, runs_at_exit, obj, function, args, keywords in saved:
        _finalize.__init__(finalizer, obj, function, *args, **keywords)
        finalizer.atexit = runs_at_exit
