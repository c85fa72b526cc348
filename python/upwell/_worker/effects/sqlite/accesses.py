"""What a statement reads and writes, as SQLite's authorizer tells while it is prepared."""

from __future__ import annotations

import _sqlite3
import contextlib
import itertools
from collections.abc import Iterator
from typing import Any

from upwell._worker.effects.sqlite.own_queries import databases_of, query, text_of

_WRITES = _sqlite3.SQLITE_INSERT, _sqlite3.SQLITE_UPDATE, _sqlite3.SQLITE_DELETE
_DEFINITIONS = {code for name, code in vars(_sqlite3).items() if name.startswith(("SQLITE_CREATE_", "SQLITE_DROP_"))}
_SCHEMAS = "sqlite_master", "sqlite_temp_master"
"""A temporary trigger is said to write to that of its table's database."""
_serials = itertools.count()
"""A text that Python has cached would not be prepared again until it had its parameters."""

Table = tuple[str | None, str]
"""With its database first. A table of which no column is read may have none."""


class Accesses:
    def __init__(self) -> None:
        self.read: set[Table] = set()
        self.written: set[Table] = set()
        self.private: set[str] = {"temp"}
        """The databases that end with the connection."""
        self.attached = ""
        """The name of the last file that was to be attached."""

    def note(self, action: int, first: Any, second: Any, database: Any) -> None:
        if action == _sqlite3.SQLITE_ATTACH:
            self.attached = first or ""
        elif action == _sqlite3.SQLITE_ALTER_TABLE:
            self.written.add((first, second))
        elif action in _DEFINITIONS or (action in _WRITES and first not in _SCHEMAS):
            self.written.add((database, first))
        elif action == _sqlite3.SQLITE_READ and first not in _SCHEMAS:
            self.read.add((database, first))

    def note_unseen_read(self) -> None:
        """The authorizer is not asked about a table that is copied whole."""
        self.read.add((None, ""))

    def private_writes(self) -> list[tuple[str, str]]:
        return sorted((database, name) for database, name in self.written if database in self.private)

    def writes_only_privately(self) -> bool:
        return 0 < len(self.private_writes()) == len(self.written)

    def uses_files(self) -> bool:
        return any(database not in self.private for database, _ in self.read | self.written)


@contextlib.contextmanager
def watched(connection: Any, *, is_users: bool = True, may_attach: bool = True) -> Iterator[Accesses]:
    """Those of all that is run meanwhile. To be given an authorizer has SQLite prepare its cached statements anew."""
    accesses, users = Accesses(), connection._upwell_setup.authorizer()

    def authorize(*request: Any) -> Any:
        accesses.note(*request[:4])
        if request[0] == _sqlite3.SQLITE_ATTACH and not may_attach:
            return _sqlite3.SQLITE_DENY
        return users(*request) if users and is_users else _sqlite3.SQLITE_OK

    _sqlite3.Connection.set_authorizer(connection, authorize)
    try:
        yield accesses
        is_users = False
        if {database for database, _ in accesses.read | accesses.written} - {"main", "temp", None}:
            accesses.private.update(name for name, path in databases_of(connection).items() if not path)
    finally:
        # Python 3.10 cannot take one away.
        _sqlite3.Connection.set_authorizer(connection, users or (lambda *_: _sqlite3.SQLITE_OK))


def of(connection: Any, text: str) -> Accesses:
    """It is not run. But it must be no pragma, since many of those act as they are prepared."""
    with (
        watched(connection, is_users=False) as accesses,
        contextlib.suppress(_sqlite3.Error, _sqlite3.Warning, ValueError),
    ):
        program = query(connection, f"/* {next(_serials)} */ explain {text}")
        if any(text_of(operation) in ("RowData", "RowCell") for _, operation, *_ in program):
            accesses.note_unseen_read()
    return accesses
