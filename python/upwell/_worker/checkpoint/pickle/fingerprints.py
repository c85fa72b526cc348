"""Tells whether a value has changed within one process, without running any of the user's code or keeping it alive."""

from __future__ import annotations

import array
import contextlib
import contextvars
import ctypes
import gc
import io
import itertools
import logging
import os
import sys
import weakref
import zlib
from collections.abc import Iterable
from types import BuiltinFunctionType, MethodType, MethodWrapperType
from typing import Any, NamedTuple

from upwell._core.recording import exempted, unrecorded
from upwell._native import Outline
from upwell._worker.checkpoint.pickle import instances, origins, scopes

UNKNOWN = -1
"""No value has this fingerprint."""

_OPEN = frozenset({dict, list, tuple, set, frozenset, MethodType, BuiltinFunctionType, MethodWrapperType})
_OF_THREADS = frozenset({"threading", "_thread", "queue", "_queue"})
_OF_THE_PROCESS = "upwell", "os"
_TRANSPARENT = sys.stdlib_module_names | {"numpy", "upwell"}


class _Limits(NamedTuple):
    objects: int
    """So many are opened for one value, outermost first."""
    items: int
    """Of a longer container, only the length and the latest items count."""
    buffer_bytes: int
    total: int
    """Of items, among which each `_BYTES_IN_ITEM` of a buffer count as one."""


class _Found(NamedTuple):
    mark: int
    is_all: bool
    is_opaque: bool
    """Some part of it may keep state out of sight."""
    opened: list[Any]
    """The objects whose contents count. An earlier one refers to each."""


_GLANCE, _THOROUGH = _Limits(16, 64, 4 << 10, 128), _Limits(512, 4096, 1 << 20, 128 << 10)
_WHOLE = _Limits(4096, 256 << 10, 16 << 20, 512 << 10)
"""To compare more would take longer than an output snapshot."""
_BYTES_IN_ITEM = 64


def glance(value: Any) -> int:
    """A fingerprint of its outermost parts, and their latest items."""
    return _walk(value, _GLANCE).mark


def draw(outline: Outline, place: int, value: Any, *, is_wary: bool = False) -> int:
    """Has the outline change whenever the value's glance would, or its wary fingerprint. Returns the present one."""
    limits = _WHOLE if is_wary else _GLANCE
    found = _walk(value, limits)
    parts = [(it, limits.buffer_bytes if _contents_of(it, 0) else None) for it in found.opened]
    is_hidden = any(type(it) is contextvars.ContextVar or (size and not _owns_contents(it)) for it, size in parts)
    kinds = {type(it) for it in (value, *gc.get_referents(*found.opened))} - scopes.ATOMS
    is_hidden |= any(map(_is_librarys_value, kinds))  # An outline knows those by their addresses.
    outline.draw(place, None if is_hidden or type(value) in scopes.ATOMS else parts)  # Nothing keeps a long string.
    return UNKNOWN if is_wary and (found.is_opaque or not found.is_all) else found.mark


def _owns_contents(value: Any) -> bool:
    return type(value) in (bytearray, array.array) or (not _is_tensor(type(value)) and value.flags.owndata)


def is_seen_at_a_glance(value: Any) -> bool:
    return (found := _walk(value, _GLANCE)).is_all and not found.is_opaque


def fingerprint(value: Any) -> int:
    return _walk(value, _THOROUGH).mark


def wary_fingerprint(value: Any) -> int:
    """`UNKNOWN` unless all of it has been seen."""
    return found.mark if (found := _walk(value, _WHOLE)).is_all and not found.is_opaque else UNKNOWN


def _walk(value: Any, limits: _Limits) -> _Found:
    marks, room, is_all, has_opaque = [_mark_of([value])], limits.total, True, False
    pending, seen = [value] if _may_change(value) else [], {id(value)}
    for place, each in enumerate(pending):
        if place == limits.objects or room <= 0:
            return _Found(hash(tuple(marks)), False, has_opaque, pending[:place])
        if contents := _contents_of(each, limits.buffer_bytes):
            marks += zlib.crc32(contents[0]), (size_bytes := contents[1])
            room -= min(size_bytes, limits.buffer_bytes) // _BYTES_IN_ITEM
            is_all &= size_bytes <= limits.buffer_bytes
            continue
        mark, parts, length = _open(each, limits.items)
        marks += mark, _mark_of(parts)
        room, is_all = room - len(parts), is_all and length <= limits.items
        has_opaque |= (
            type(each) not in _OPEN and all(type(it) is dict or it is type(each) for it in parts) and is_opaque(each)
        )
        for part in () if scopes.ATOMS.issuperset(map(type, parts)) else parts:
            if len(pending) > limits.objects:
                break
            if id(part) not in seen and _may_change(part):
                seen.add(id(part))
                pending.append(part)
    return _Found(hash(tuple(marks)), is_all, has_opaque, pending)


def is_opaque(value: Any) -> bool:
    """An extension may keep state behind a pointer."""
    kind: Any = type(value)
    if kind.__hash__ is not object.__hash__ or scopes.is_code(value):
        return False
    return origins.package_of(instances.native_base_of(kind).__module__) not in _TRANSPARENT


def _is_tensor(kind: type) -> bool:
    return issubclass(kind, getattr(sys.modules.get("torch"), "Tensor", ()))


def _mark_of(values: Iterable[Any]) -> int:
    marks = tuple([it if type(it) in scopes.ATOMS else _identity_of(it) for it in values])
    return hash((marks, marks.count(-1)))  # Python hashes that as it does -2.


def _identity_of(value: Any) -> Any:
    """One that is never opened may have taken the address of the one that it has replaced."""
    if _is_librarys_value(type(value)) and not isinstance(value, weakref.ref):
        with contextlib.suppress(Exception):
            return id(value), _mark_of(value) if isinstance(value, tuple) else hash(value)
    return id(value)


def _is_librarys_value(kind: Any) -> bool:
    is_hashed_by_value = kind.__hash__ not in (None, object.__hash__) and kind not in _OPEN
    return (
        is_hashed_by_value and kind is not contextvars.ContextVar and not (origins.is_users(kind) or _is_tensor(kind))
    )


def _may_change(value: Any) -> bool:
    """A library's object that is hashed by its value can only fill its caches, as a path does. Nor does a logger say
    anything to the code that uses it."""
    kind: Any = type(value)
    if kind in _OPEN or kind is contextvars.ContextVar:
        return True
    if kind in scopes.ATOMS or scopes.is_code(value) or issubclass(kind, logging.Logger):
        return False
    return not _is_librarys_value(kind) and origins.package_of(kind.__module__) not in _OF_THE_PROCESS


def _open(value: Any, max_items: int) -> tuple[int, list[Any], int]:
    """What it holds in itself, the latest objects that it refers to, and how many there are in all."""
    kind: Any = type(value)
    if kind is dict:
        pairs = itertools.islice(reversed(value.items()), max_items)
        return len(value), list(itertools.chain.from_iterable(pairs)), len(value)
    if kind in (list, tuple, set, frozenset):
        items = list(itertools.islice(reversed(value) if kind in (list, tuple) else value, max_items))
        # A pool of threads, or of their queues, is no data. If they race, that is noticed in its own way.
        data = [it for it in items if type(it) in scopes.ATOMS or type(it).__module__ not in _OF_THREADS]
        if items and not data and _OF_THREADS.issuperset([type(it).__module__ for it in tuple(value)]):
            return 0, data, 0
        return len(value) - len(items), data, len(value)
    if kind is contextvars.ContextVar:
        return 0, [*gc.get_referents(value), value.get(scopes.ABSENT)], 1
    with contextlib.suppress(AttributeError):
        object.__getattribute__(value, "__dict__")  # Or else Python might make it later, which is no change.
    parts = gc.get_referents(value)
    return zlib.crc32(_fields_of(value)), parts[-max_items:], len(parts)


def _contents_of(value: Any, max_bytes: int) -> tuple[Any, int] | None:
    """The first bytes of an array, and how many it has."""
    kind = type(value)
    if kind is getattr(sys.modules.get("numpy"), "ndarray", None):
        if not (value.base if type(value.base) is kind else value).flags.owndata:
            return _read(value.__array_interface__["data"][0], min(value.nbytes, max_bytes)), value.nbytes
        flat = value.reshape(-1) if value.flags.c_contiguous else value.flat
        return flat[: max_bytes // max(value.itemsize, 1)].tobytes(), value.nbytes
    if kind in (bytearray, array.array):
        with memoryview(value) as view:
            return view[: max_bytes // view.itemsize].tobytes(), view.nbytes
    if _is_tensor(kind) and value.is_cpu and value.layout is sys.modules["torch"].strided:
        size = (storage := value.untyped_storage()).nbytes()
        return _read(storage.data_ptr(), min(size, max_bytes)), size
    return None


@exempted
@unrecorded()
def _read(address: int, size_bytes: int) -> bytes:
    """Borrowed memory may have been unmapped."""
    with contextlib.suppress(OSError), io.FileIO("/proc/self/mem") as memory:
        return os.pread(memory.fileno(), size_bytes, address)
    return b""


def _fields_of(value: Any) -> Any:
    """A native object, such as a counter or a generator of random numbers, keeps its state in these."""
    kind = type(value)
    header_bytes = object.__basicsize__
    fields = bytearray(ctypes.string_at(id(value) + header_bytes, kind.__basicsize__ - header_bytes))
    if (weak_at := kind.__weakrefoffset__ - header_bytes) >= 0:
        del fields[weak_at : weak_at + ctypes.sizeof(ctypes.c_void_p)]
    return fields
