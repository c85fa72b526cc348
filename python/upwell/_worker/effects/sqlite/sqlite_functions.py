"""Defines a connection's `random()` and `randomblob()` by SQLite's own interface, and learns which rows it changes.

Python's cannot say that a function is innocuous, as those are. A schema that is not trusted could not use it.
"""

from __future__ import annotations

import _sqlite3
import ctypes
import threading
from collections.abc import Callable
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_ssize_t, c_void_p
from typing import Any

_UTF8_AND_INNOCUOUS = 1 | 0x200000
_COPY_IT = c_ssize_t(-1)
_LENGTH_LIMIT, _BUSY, _WRITING = 0, 5, 2
_MAX_CHANGED_ROWS = 16

_library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
_functions: dict[tuple[int, int], Callable[..., Any]] = {}
"""By the address of a connection and the number of arguments, until another connection has that address.

SQLite could say when one is closed. But an exception may be on its way just then, and a callback would swallow it.
"""
_changed_rows: dict[int, dict[tuple[str, int], None]] = {}
"""By the address of a connection too."""
_opening = threading.local()


def can_define() -> bool:
    """Not if this Python has SQLite built in, and hides it."""
    return hasattr(_library, "sqlite3_auto_extension")


def open_with(connect: Callable[[], Any], integer: Callable[[], int], blob: Callable[[int], bytes]) -> Any:
    _library.sqlite3_auto_extension(_define)  # It does nothing a second time.
    _opening.functions = (b"random", 0, integer), (b"randomblob", 1, blob)
    try:
        return connect()
    finally:
        _opening.functions = ()


def last_opened() -> int:
    """The address of this thread's latest connection, or 0 if that is hidden."""
    return getattr(_opening, "database", 0)


def watch_rows(database: int) -> None:
    """Ahead of a transaction. The connection must be open."""
    _changed_rows[database] = {}
    _ask("update_hook", c_void_p, c_void_p(database), _note_row, c_void_p(database))


def flush(database: int) -> bool:
    """Does all of a commit that may wait for readers. Returns False if its timeout has passed."""
    return bool(_ask("db_cacheflush", c_int, c_void_p(database)) != _BUSY)


def is_writing(database: int) -> bool:
    """Whether it is known to have the write lock of its main file."""
    if not hasattr(_library, "sqlite3_txn_state"):
        return bool(changed_rows(database))
    return bool(_ask("txn_state", c_int, c_void_p(database), b"main") == _WRITING)


def run(database: int, text: str) -> bool:
    """No row reaches Python's converters. Returns whether it has succeeded."""
    return not _ask("exec", c_int, c_void_p(database), text.encode(), None, None, None)


def has_open_blob(database: int) -> bool:
    """SQLite lists one as a statement that has no text."""
    statement = None
    while statement := _ask("next_stmt", c_void_p, c_void_p(database), c_void_p(statement)):
        if not _ask("sql", c_void_p, c_void_p(statement)):
            return True
    return False


def changed_rows(database: int) -> list[tuple[str, int]]:
    """The first few since then, each by its table and its number."""
    return list(_changed_rows.get(database, ()))


@CFUNCTYPE(None, c_void_p, c_int, c_char_p, c_char_p, c_int64)  # type: ignore[untyped-decorator]
def _note_row(database: int, _action: int, schema: bytes, table: bytes, row: int) -> None:
    if schema == b"main":
        (rows := _changed_rows[database])[table.decode(errors="replace"), row] = None
        if len(rows) >= _MAX_CHANGED_ROWS:
            _ask("update_hook", c_void_p, c_void_p(database), None, None)


def _ask(name: str, returns: Any, *args: Any) -> Any:
    function = getattr(_library, f"sqlite3_{name}")
    function.restype = returns
    return function(*args)


@CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p)  # type: ignore[untyped-decorator]
def _define(database: int, _error: int, _interface: int) -> int:
    for name, arguments, function in getattr(_opening, "functions", ()):
        _functions[database, arguments], _opening.database = function, database
        what = c_char_p(name), arguments, _UTF8_AND_INNOCUOUS, None
        _library.sqlite3_create_function(c_void_p(database), *what, _call, None, None)
    return 0


@CFUNCTYPE(None, c_void_p, c_int, POINTER(c_void_p))  # type: ignore[untyped-decorator]
def _call(address: int, count: int, values: Any) -> None:
    context = c_void_p(address)
    database = _ask("context_db_handle", c_void_p, context)
    function = _functions[database, count]
    if not count:
        _ask("result_int64", None, context, c_int64(function()))
        return
    size = _ask("value_int64", c_int64, c_void_p(values[0]))
    if size > _ask("limit", c_int, c_void_p(database), _LENGTH_LIMIT, -1):
        _ask("result_error_toobig", None, context)
    else:
        drawn = function(size)
        _ask("result_blob", None, context, drawn, len(drawn), _COPY_IT)
