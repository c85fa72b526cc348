"""What the engine itself asks of a user's connection."""

from __future__ import annotations

import _sqlite3
import os
from typing import Any

OWN = "/* upwell */"
"""Begins each such statement, which the user's trace leaves out."""


def query(connection: Any, text: str) -> list[Any]:
    return _sqlite3.Cursor(connection).execute(f"{OWN} {text}").fetchall()


def text_of(value: Any) -> str:
    """Whatever the connection's `text_factory` has made of it."""
    return os.fsdecode(bytes(value)) if isinstance(value, bytes | bytearray) else str(value or "")


def quoted(name: str | bytes) -> str:
    return '"{}"'.format(text_of(name).replace('"', '""'))


def databases_of(connection: Any) -> dict[str, str]:
    """Each with its path, which is empty if it ends with the connection."""
    factory, connection.text_factory = connection.text_factory, os.fsdecode  # A path need not be UTF-8.
    try:
        return {name: path or "" for _, name, path in query(connection, "pragma database_list")}
    finally:
        connection.text_factory = factory


def is_in_transaction(connection: Any) -> bool:
    """In SQLite's own view, which lacks what a replay holds back."""
    return bool(_sqlite3.Connection.in_transaction.__get__(connection))


def is_busy(error: Exception | None) -> bool:
    return isinstance(error, _sqlite3.OperationalError) and "locked" in str(error)
