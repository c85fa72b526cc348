"""Notices that a `functools.cache` holds what another process would not fill it with.

Such a result rests on an input of the task that asked first, or is an object that has changed since.
"""

from __future__ import annotations

import contextlib
import gc
import sys
import weakref
from types import FunctionType
from typing import Any

from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._native import Outline
from upwell._worker.checkpoint.pickle import caches, origins, scopes
from upwell._worker.checkpoint.pickle.fingerprints import UNKNOWN, draw, glance

_MAX_COMPARED, _MAX_GLANCED = 16, 256
"""Of a cache's results."""

_first: weakref.WeakKeyDictionary[Any, dict[Any, int]] = weakref.WeakKeyDictionary()
"""The fingerprints of each lasting cache's results: by `id` for those that are new, and then by entry."""
_outlines: weakref.WeakKeyDictionary[Any, Outline] = weakref.WeakKeyDictionary()
"""Of those caches, as they were when they were last found unchanged."""
_unrepeatable: weakref.WeakSet[Any] = weakref.WeakSet()
has_unrepeatable: set[Any] = _unrepeatable.data  # type: ignore[attr-defined]  # A weak set is slow to say so.


def watch(cached: Any) -> None:
    _first.setdefault(cached, {})


def note_fill(cached: Any, result: Any, has_read_inputs: bool) -> None:
    if process.actor or not (has_read_inputs or cached in _first):
        return
    with unrecorded(), contextlib.suppress(Exception):  # The call must not fail of this.
        _outlines.pop(cached, None)
        if has_read_inputs and not (origins.is_known(cached.__wrapped__) or caches.holds_descriptors(cached)):
            _unrepeatable.add(cached)
        elif cached in _first:
            _first[cached][id(result)] = glance(_state_of(result))
            if _has_local_class(result):
                _unrepeatable.add(cached)


def _has_local_class(result: Any) -> bool:
    """Such a class travels under an ID that is drawn by the first task to send it."""
    if isinstance(result, type):
        return getattr(sys.modules.get(result.__module__), result.__qualname__, None) is not result
    return "<locals>" in type(result).__qualname__ and not origins.is_known(type(result))


def rests_on_inputs(cached: Any) -> bool:
    return cached in _unrepeatable and cached.cache_info().currsize > 0


def any_rests_on_inputs(packages: set[str]) -> bool:
    return any(origins.package_of(it.__module__) in packages for it in _unrepeatable)


def has_changed_result(cached: Any) -> bool:
    _, misses, _, count = cached.cache_info()
    is_compared = 0 < count <= _MAX_GLANCED
    holders = [cached, *(it for it in gc.get_referents(cached) if type(it) is dict)] if is_compared else []
    if (outline := _outlines.get(cached)) and outline.changed(holders) == []:
        return False
    entries = [it for it in caches.entries_of(cached) if not scopes.is_constant(it[1])] if is_compared else []
    first, now, outline = _first.get(cached, {}), dict[Any, int](), Outline(holders, len(entries))
    for place, (key, result) in enumerate(entries):
        entry, state = (id(result), *map(id, key)), _state_of(result)
        if id(result) in first and misses == count:  # Or else another may have had that address.
            first[entry] = first[id(result)]
        if count <= _MAX_COMPARED:
            now[entry], now[entry, "thorough"] = glance(state), draw(outline, place, state, is_wary=True)
        else:
            now[entry] = draw(outline, place, state)
    if any(mark == UNKNOWN or first.get(entry, mark) != mark for entry, mark in now.items()):
        return True
    _first[cached], _outlines[cached] = now, outline
    return False


def _state_of(result: Any) -> Any:
    return result.__closure__ if type(result) is FunctionType else result
