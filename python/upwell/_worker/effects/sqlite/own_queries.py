"""What the engine itself asks of a user's connection."""

from __future__ import annotations

import _sqlite3
import os
import threading
from typing import Any, NamedTuple

OWN = "/* upwell */"
"""Begins each such statement, which the user's trace leaves out."""


class _Thread(threading.local):
    is_fetching = False


_thread = _Thread()


class TextFactory(NamedTuple):
    """In place of the user's, which may make anything of a text, or raise."""

    users: Any

    def __call__(self, text: bytes) -> Any:
        return text if _thread.is_fetching else self.users(text)


def query(connection: Any, text: str) -> list[Any]:
    outer, _thread.is_fetching = _thread.is_fetching, True
    try:
        return _sqlite3.Cursor(connection).execute(f"{OWN} {text}").fetchall()
    finally:
        _thread.is_fetching = outer


def text_of(value: Any) -> str:
    """Whatever the connection's `text_factory` has made of it."""
    return os.fsdecode(bytes(value)) if isinstance(value, bytes | bytearray) else str(value or "")


def quoted(name: str | bytes) -> str:
    return '"{}"'.format(text_of(name).replace('"', '""'))


def databases_of(connection: Any) -> dict[str, str]:
    """Each with its path, which is empty if it ends with the connection."""
    if is_strict := connection.text_factory is str:  # A path need not be UTF-8.
        connection.text_factory = bytes.decode
    try:
        return {text_of(name): text_of(path) for _, name, path in query(connection, "pragma database_list")}
    finally:
        if is_strict:
            connection.text_factory = str


def is_in_transaction(connection: Any) -> bool:
    """In SQLite's own view, which lacks what a replay holds back."""
    return bool(_sqlite3.Connection.in_transaction.__get__(connection))


def is_busy(error: Exception | None) -> bool:
    return isinstance(error, _sqlite3.OperationalError) and "locked" in str(error)
