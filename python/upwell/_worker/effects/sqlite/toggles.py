"""A commit to a WAL is a store to shared memory, which leaves no proof outside the database. So it has one inside.

It sets or clears the header's suggested cache size, unless the user has given that a value. See `commits`.
"""

from __future__ import annotations

import _sqlite3
import contextlib
import functools
from typing import Any

from upwell._worker.effects.sqlite.own_queries import query

_SET = 509
"""About SQLite's default, in pages of the usual size, and a number that nobody would choose."""


def _ask(connection: Any, pragma: str) -> int:
    return int(query(connection, f"pragma main.{pragma}")[0][0])


@functools.cache
def _clear() -> int:
    """What a header that suggests nothing reads as."""
    with contextlib.closing(_sqlite3.Connection(":memory:")) as connection:
        return _ask(connection, "cache_size")


def read(connection: Any) -> int | None:
    """None if the field is the user's, this SQLite was built without its pragma, or an authorizer refuses that."""
    with contextlib.suppress(_sqlite3.Error, IndexError):
        return found if (found := _ask(connection, "default_cache_size")) in (_SET, _clear()) else None
    return None


def after(toggle: int) -> int:
    return _clear() if toggle == _SET else _SET


def write(connection: Any, toggle: int) -> bool:
    """Within the transaction. Returns whether it has."""
    if read(connection) is None:
        return False
    with contextlib.suppress(_sqlite3.Error, IndexError):
        own_size = _ask(connection, "cache_size")
        query(connection, f"pragma main.default_cache_size = {_SET if toggle == _SET else 0}")
        query(connection, f"pragma main.cache_size = {own_size}")
    return read(connection) == toggle


def hidden_from(rows: list[Any]) -> list[Any]:
    """Those of a pragma that gives the header's field, or the size that a connection has taken from it."""
    return [(_clear(),)] if rows == [(_SET,)] else rows
