"""Objects of the standard library that do not pickle, or that cloudpickle would part from what they look into."""

from __future__ import annotations

import collections
import contextvars
import gc
import logging
import pickle
import struct
import types
import weakref
from collections.abc import Callable
from typing import Any

from upwell._native import address_of
from upwell._worker.checkpoint.pickle.arrays import LENDERS


def _view_of(method: Any) -> Callable[[Any], Any]:
    return lambda view: (method, tuple(gc.get_referents(view)))


def _proxy_of(mapping: Any) -> Any:
    return types.MappingProxyType(mapping)


def _reduce_weak_reference(reference: Any) -> tuple[Any, ...]:
    target = reference()
    return (_dead_reference, ()) if target is None else (weakref.ref, (target, reference.__callback__))


def _dead_reference() -> Any:
    return weakref.ref(set())


def _reduce_weak_table(table: Any) -> tuple[Any, ...]:
    return type(table), (), None, None, iter(list(table.items()))


def _reduce_context_variable(variable: Any) -> tuple[Any, ...]:
    """Its default and its value, each in a list that is empty if it has none."""
    contexts = contextvars.Context(), contextvars.copy_context()
    default, value = ([found] if (found := _value_in(it, variable)) is not it else [] for it in contexts)
    return _context_variable, (variable.name, default, value)


def _value_in(context: contextvars.Context, variable: Any) -> Any:
    try:
        return context.run(variable.get)
    except LookupError:
        return context


def _context_variable(name: str, default: list[Any], value: list[Any]) -> Any:
    variable: Any = contextvars.ContextVar(name, **{"default": it for it in default})  # noqa: B035
    for it in value:
        variable.set(it)
    return variable


def _reduce_memory_view(view: memoryview) -> tuple[Any, ...]:
    if type(view.obj) in LENDERS and view.c_contiguous and view.nbytes:
        lender, offset = view.obj, address_of(view) - address_of(view.obj)
    elif view.readonly:
        lender, offset = view.tobytes(), 0
    elif view.c_contiguous and type(view.obj).__name__ == "ndarray" and view.obj.flags.c_contiguous:  # type: ignore[attr-defined]
        lender, offset = view.obj, address_of(view) - address_of(view.obj)
    else:
        raise pickle.PicklingError("a memoryview would be parted from what it looks into")
    return _memory_view, (lender, offset, view.nbytes, view.format, view.shape, view.readonly)


def _memory_view(lender: Any, offset: int, size_bytes: int, format: Any, shape: Any, is_read_only: bool) -> memoryview:
    view = memoryview(lender).cast("B")[offset : offset + size_bytes]
    view = view.cast(format, shape) if size_bytes else view
    return view.toreadonly() if is_read_only else view


def _reduce_logger(logger: logging.Logger) -> Any:
    """One that `getLogger` did not make cannot be found by its name."""
    is_named = logging.root.manager.loggerDict.get(logger.name) is logger
    return NotImplemented if is_named else (logging.Logger, (logger.name,), vars(logger) | {"_cache": {}})


REDUCERS: dict[type, Callable[[Any], Any]] = {
    **{
        type(method(kind())): _view_of(method)
        for kind in (dict, collections.OrderedDict)
        for method in (kind.keys, kind.values, kind.items)
    },
    types.MappingProxyType: _view_of(_proxy_of),
    memoryview: _reduce_memory_view,
    weakref.ref: _reduce_weak_reference,
    weakref.WeakMethod: lambda method: (weakref.WeakMethod, (method(),)) if method() else (_dead_reference, ()),
    weakref.ProxyType: lambda proxy: (weakref.proxy, (proxy.__repr__.__self__,)),
    weakref.CallableProxyType: lambda proxy: (weakref.proxy, (proxy.__repr__.__self__,)),
    weakref.WeakKeyDictionary: _reduce_weak_table,
    weakref.WeakValueDictionary: _reduce_weak_table,
    contextvars.ContextVar: _reduce_context_variable,
    logging.Logger: _reduce_logger,
    struct.Struct: lambda layout: (struct.Struct, (layout.format,)),
}
