"""The order of sets, which `pop` and iteration show, and pickle does not keep."""

from __future__ import annotations

import collections
import contextlib
from collections.abc import Iterable, Iterator
from types import FunctionType
from typing import Any

from upwell._native import lay_out_set, set_layout

Layout = tuple[Any, list[Any], bytes]


def layouts_of(sets: Iterable[Any]) -> list[Layout]:
    return [(each, *set_layout(each)) for each in sets]


def lay_out(layouts: list[Layout]) -> None:
    for each, members, layout in layouts:
        lay_out_set(each, members, layout)


def follows_addresses(members: Any) -> bool:
    """Whether its order is an accident of this process, going by its first member."""
    return len(members) > 1 and _is_hashed_by_address(next(iter(members)))


def _is_hashed_by_address(value: Any) -> bool:
    kind: Any = type(value)
    if isinstance(value, tuple | frozenset):
        return any(map(_is_hashed_by_address, value))
    # A set of classes or of functions is a constant that things are looked up in.
    return kind.__hash__ is object.__hash__ and value is not None and not isinstance(value, type | FunctionType)


@contextlib.contextmanager
def hashing_early(classes: list[type]) -> Iterator[list[type]]:
    """In a cycle, unpickling puts an object in a set or a dict before giving it the attributes that its hash needs.

    Meanwhile such an object is hashed by its address. The list that this gives says if any was.
    """
    too_early: list[type] = []

    def tolerant(hash_of: Any) -> Any:
        def __hash__(self: Any) -> Any:
            try:
                return hash_of(self)
            except AttributeError:
                too_early.append(type(self))
                return id(self)

        return __hash__

    originals = {cls: vars(cls)["__hash__"] for cls in classes}
    for cls, original in originals.items():
        type.__setattr__(cls, "__hash__", tolerant(original))
    try:
        yield too_early
    finally:
        for cls, original in originals.items():
            type.__setattr__(cls, "__hash__", original)


def rehash(objects: Iterable[Any]) -> None:
    """A frozen set gets its hashes back with its layout."""
    for each in objects:
        for base in _TABLES:
            if isinstance(each, base):
                contents = list(base.items(each) if isinstance(each, dict) else base.__iter__(each))
                base.clear(each)
                for item in contents:
                    base.__setitem__(each, *item) if isinstance(each, dict) else base.add(each, item)
                break


_TABLES: tuple[Any, ...] = collections.OrderedDict, dict, set
