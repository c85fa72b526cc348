"""Changes `io.FileIO` itself, since every file that `open` returns has one and no other class could stand in for it."""

from __future__ import annotations

import ctypes
import functools
import gc
import io
from collections.abc import Callable
from typing import Any

from upwell._worker.inputs.handles import Handle

_READS, _OTHERS = ("read", "readall", "readinto"), ("write", "truncate", "seek", "fileno")

_read_listeners: list[Callable[[io.FileIO], None]] = []


@functools.cache
def bind_methods() -> None:
    """Not until a step is given a raw file, since it slows every other."""
    gc.get_referents(vars(io.FileIO))[0].update({name: _Method(name) for name in (*_READS, *_OTHERS)})
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(io.FileIO))


def before_read(listener: Callable[[io.FileIO], None]) -> None:
    bind_methods()
    _read_listeners.append(listener)


class _Method:
    """What a handle sets on a raw file cannot refer to it, so `open(...).read()` would close it before the call."""

    def __init__(self, name: str) -> None:
        self._name, self._real = name, getattr(io.FileIO, name)
        self._listeners = _read_listeners if name in _READS else []

    def __get__(self, raw: Any, cls: Any = None) -> Any:
        if raw is None:
            return self._real
        for listener in self._listeners:
            listener(raw)
        if (own := raw.__dict__.get(self._name)) is None or not isinstance(raw.__dict__.get("handle"), Handle):
            return self._real.__get__(raw, type(raw)) if own is None else own
        bound: Any = functools.partial(own)
        bound.__self__ = raw
        return bound

    def __set__(self, raw: Any, value: Any) -> None:
        raw.__dict__[self._name] = value

    def __delete__(self, raw: Any) -> None:
        del raw.__dict__[self._name]
