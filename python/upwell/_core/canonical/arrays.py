"""NumPy's pickles tell of strides and padding, and those of pandas of how a table came to have its columns."""

from __future__ import annotations

import pickle
import sys
from typing import Any

from upwell._core.canonical.forms import Reduced, Reducer, StandIn, compared_as
from upwell._core.process import process

_REORDERED_LIMIT_BYTES = 16 << 20
"""A larger array in another order than C's is not copied just to be compared. A recovery keeps its order."""
_PADDED_CODES = "VgG"  # Records, and real and complex long doubles.
_CACHING_BASES = "ExtensionArray", "ExtensionDtype"
_X87_MANTISSA_BITS, _X87_BYTES = 63, 10


def reducer_for(kind: type) -> Reducer | None:
    if (numpy := sys.modules.get("numpy")) is None:
        return None
    if kind is numpy.ndarray:
        return _reduce_array
    if kind in (numpy.void, numpy.longdouble, numpy.clongdouble) or kind.__name__ in ("recarray", "record"):
        return _reduce_padded if kind.__module__.startswith("numpy") else None
    if (kind.__module__, kind.__name__) == ("pandas.core.internals.managers", "BlockManager"):
        return _reduce_columns
    if kind.__module__.startswith("pandas.") and any(base.__name__ in _CACHING_BASES for base in kind.__mro__):
        return _reduce_without_cache
    return None


def _reduce_array(array: Any, stand_in: StandIn) -> Any:
    if array.dtype.char in _PADDED_CODES and (reduced := _reduce_padded(array, stand_in)) is not NotImplemented:
        return reduced
    if array.flags.c_contiguous or array.dtype.hasobject or not process.is_worker:
        return NotImplemented
    make, arguments, *rest = reduced = array.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if rest and not array.flags.f_contiguous:
        # NumPy has made a copy in C's order, in a form of its own. This one has the usual form, and loads writable too.
        make, arguments, *rest = array.copy().__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        return reduced if rest else (make, (bytearray(arguments[0]), *arguments[1:]))
    if array.nbytes > _REORDERED_LIMIT_BYTES:
        return reduced
    return compared_as(stand_in(array.copy()), Reduced(reduced))


def _reduce_padded(value: Any, stand_in: StandIn) -> Any:
    if not process.is_worker or not _has_padding(value.dtype):
        return NotImplemented
    meaning = type(value), value.dtype, _written_parts(sys.modules["numpy"].asarray(value))
    return compared_as(stand_in(meaning), Reduced(value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)))


def _has_padding(dtype: Any) -> bool:
    if dtype.names is None:
        return dtype.char in "gG" and sys.modules["numpy"].finfo(dtype).nmant == _X87_MANTISSA_BITS
    fields = [dtype[name] for name in dtype.names]
    has_gaps = sum(field.itemsize for field in fields) < dtype.itemsize
    return not dtype.hasobject and (has_gaps or any(_has_padding(field.base) for field in fields))


def _written_parts(array: Any) -> Any:
    if array.dtype.names is not None:
        return [array[name].copy() for name in array.dtype.names], array.shape
    if array.dtype.char == "G":
        return array.real.copy(), array.imag.copy()
    return array.reshape(-1, 1).copy().view("u1")[:, :_X87_BYTES].copy(), array.shape


def _reduce_columns(manager: Any, _: StandIn) -> Any:
    """Columns of one type are in one block or in several, and blocks in any order, as they happened to be added."""
    if not process.is_worker:
        return NotImplemented
    kind, (blocks, *rest) = manager.consolidate().__reduce__()
    return kind, (tuple(sorted(blocks, key=lambda block: block.mgr_locs.as_array[:1].tolist())), *rest)


def _reduce_without_cache(value: Any, _: StandIn) -> Any:
    """The attributes of such a column or type include each property that happens to have been read."""
    make, arguments, state, *rest = (*value.__reduce_ex__(pickle.HIGHEST_PROTOCOL), None)[:5]
    if type(state) is dict:
        state = _uncached(state)
    elif type(state) is tuple and state and type(state[-1]) is dict:
        attributes = _uncached(state[-1])
        if sys.modules["pandas"].__version__.startswith(("1.", "2.")):
            # These load no state without its attributes, and some of theirs only repeat that the class has None.
            nothings = {name for name, it in attributes.items() if it is None is getattr(type(value), name, ...)}
            state = *state[:-1], {name: it for name, it in attributes.items() if name not in nothings}
        else:
            state = (*state[:-1], attributes) if attributes else state[:-1]
    return make, arguments, state or None, *rest


def _uncached(attributes: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in attributes.items() if name != "_cache"}
