"""Connections to SQLite that are at rest. One to a file is opened again, and a database in memory is saved whole."""

from __future__ import annotations

import contextlib
import gc
import importlib
import os
import pickle
import sys
import weakref
from typing import Any, NamedTuple

from upwell._worker.replay import owned

_PRAGMAS = """
    page_size analysis_limit automatic_index busy_timeout cache_size cell_size_check checkpoint_fullfsync
    foreign_keys fullfsync ignore_check_constraints journal_mode journal_size_limit legacy_alter_table locking_mode
    max_page_count mmap_size recursive_triggers reverse_unordered_selects secure_delete synchronous temp_store threads
    trusted_schema wal_autocheckpoint query_only
"""
"""Those that belong to a connection. The last would stand in the way of others."""
_ATTRIBUTES = "row_factory", "text_factory", "isolation_level"


class _Contents(NamedTuple):
    path: str
    image: bytes | None
    """Of a database that has no file, unless it is empty."""
    pragmas: dict[str, Any]
    last_row: int
    last_changes: int
    total_changes: int


def _ask(connection: Any, query: str) -> list[Any]:
    """Whatever its user has said about the form of rows."""
    cursor, text_factory = sys.modules["_sqlite3"].Cursor(connection), connection.text_factory
    connection.text_factory = str
    try:
        return cursor.execute(query).fetchall()  # type: ignore[no-any-return]
    finally:
        connection.text_factory = text_factory


def _refuse(why: str) -> pickle.PicklingError:
    return pickle.PicklingError(f"its connection to SQLite {why}")


def reduce_connection(connection: Any) -> tuple[Any, ...]:
    if (setup := getattr(connection, "_upwell_setup", None)) is None or type(connection).__module__ != "sqlite3":
        raise _refuse("is not a plain one from sqlite3.connect()")
    if setup.is_closed:
        return _closed, ()
    if setup.obstacle:
        raise _refuse(f"has been given {setup.obstacle}()")
    if connection.in_transaction:
        raise _refuse("is in a transaction: commit() before the call ends")
    connection.go_live("serialize")
    (_, _, path), *others = _ask(connection, "pragma database_list")
    if any(name != "temp" or _ask(connection, "select 1 from temp.sqlite_master") for _, name, _ in others):
        raise _refuse("has temporary tables or attached databases")
    image, path = None, _file_named(path, setup)
    if not path and (setup.options.get("uri") or not hasattr(connection, "serialize")):
        raise _refuse("has no file, and can be saved only as ':memory:', from Python 3.11")
    if not path and _ask(connection, "pragma page_count") != [(0,)]:
        image = connection.serialize()
    pragmas = {name: rows[0][0] for name in _PRAGMAS.split() if (rows := _ask(connection, f"pragma {name}"))}
    ((ignores_case, *counts),) = _ask(connection, "select 'a' like 'A', last_insert_rowid(), changes()")
    pragmas |= {} if ignores_case else {"case_sensitive_like": 1}
    contents = _Contents(path, image, pragmas, counts[0], counts[1], connection.total_changes)
    attributes = {name: getattr(connection, name) for name in _ATTRIBUTES}
    state = attributes, list(setup.calls.values()), setup.dice.generator
    return _connect, (setup.database, setup.options, contents), state, None, None, _set_up


def _file_named(name: str, setup: Any) -> str:
    """A database in memory has a name too, if it was deserialized or is of `vfs=memdb`."""
    is_in_memory = setup.options.get("uri") and "vfs=memdb" in os.fsdecode(setup.database)
    return name if os.path.isabs(name) and not is_in_memory else ""


def _connect(database: Any, options: dict[str, Any], contents: _Contents) -> Any:
    from upwell._worker.effects.sqlite import connections

    sqlite3 = importlib.import_module("sqlite3")
    contents = contents._replace(path=contents.path and owned.find(contents.path))
    if contents.path and not os.path.isfile(contents.path):  # SQLite would begin an empty one.
        raise pickle.UnpicklingError(f"the database {contents.path} is not on this machine: use a shared folder")
    database = connections.name_for(contents.path, database, options) if contents.path else ":memory:"
    connection = sqlite3.connect(database, **options)
    if contents.image:
        with contextlib.closing(sqlite3.Connection(":memory:")) as source:
            source.deserialize(contents.image)
            connection.execute(f"pragma page_size = {contents.pragmas['page_size']}")
            source.backup(connection)
    _repeat_counts(connection, contents)
    for name, value in contents.pragmas.items():
        if _ask(connection, f"pragma {name}") != [(value,)]:
            _ask(connection, f"pragma {name} = {value}")
    return connection


def _repeat_counts(connection: Any, contents: _Contents) -> None:
    """Only a statement can set what `last_insert_rowid()` and `changes()` give."""
    if contents.last_row or contents.last_changes:
        connection.executescript(f"""
            create temp table counts (unused);
            insert into counts (rowid) values ({contents.last_row});
            create temp table changes as with recursive numbers (n) as
                (select 1 union all select n + 1 from numbers) select n from numbers limit {contents.last_changes};
            delete from temp.changes where n > 0;
            drop table temp.counts;
            drop table temp.changes;
        """)
    connection._upwell_setup.earlier_changes = contents.total_changes - connection.total_changes
    proxy = weakref.proxy(connection)
    sys.modules["_sqlite3"].Connection.create_function(connection, "total_changes", 0, lambda: proxy.total_changes)


def _set_up(connection: Any, state: tuple[dict[str, Any], list[Any], Any]) -> None:
    attributes, calls, connection._upwell_setup.dice.generator = state
    for name, value in attributes.items():
        setattr(connection, name, value)
    for name, args, keywords in calls:
        getattr(connection, name)(*args, **keywords)


def _closed() -> Any:
    (connection := importlib.import_module("sqlite3").connect(":memory:")).close()
    return connection


def reduce_cursor(cursor: Any) -> tuple[Any, ...]:
    if type(cursor).__module__ not in ("sqlite3", "upwell._worker.effects.sqlite.connections"):
        raise _refuse("has a cursor of its user's own class")
    is_stepping = cursor.description and any(type(it).__name__ == "Statement" for it in gc.get_referents(cursor))
    if is_stepping or (hasattr(cursor, "has_rows") and cursor.has_rows()):
        raise _refuse("has a cursor with rows still to give: fetchall() before the call ends")
    last = {name: getattr(cursor, name) for name in ("description", "rowcount", "lastrowid")}
    try:
        is_open = sys.modules["_sqlite3"].Cursor.fetchone(cursor) is None
    except sys.modules["_sqlite3"].ProgrammingError:
        is_open = False
    return _cursor, (cursor.connection, last, is_open, cursor.row_factory, cursor.arraysize)


def _cursor(connection: Any, last: dict[str, Any], is_open: bool, row_factory: Any, array_size: int) -> Any:
    from upwell._worker.effects.sqlite.connections import RestoredCursor
    from upwell._worker.effects.sqlite.file_connections import Cursor

    cursor: Any = (Cursor if hasattr(connection, "_upwell_session") else RestoredCursor)(connection)
    if isinstance(cursor, Cursor):
        vars(cursor).update(last)
    else:
        cursor.last = last
    cursor.row_factory, cursor.arraysize = row_factory, array_size
    if not is_open and not connection._upwell_setup.is_closed:
        cursor.close()
    return cursor


def is_on_file(opened: Any) -> bool:
    setup = getattr(opened, "_upwell_setup", None)
    return bool(setup and not setup.is_closed and _file_named(_ask(opened, "pragma database_list")[0][2], setup))


class Watch:
    """Of a connection to a file, where a replay would find its own writes."""

    def __init__(self, connection: Any) -> None:
        self._connection, self._changes = connection, connection.total_changes
        self._reads_unseen = _ask(connection, "pragma journal_mode") == [("wal",)]
        """Otherwise every query reads the file, which the kernel counts."""

    def is_due(self) -> bool:
        return (
            self._reads_unseen
            or self._connection._upwell_setup.is_closed
            or self._connection.total_changes != self._changes
        )
