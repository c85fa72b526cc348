"""Finds the globals and the classes that travel with a class's methods."""

from __future__ import annotations

import functools
import gc
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

_MAX_ITEMS = 1000
"""Of all the containers that are searched for functions."""
_WRAPPERS = {
    property: ("fget", "fset", "fdel"),
    classmethod: ("__func__",),
    staticmethod: ("__func__",),
    functools.cached_property: ("func",),
}


def is_method(attribute: Any) -> bool:
    return type(attribute) is FunctionType or type(attribute) in _WRAPPERS


def namespaces_of(attributes: Iterable[Any]) -> dict[str, list[dict[str, Any]]]:
    """By the name of each that they use, or that the functions among those do."""
    found: dict[str, list[dict[str, Any]]] = {}
    seen, left, room = set(), list(attributes), _MAX_ITEMS
    while left:
        if type(it := left.pop()) in (list, tuple, dict) and len(it) <= room:
            room -= len(it)
            left += it.values() if type(it) is dict else it
        elif type(it) is not FunctionType:
            left += (getattr(it, name) for name in _WRAPPERS.get(type(it), ()))
        elif it not in seen and not cloudpickle._should_pickle_by_reference(it):
            seen.add(it)
            left += map(cloudpickle._get_cell_contents, it.__closure__ or ())
            for name in cloudpickle._extract_code_globals(it.__code__):
                found.setdefault(name, []).append(it.__globals__)
                left.append(it.__globals__.get(name))
    return found


def unused_by(user: type, classes: set[type]) -> set[type]:
    """Of those that have travelled with it, the ones that only its type hints have brought."""
    unused, seen, left = classes.copy(), {}, list[Any]([user])
    while left and unused:
        if not gc.is_tracked(it := left.pop()) or id(it) in seen or issubclass(type(it), ModuleType):
            continue
        seen[id(it)] = it
        if issubclass(type(it), type):
            if it in classes:
                unused.discard(it)
                left += type(it), it.__bases__, *(part for name, part in vars(it).items() if name != "__annotations__")
        elif type(it) is not FunctionType:
            left += gc.get_referents(it)
        elif not cloudpickle._should_pickle_by_reference(it):
            left += it.__closure__, it.__defaults__, it.__kwdefaults__, vars(it)
            left += map(it.__globals__.get, cloudpickle._extract_code_globals(it.__code__))
    return unused
