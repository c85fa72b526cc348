"""Takes a value apart, so that two can be compared across processes, and the place where they differ be named.

Whole pickles would not do: they miss what pickling drops, and an extension's object may hold timers, as MuJoCo's do.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import numbers
import random
import sys
import types
import warnings
from collections.abc import Iterator
from typing import Any, NamedTuple

from upwell._core.serialization import Pickler
from upwell._native import digest

_SHOWN_CHARACTERS = 200
_SCALARS = numbers.Number, str, bytes, bytearray, types.NoneType
_CODE = type, types.FunctionType, types.MethodType, types.ModuleType


class Leaf(NamedTuple):
    digest: bytes
    shown: str


Leaf.__qualname__ = "Likeness"  # Its stored name: see crates/protocol/FORMATS.md.
Likeness = Leaf


def leaves(path: str, value: Any, ignore: set[str]) -> dict[str, Leaf]:
    """Of all the plain data that the value leads to, by paths such as `self.scores['best']`."""
    found: dict[str, Leaf] = {}
    seen: dict[int, Any] = {}  # With the values, since some are made here, and their IDs must not be used again.
    pending = collections.deque([(path, value)])
    while pending:
        path, value = pending.popleft()
        if path in ignore:
            continue
        if (data := _as_data(value)) is not NotImplemented:
            found[path] = Leaf(digest(Pickler().payload(data)), repr(value)[:_SHOWN_CHARACTERS])
        elif id(value) not in seen:
            seen[id(value)] = value
            pending += ((path + step, part) for step, part in _parts_of(value))
    return found


def difference(before: dict[str, Leaf], after: dict[str, Leaf]) -> str | None:
    """Says where the two first differ, if they do."""
    path = next(differing_paths(before, after), None)
    return None if path is None else describe(path, before, after)


def differing_paths(before: dict[str, Leaf], after: dict[str, Leaf]) -> Iterator[str]:
    for path in before | after:
        # Libraries leave private caches out of their pickles on purpose. If one mattered, later calls will show it.
        if not (before[path].digest == after[path].digest if path in before and path in after else "._" in path):
            yield path


def describe(path: str, before: dict[str, Leaf], after: dict[str, Leaf]) -> str:
    was, now = (sights[path].shown if path in sights else "missing" for sights in (before, after))
    return f"{path} was {was}, and is {now}"


def _as_data(value: Any) -> Any:
    if isinstance(value, (*_SCALARS, random.Random)):
        return value
    if isinstance(value, list | tuple | set | frozenset) and all(isinstance(item, _SCALARS) for item in value):
        return value
    if isinstance(value, set | frozenset) and all(map(_is_plain_key, value)):
        return sorted(map(repr, value))
    if hasattr(type(value), "tolist"):  # An array or a tensor.
        return value.tolist()
    if hasattr(type(value), "bit_generator"):
        return value.bit_generator.state
    return NotImplemented


def _is_plain_key(value: Any) -> bool:
    return isinstance(value, _SCALARS) or (isinstance(value, tuple) and all(map(_is_plain_key, value)))


def _parts_of(value: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(value, dict):
        for place, (key, item) in enumerate(value.items()):
            yield f"[{key!r}]" if _is_plain_key(key) else f"[key {place}]", item
    elif isinstance(value, list | tuple | collections.deque):
        yield from ((f"[{place}]", item) for place, item in enumerate(value))
    elif not isinstance(value, _CODE) and not type(value).__module__.startswith("upwell."):
        yield from ((f".{name}", item) for name, item in getattr(value, "__dict__", {}).items())
        if type(value).__module__.partition(".")[0] in sys.stdlib_module_names:
            if not hasattr(value, "__dict__") or isinstance(value, functools.partial):
                yield from _pickled_parts(value)
        else:
            yield from _slots_of(value)


def _pickled_parts(value: Any) -> Iterator[tuple[str, Any]]:
    """Of a date, a path, a counter or the like."""
    with contextlib.suppress(Exception), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        if isinstance(reduced := value.__reduce_ex__(4), tuple):
            yield ".parts", reduced[1:3]


def _slots_of(value: Any) -> Iterator[tuple[str, Any]]:
    for cls in type(value).__mro__:
        for name, slot in vars(cls).items() if "__slots__" in vars(cls) else ():
            if isinstance(slot, types.MemberDescriptorType):
                with contextlib.suppress(AttributeError):  # It is empty.
                    yield f".{name}", slot.__get__(value)
