"""Tells whether a value has changed within one process, without running any of the user's code or keeping it alive."""

from __future__ import annotations

import contextlib
import ctypes
import gc
import itertools
import logging
import sys
import zlib
from collections.abc import Iterable
from types import BuiltinFunctionType, MethodType, MethodWrapperType
from typing import Any

from upwell._worker.checkpoint.pickle import origins, scopes

_MAX_OBJECTS = 128
"""So many are opened for one value, outermost first."""
_MAX_ITEMS = 1024
"""Of a longer container, only the length and the latest items count."""
_MAX_BUFFER_BYTES = 64 << 10
_OPEN = frozenset({dict, list, tuple, set, frozenset, MethodType, BuiltinFunctionType, MethodWrapperType})
_OF_THREADS = frozenset({"threading", "_thread", "queue", "_queue"})
_OF_THE_PROCESS = "upwell", "os"


def fingerprint(value: Any) -> int:
    marks = _marks([value])
    pending = [value] if _may_change(value) else []
    for each in itertools.islice(pending, _MAX_OBJECTS):
        mark, parts = _open(each)
        marks += mark, *_marks(parts)
        pending += [it for it in parts[:_MAX_OBJECTS] if type(it) not in scopes.ATOMS and _may_change(it)]
    return hash(tuple(marks))


def _marks(values: Iterable[Any]) -> list[object]:
    return [it if type(it) in scopes.ATOMS else id(it) for it in values]


def _may_change(value: Any) -> bool:
    """A library's object that is hashed by its value can only fill its caches, as a path does. Nor does a logger say
    anything to the code that uses it."""
    kind: Any = type(value)
    if kind in _OPEN:
        return True
    if kind in scopes.ATOMS or scopes.is_code(value) or issubclass(kind, logging.Logger):
        return False
    is_value = kind.__hash__ not in (None, object.__hash__) and not origins.is_users(kind)
    return not is_value and origins.package_of(kind.__module__) not in _OF_THE_PROCESS


def _open(value: Any) -> tuple[object, list[Any]]:
    """What it holds in itself, and the objects that it refers to."""
    kind: Any = type(value)
    if kind is dict:
        return len(value), [it for pair in itertools.islice(reversed(value.items()), _MAX_ITEMS) for it in pair]
    if kind in (list, tuple, set, frozenset):
        items = list(itertools.islice(reversed(value) if kind in (list, tuple) else value, _MAX_ITEMS))
        # A pool of threads, or of their queues, is no data. If they race, that is noticed in its own way.
        return len(value) - len(items), [it for it in items if type(it).__module__ not in _OF_THREADS]
    with contextlib.suppress(AttributeError):
        object.__getattribute__(value, "__dict__")  # Or else Python might make it later, which is no change.
    return zlib.crc32(_fields_of(value)), gc.get_referents(value)[-_MAX_ITEMS:]


def _fields_of(value: Any) -> Any:
    """A native object, such as a counter or a generator of random numbers, keeps its state in these."""
    kind = type(value)
    if kind is getattr(sys.modules.get("numpy"), "ndarray", None):
        return value.flat[: _MAX_BUFFER_BYTES // max(value.itemsize, 1)].tobytes()
    if kind is bytearray:
        return value[:_MAX_BUFFER_BYTES]
    header_bytes = object.__basicsize__
    fields = bytearray(ctypes.string_at(id(value) + header_bytes, kind.__basicsize__ - header_bytes))
    if (weak_at := kind.__weakrefoffset__ - header_bytes) >= 0:
        del fields[weak_at : weak_at + ctypes.sizeof(ctypes.c_void_p)]
    return fields
