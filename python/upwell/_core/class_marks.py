"""Tells whether two versions of a class have the same parts.

Its *parts* are its attributes, and the globals that their functions use. Each has a *mark*, which is plain data, and is
the same for equal values in any process.
"""

from __future__ import annotations

import builtins
import contextlib
import gc
import itertools
import weakref
from collections.abc import Mapping
from types import FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from upwell._core.class_changes import Survey, received
from upwell._core.serialization import Pickler
from upwell._core.sources import ownership
from upwell._native import digest, pickle_simple

_MAX_HOOKED_BYTES = 1 << 20
"""An object with pickling hooks of the user's is marked by its fields, which may be far more than is ever sent."""
_METHODS = frozenset({FunctionType, classmethod, staticmethod, property})
_BUILTINS = frozenset(vars(builtins))

_serials = itertools.count(1)
_classes: weakref.WeakKeyDictionary[type, object] = weakref.WeakKeyDictionary()
_functions: weakref.WeakKeyDictionary[FunctionType, tuple[object, tuple[str, ...]] | None] = weakref.WeakKeyDictionary()
"""Each one's mark and the names of its globals, or None if it is imported. A function never changes its mark."""


def survey(attributes: Mapping[str, Any], *, has_code: bool = True) -> Survey:
    """Without code, it leaves out the methods and their globals, which are most of the work."""
    found = Survey({}, {}, {}, set())
    functions: list[FunctionType] = []
    for name, value in attributes.items():
        if type(value) in _METHODS:
            if not has_code:
                continue
        elif name[:2] == "__" or name == "_abc_impl":  # Python's own bookkeeping.
            continue
        count = len(functions)
        found.values[name], found.marks[name] = value, _mark_of(value, functions)
        if len(functions) > count:
            found.bearers.add(name)
    seen = set()
    for function in functions if has_code else ():
        if function not in seen and (known := _look_at(function)):
            seen.add(function)
            if function.__closure__:
                cells = map(cloudpickle._get_cell_contents, function.__closure__)
                functions += [it for it in cells if type(it) is FunctionType]
            namespace = function.__globals__
            for name in known[1]:
                if name in namespace or name not in _BUILTINS:
                    part = f"{namespace.get('__name__')}:{name}"
                    found.namespaces.setdefault(part, []).append(namespace)
                    if name in namespace and part not in found.values:
                        found.values[part], found.marks[part] = namespace[name], _mark_of(namespace[name], functions)
                    found.marks.setdefault(part, None)
    return found


def _mark_of(value: Any, functions: list[FunctionType]) -> object:
    """Adds the functions that it meets."""
    if (kind := type(value)) is FunctionType:
        if not (known := _look_at(value)):
            return value.__module__, value.__qualname__
        functions.append(value)
        return known[0]
    if kind is classmethod or kind is staticmethod:
        return kind.__name__, _mark_of(value.__func__, functions)
    if kind is property:
        return tuple([_mark_of(it, functions) for it in (value.fget, value.fset, value.fdel)])
    if kind is ModuleType:
        return value.__name__
    if issubclass(kind, type):
        return _name_of(value)
    if simple := pickle_simple(value):
        return simple
    try:
        return _MarkingPickler(functions).mark(value)
    except Exception:  # Its reader has put a lock there, say, or a hook keeps much out of its pickle.
        return id(value)


def _name_of(cls: type) -> object:
    """cloudpickle's ID is not asked for: in a worker, it depends on the order in which classes are given one."""
    if cls in received:
        return cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(cls)
    if (name := _classes.get(cls)) is None:
        serial = 0 if cloudpickle._should_pickle_by_reference(cls) else next(_serials)
        name = _classes[cls] = cls.__module__, cls.__qualname__, serial
    return name


def _look_at(function: FunctionType) -> tuple[object, tuple[str, ...]] | None:
    try:
        return _functions[function]
    except KeyError:
        _functions[function] = None  # Its closure may lead back to it.
    if not cloudpickle._should_pickle_by_reference(function) or function.__module__ == "__mp_main__":
        cells = list(map(cloudpickle._get_cell_contents, function.__closure__ or ()))
        mark = _mark_of([function.__code__, function.__defaults__, function.__kwdefaults__, cells], [])
        _functions[function] = mark, tuple(cloudpickle._extract_code_globals(function.__code__))
    return _functions[function]


class _Pieces(list[Any]):
    is_limited = False
    _size_bytes = 0

    def append(self, piece: Any) -> None:
        self.add_size(len(piece))
        super().append(piece)

    def add_size(self, size_bytes: int) -> None:
        self._size_bytes += size_bytes
        if self.is_limited and self._size_bytes > _MAX_HOOKED_BYTES:
            raise OverflowError


class _MarkingPickler(Pickler):
    """Leaves out globals and the attributes of classes, which are marked apart. Its pickles are only hashed."""

    def __init__(self, functions: list[FunctionType]) -> None:
        self._functions, self._pieces = functions, _Pieces()
        super().__init__(self._pieces)

    def mark(self, value: Any) -> bytes:
        payload = self.payload(value)
        self._pieces.add_size(sum(map(len, payload[2])))
        return digest(payload)

    def reducer_override(self, obj: Any) -> Any:
        if obj is list:
            return NotImplemented
        if type(obj) is FunctionType or issubclass(type(obj), type):
            return list, ([_mark_of(obj, self._functions)],)
        if _has_users_hook(type(obj)):  # It may change the object, which is in use.
            self._pieces.is_limited = True
            with contextlib.suppress(AttributeError):
                object.__getattribute__(obj, "__dict__")  # Or else Python might make it later.
            return list, (), gc.get_referents(obj)
        return super().reducer_override(obj)


def _has_users_hook(kind: type) -> bool:
    hooks = (getattr(kind, name, None) for name in ("__getstate__", "__reduce__", "__reduce_ex__"))
    files = (hook.__code__.co_filename for hook in hooks if type(hook) is FunctionType)
    return any(ownership.is_own(file, None) or ownership.is_unpacked(file) for file in files)
