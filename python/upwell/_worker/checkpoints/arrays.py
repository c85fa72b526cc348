"""What a checkpoint must know about NumPy, whose own pickles part a view from the array that it looks into."""

from __future__ import annotations

import bisect
import collections
import importlib
import pickle
import sys
import types
from collections.abc import Iterator
from typing import Any


class SharedMemory:
    """The stretches of memory that two or more of these arrays have in common, where a write could show it.

    They are known by their addresses, since a `__getstate__` may give new views each time that it is asked.
    """

    def __init__(self, arrays: list[Any]) -> None:
        by_owner = collections.defaultdict(list)
        for array in arrays:
            by_owner[id(_owner_of(array))].append(array)
        found = (stretch for kin in by_owner.values() if len(kin) > 1 for stretch in _stretches(kin))
        self._stretches = sorted(filter(_Stretch.is_shared, found), key=lambda stretch: stretch.start)

    def __bool__(self) -> bool:
        return bool(self._stretches)

    def reduce(self, obj: Any) -> Any:
        if type(obj) is sys.modules["numpy"].ndarray and _is_raw(obj):
            start, end = _bounds(obj)
            place = bisect.bisect(self._stretches, start, key=lambda stretch: stretch.start) - 1
            if place >= 0 and end <= (stretch := self._stretches[place]).end:
                offset = _address(obj) - stretch.start
                return _view, (stretch, offset, obj.dtype, obj.shape, obj.strides, obj.flags.writeable)
        elif (pandas := sys.modules.get("pandas")) and isinstance(obj, pandas.DataFrame | pandas.Series):
            # Its tables share memory only until one is written to, and its pickles forget which they are.
            return obj.copy().__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        return NotImplemented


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
    while (lender := holder.obj if type(holder) is memoryview else getattr(holder, "base", None)) is not None:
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


def _view(memory: memoryview, offset: int, dtype: Any, shape: Any, strides: Any, is_writable: bool) -> Any:
    array = importlib.import_module("numpy").ndarray(shape, dtype, memory, offset, strides)
    array.flags.writeable = is_writable
    return array
