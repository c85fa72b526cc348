"""The refs that cached code has captured.

The code holds them whenever it runs, and a worker's cache of it must not keep them. But a task may leave one in a
module, or with a thread. The worker finds that out as the collector would, by references that the code cannot account
for, and holds the refs for as long as there are any.
"""

from __future__ import annotations

import gc
import sys
import types
from typing import Any

from upwell._native import ObjectRef

_SHARED = type, types.ModuleType, types.FrameType
"""Unless it came with the code, one of these is the process's, and so is all that it leads to."""


class Captures:
    def __init__(self, code: tuple[Any, ...]) -> None:
        """Takes the function, and the definitions that came with it, in the tuple by which the cache has them."""
        self._code = code
        self._ways: dict[int, Any] = {}
        """The refs, and each object of the code's that leads to one."""
        self._counts: list[int] = []
        self._is_leaked = False
        self._survey()

    def refs(self) -> list[ObjectRef[Any]]:
        return [way for way in self._ways.values() if type(way) is ObjectRef]

    def are_leaked(self) -> bool:
        """Whether anything but the code leads to one of them."""
        if self._count() != self._counts:
            self._survey()
        return self._is_leaked

    def _count(self) -> list[int]:
        """Changes when a reference to one of the ways is made, dropped, or moved out of the code."""
        inner = sum(map(self._ways.__contains__, map(id, gc.get_referents(*self._ways.values()))))
        return [*map(sys.getrefcount, self._ways.values()), inner]

    def _survey(self) -> None:
        self._ways, inner = _ways_to_refs(self._code, self.refs())
        ours = 2  # That of `_ways`, and the argument of `getrefcount`.
        counts = {key: sys.getrefcount(self._ways[key]) - ours for key in self._ways}
        self._is_leaked = any(count > inner[key] for key, count in counts.items())
        self._ways = {key: self._ways[key] for key, count in counts.items() if count}
        self._counts = self._count()


def _ways_to_refs(code: tuple[Any, ...], earlier: list[ObjectRef[Any]]) -> tuple[dict[int, Any], dict[int, int]]:
    """Also returns how many references the code has to each."""
    own = {id(code[1]), *map(id, code[1])}
    found: dict[int, Any] = {id(ref): ref for ref in earlier}
    referrers: dict[int, list[int]] = {key: [] for key in found}
    pending: list[Any] = [code]
    while pending:
        parent = pending.pop()
        for child in gc.get_referents(parent):
            key, kind = id(child), type(child)
            if key in found:
                referrers[key].append(id(parent))
            elif kind is ObjectRef or key in own or _may_lead_to_refs(child):
                found[key], referrers[key] = child, [id(parent)]
                pending.append(child)
    ways: dict[int, Any] = {}
    keys = [key for key, value in found.items() if type(value) is ObjectRef]
    while keys:
        if (key := keys.pop()) in found and key not in ways:
            ways[key] = found[key]
            keys += referrers[key]
    return ways, {key: len(referrers[key]) for key in ways}


def _may_lead_to_refs(value: Any) -> bool:
    kind = type(value)
    if kind is types.FunctionType:
        return _may_lead_to_refs(value.__globals__)
    if kind is dict:
        name = value.get("__name__")
        return type(name) is not str or getattr(sys.modules.get(name), "__dict__", None) is not value
    # The collector does not track a tuple that has only refs in it.
    return kind is tuple or (gc.is_tracked(value) and not issubclass(kind, _SHARED))
