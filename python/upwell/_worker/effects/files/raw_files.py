"""Changes `io.FileIO` itself, since every file that `open` returns has one and no other class could stand in for it."""

from __future__ import annotations

import ctypes
import functools
import io
import types
from collections.abc import Callable
from typing import Any

from upwell._core.recording import Exemption, exempted
from upwell._worker.effects.files.handles import SUBCLASS_USES, Handle
from upwell._worker.patching.native_types import set_attributes

_READS, _OTHERS = ("read", "readall", "readinto"), ("write", "truncate", "seek", "tell", "fileno")
_INIT_SLOT, _TYPE_WORDS = 60, 48
"""`Py_tp_init`, and a length that every type object has."""

_read_listeners: list[Callable[[io.FileIO], None]] = []


@functools.cache
def bind_methods() -> None:
    """Not until a step is given a raw file, since it slows every other."""
    _replace({name: _Method(name) for name in (*_READS, *_OTHERS)})


@functools.cache
def bind_inherited_methods() -> None:
    """Not until a step opens a file by a subclass."""
    bind_methods()
    _replace({name: _Inherited(name) for name in (*_READS, *_OTHERS, "close")})


def replace_init(init: Callable[..., None]) -> None:
    """A call of the class goes by a slot, which must be made to look the method up as that of a Python class does."""
    get_slot = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.py_object, ctypes.c_int)(("PyType_GetSlot", ctypes.pythonapi))
    words = (ctypes.c_size_t * _TYPE_WORDS).from_address(id(io.FileIO))
    _replace({"__init__": exempted(functools.wraps(io.FileIO.__init__)(init), Exemption.INPUTS)})
    words[list(words).index(get_slot(io.FileIO, _INIT_SLOT))] = get_slot(_Method, _INIT_SLOT)


def _replace(attributes: dict[str, Any]) -> None:
    set_attributes(io.FileIO, attributes)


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


class _Inherited(_Method):
    """A subclass's own methods come first. They reach the handle by `super()`, or by the name of the class."""

    def __init__(self, name: str) -> None:
        super().__init__(name)

        def method(raw: Any, /, *args: Any) -> Any:
            use = getattr(raw, "__dict__", {}).get(SUBCLASS_USES, {}).get(name)
            return use(*args) if use else self._real(raw, *args)

        self._method = method

    def __get__(self, raw: Any, cls: Any = None) -> Any:
        if raw is None:
            return self._method
        plain = super().__get__(raw)
        return types.MethodType(self._method, raw) if SUBCLASS_USES in raw.__dict__ else plain
