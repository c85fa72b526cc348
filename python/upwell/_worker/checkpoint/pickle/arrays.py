"""What a checkpoint must know about NumPy, whose own pickles part a view from whatever it looks into."""

from __future__ import annotations

import array as arrays
import bisect
import importlib
import mmap
import operator
import pickle
import sys
import types
from collections.abc import Iterator
from typing import Any

from upwell._core.canonical.forms import Reduced
from upwell._native import address_of

LENDERS = bytearray, arrays.array, mmap.mmap
"""A view of one of these is saved as that, and a place in it."""
_INNER_HOLDERS = "opt", "stat"


class Buffer(bytearray):
    """The memory of a restored array. Nothing else has it, so it is no lender."""


def reduce_alone(array: Any) -> Any:
    """As far as can be told without the others."""
    if type(owner := _owner_of(array)) in LENDERS and _is_raw(array):
        return _as_view(array, owner, _address(array) - address_of(owner))
    if type(array) is not sys.modules["numpy"].ndarray or array.flags.forc or not _is_raw(array):
        return NotImplemented
    if 0 in array.strides and not array.flags.writeable:
        distinct = array[tuple(slice(None if stride else 1) for stride in array.strides)].copy()
        return sys.modules["numpy"].broadcast_to, (distinct, array.shape)
    copy = array.copy("K")  # The results of arithmetic keep the order of its axes.
    copy.flags.writeable = array.flags.writeable
    return copy.__reduce_ex__(pickle.HIGHEST_PROTOCOL)


class SharedMemory:
    """The stretches of memory that these arrays have in common, with each other or with `holders`, if they are written.

    They are known by their addresses, since a `__getstate__` may give new views each time that it is asked.
    """

    def __init__(self, arrays: list[Any], holders: list[Any]) -> None:
        owners = list(map(_owner_of, arrays))
        foreign = [array for array, owner in zip(arrays, owners, strict=True) if not _is_self_contained(owner)]
        self._stretches: list[_Stretch] = []
        if foreign or len(set(map(id, owners))) < len(owners):
            self._stretches = list(filter(_Stretch.is_shared, _stretches(arrays)))
        written = [(array, _address(array)) for array in foreign if array.flags.writeable] if holders else []
        fields = (field for holder in holders if written for field in _fields_of(holder, holder))
        self._fields = [field for field in fields if any(field[0] <= start < field[1] for _, start in written)]
        viewed = {id(owner) for array, owner in zip(arrays, owners, strict=True) if _is_object_view(array, owner)}
        self._object_arrays = viewed.intersection(map(id, arrays))

    def __bool__(self) -> bool:
        return bool(self._stretches or self._fields or self._object_arrays)

    def reduce(self, array: Any) -> Any:
        if id(owner := _owner_of(array)) in self._object_arrays and _is_object_view(array, owner):
            place = (_address(array) - _address(owner)) // array.itemsize
            return _object_view, (owner, place, array.shape, array.strides, array.flags.writeable)
        if not _is_raw(array):
            return NotImplemented
        for field in self._fields:
            if _is_in(array, field):
                return _as_view(array, field[2], _address(array) - field[0])
        start, end = _bounds(array)
        place = bisect.bisect(self._stretches, start, key=lambda stretch: stretch.start) - 1
        if place < 0 or end > (stretch := self._stretches[place]).end:
            return NotImplemented
        for other in stretch.arrays:
            if type(lender := _owner_of(other)) in LENDERS:
                return _as_view(array, lender, _address(array) - address_of(lender))
        return _as_view(array, stretch, _address(array) - stretch.start)


def reduce_owner(array: Any) -> Any:
    """Only an array that owns its memory can be resized, which costs a restore one more copy."""
    return _owner, (Reduced(array.__reduce_ex__(pickle.HIGHEST_PROTOCOL)),)


def _owner(array: Any) -> Any:
    copy = array.copy("K")
    copy.flags.writeable = array.flags.writeable
    return copy


def reduce_record(record: Any) -> Any:
    """An element of a structured array is a view of it."""
    return NotImplemented if record.base is None else (operator.getitem, (sys.modules["numpy"].asarray(record), ()))


def _is_object_view(array: Any, owner: Any) -> bool:
    is_view = owner is not array and type(owner) is type(array) and array.size
    return bool(is_view and array.dtype.kind == owner.dtype.kind == "O" and owner.flags.c_contiguous)


def _object_view(owner: Any, place: int, shape: Any, strides: Any, is_writable: bool) -> Any:
    as_strided = importlib.import_module("numpy.lib.stride_tricks").as_strided
    view = as_strided(owner.reshape(-1)[place:], shape, strides, writeable=is_writable)
    view.base.base = owner  # So that the next checkpoint finds it.
    return view


def _is_self_contained(owner: Any) -> bool:
    return type(owner) in (Buffer, bytes) or isinstance(owner, sys.modules["numpy"].ndarray)


def _fields_of(holder: Any, source: Any) -> Iterator[tuple[int, int, Reduced]]:
    """The arrays of an extension's object, such as MuJoCo's `data.qpos`: their bounds, and how to get each again."""
    for name, descriptor in vars(type(holder)).items():
        field: Any = getattr(holder, name, None) if isinstance(descriptor, property) else None
        if type(field) is sys.modules["numpy"].ndarray and _is_raw(field) and field.flags.c_contiguous:
            yield *_bounds(field), Reduced((getattr, (source, name)))
        elif name in _INNER_HOLDERS:
            yield from _fields_of(field, Reduced((getattr, (source, name))))


def _is_in(array: Any, field: tuple[int, int, Reduced]) -> bool:
    return field[0] <= _address(array) < field[1] and _bounds(array)[1] <= field[1]


def _as_view(array: Any, memory: Any, offset: int) -> tuple[Any, ...]:
    arguments = type(array), memory, offset, array.dtype, array.shape, array.strides, array.flags.writeable
    return _view, arguments, getattr(array, "__dict__", None) or None, None, None, _set_attributes


class _Stretch:
    """It is pickled once, as its bytes. It keeps its arrays, so its addresses stay good."""

    def __init__(self, start: int) -> None:
        self.start = self.end = start
        self.arrays: list[Any] = []

    def is_shared(self) -> bool:
        return len(self.arrays) > 1 and any(array.flags.writeable for array in self.arrays)

    def __reduce__(self) -> tuple[Any, ...]:
        layout = {"version": 3, "typestr": "|u1", "shape": (self.end - self.start,), "data": (self.start, False)}
        data = sys.modules["numpy"].asarray(types.SimpleNamespace(__array_interface__=layout, owner=self))
        return memoryview, (pickle.PickleBuffer(data),)


def _stretches(arrays: list[Any]) -> Iterator[_Stretch]:
    stretch = _Stretch(0)
    placed = [(_bounds(array), array) for array in arrays if _is_raw(array)]
    for (start, end), array in sorted(placed, key=lambda pair: pair[0]):
        if start >= stretch.end:
            yield stretch
            stretch = _Stretch(start)
        stretch.end = max(stretch.end, end)
        stretch.arrays.append(array)
    yield stretch


def _is_raw(array: Any) -> bool:
    """Whether it has bytes, and they mean the same in another process."""
    return bool(array.size) and not array.dtype.hasobject


def _owner_of(holder: Any) -> Any:
    """A Cython array is its own base, and its view's base is that array."""
    passed: list[Any] = []
    while not any(holder is each for each in passed):
        passed.append(holder)
        lender = holder.obj if type(holder) is memoryview else getattr(holder, "base", None)
        if lender is None or (type(holder).__name__ == "array" and not hasattr(holder, "dtype")):
            break
        holder = lender
    return holder


def _address(array: Any) -> int:
    return int(array.__array_interface__["data"][0])


def _bounds(array: Any) -> tuple[int, int]:
    """The addresses of its first byte, and of the one after its last."""
    start = end = _address(array)
    for length, stride in zip(array.shape, array.strides, strict=True):
        start, end = start + min(0, (length - 1) * stride), end + max(0, (length - 1) * stride)
    return start, end + array.itemsize


def _view(kind: Any, memory: Any, offset: int, dtype: Any, shape: Any, strides: Any, is_writable: bool) -> Any:
    array = importlib.import_module("numpy").ndarray(shape, dtype, memory, offset, strides)
    array.flags.writeable = is_writable
    return array if kind is type(array) else array.view(kind)


def _set_attributes(array: Any, attributes: dict[str, Any]) -> None:
    vars(array).update(attributes)
