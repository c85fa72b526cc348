"""A library's objects that are nothing but their identity, such as `dataclasses.MISSING`. A copy would be another."""

from __future__ import annotations

import functools
import importlib
import sys
import types
from typing import Any

from upwell._worker.checkpoint.pickle import origins

_CACHED_CLASSES = 1024


def of_class(kind: type) -> dict[int, Any]:
    """By its `id`, the reduction of each. The user's own are saved with the variables that hold them."""
    return _search(kind, len(sys.modules) if kind is object else 0)


@functools.lru_cache(_CACHED_CLASSES)
def _search(kind: Any, _module_count: int) -> dict[int, Any]:
    found: dict[int, Any] = {}
    if kind.__reduce__ is not object.__reduce__ or kind.__base__ not in (object, None):
        return found
    for home in list(sys.modules) if kind is object else [kind.__module__]:
        module = sys.modules.get(home)
        if type(module) is types.ModuleType and home != "__main__" and not origins.is_users_module(home):
            for name, value in list(vars(module).items()):
                if type(value) is kind and (kind is object or getattr(value, "__dict__", None) == {}):
                    found.setdefault(id(value), (_sentinel, (home, name)))
    return found


def _sentinel(home: str, name: str) -> Any:
    return getattr(importlib.import_module(home), name)
