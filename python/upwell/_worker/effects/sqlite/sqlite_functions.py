"""Defines a connection's `random()` and `randomblob()` by SQLite's own interface, and asks what Python cannot.

Python's cannot say that a function is innocuous, as those are. A schema that is not trusted could not use it.
"""

from __future__ import annotations

import _sqlite3
import ctypes
import os
import threading
from collections.abc import Callable
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_ssize_t, c_void_p
from typing import Any

_UTF8_AND_INNOCUOUS = 1 | 0x200000
_COPY_IT = c_ssize_t(-1)
_LENGTH_LIMIT, _BUSY, _WRITING = 0, 5, 2
_PAGES_WRITTEN = 9

_library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
_functions: dict[tuple[int, int], Callable[..., Any]] = {}
"""By the address of a connection and the number of arguments, until another connection has that address.

SQLite could say when one is closed. But an exception may be on its way just then, and a callback would swallow it.
"""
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


def pages_written(database: int, *, resets: bool = False) -> int:
    """To all its files, since the count was last reset. The connection must be open."""
    count, highest = c_int(), c_int()
    _ask("db_status", c_int, c_void_p(database), _PAGES_WRITTEN, ctypes.byref(count), ctypes.byref(highest), resets)
    return count.value


def flush(database: int) -> bool:
    """Does all of a commit that may wait for readers. Returns False if its timeout has passed."""
    return bool(_ask("db_cacheflush", c_int, c_void_p(database)) != _BUSY)


def is_writing(database: int, schema: str = "main") -> bool | None:
    """Whether it has the write lock of that file. None before SQLite 3.34."""
    if not hasattr(_library, "sqlite3_txn_state"):
        return None
    return bool(_ask("txn_state", c_int, c_void_p(database), os.fsencode(schema)) == _WRITING)


def run(database: int, text: str) -> bool:
    """No row reaches Python's converters. Returns whether it has succeeded."""
    return not _ask("exec", c_int, c_void_p(database), text.encode(), None, None, None)


def has_open_blob(database: int) -> bool:
    """SQLite lists one as a statement that has no text. A thread that has the connection's mutex may be writing to
    one, and waiting for the very output snapshot that asks."""
    mutex, statement = c_void_p(_ask("db_mutex", c_void_p, c_void_p(database))), None
    if _ask("mutex_try", c_int, mutex):
        return True
    try:
        while statement := _ask("next_stmt", c_void_p, c_void_p(database), c_void_p(statement)):
            if not _ask("sql", c_void_p, c_void_p(statement)):
                return True
        return False
    finally:
        _ask("mutex_leave", None, mutex)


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
