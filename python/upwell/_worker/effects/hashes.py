"""Has a set come in the same order in every worker, though Python hashes some of its members by their addresses."""

from __future__ import annotations

import sys
from typing import Any

from upwell._native import find_objects, hash_none_by_constant, lay_out_set, number_plain_objects, set_layout


def install() -> None:
    if sys.version_info < (3, 12):
        _fix_hash_of_none()
    by_address = vars(object)["__hash__"]
    number_plain_objects(find_objects(lambda kind: issubclass(kind, type) or kind.__hash__ is by_address))


def _fix_hash_of_none() -> None:
    """As later versions have it. The tables that hold None already, or a tuple with it, are then made again."""
    tables = find_objects(lambda kind: issubclass(kind, dict | set | frozenset))
    hashes = [_hash_of_keys(table) for table in tables]
    hash_none_by_constant()
    is_settled = False
    # A frozen set's own hash changes once it is made again, and it may be a key of another table.
    while not is_settled:
        is_settled = True
        for place, table in enumerate(tables):
            if _hash_of_keys(table) != hashes[place]:
                _make_again(table)
                hashes[place], is_settled = _hash_of_keys(table), is_settled and not isinstance(table, frozenset)


def _hash_of_keys(table: Any) -> int | None:
    try:
        return hash(tuple(table))
    except TypeError:  # A weak reference that has died.
        return None


def _make_again(table: Any) -> None:
    if isinstance(table, dict):
        items = list(dict.items(table)) if type(table).__iter__ is dict.__iter__ else list(table.items())
        table.clear()
        table.update(items)
    else:
        lay_out_set(table, *set_layout(set(iter(table))))
