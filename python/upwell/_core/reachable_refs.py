"""Finds the refs and handles that a `multiprocessing.Process` may come to use, from its arguments and its code."""

from __future__ import annotations

import gc
import heapq
from types import FrameType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from upwell._core.sources import ownership
from upwell._native import ObjectRef

_MAX_SEARCHED = 20_000
"""Objects. A data set may be among the arguments."""


def refs_within(root: object) -> list[ObjectRef[Any]]:
    """What lies in large containers comes last."""
    seen, left, budget = {id(root): root}, [(1, 0, root)], _MAX_SEARCHED
    while left and budget:
        breadth, _, whole = heapq.heappop(left)
        budget -= len(parts := _parts_of(whole)[:budget])
        for part in parts:
            if id(part) not in seen and (gc.is_tracked(part) or type(part) in (ObjectRef, tuple, dict)):
                seen[id(part)], length = part, len(part) if type(part) in (list, tuple, dict, set) else 1
                heapq.heappush(left, (breadth * length, len(seen), part))
    return [it for it in seen.values() if type(it) is ObjectRef]


def _parts_of(value: Any) -> list[Any]:
    """Of code, only the user's is followed, and only to the variables that it names."""
    if type(value) is FunctionType:
        parts = [value.__closure__, value.__defaults__, value.__kwdefaults__]
        if _is_users(value.__code__.co_filename):
            named = list(map(value.__globals__.get, cloudpickle._extract_code_globals(value.__code__)))
            modules = [it for it in named if type(it) is ModuleType and _is_users(ownership.file_of(it))]
            parts += [*named, *(vars(it).get(name) for it in modules for name in value.__code__.co_names)]
        return parts
    if issubclass(type(value), type):
        own = vars(value).values()
        is_users = any(type(it) is FunctionType and _is_users(it.__code__.co_filename) for it in own)
        return [*own, *value.__bases__] if is_users or vars(value).get("__module__") == "__main__" else []
    return [] if issubclass(type(value), ModuleType | FrameType) else gc.get_referents(value)


def _is_users(file: str) -> bool:
    return (
        bool(file) and not file.startswith("<frozen") and (ownership.is_own(file, None) or ownership.is_unpacked(file))
    )
