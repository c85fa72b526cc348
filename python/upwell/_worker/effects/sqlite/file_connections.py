"""A connection to a SQLite file, and its cursors. They leave every statement to `statements`."""

from __future__ import annotations

import _sqlite3
import collections
import contextlib
import functools
import itertools
import os
import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any
from urllib.parse import parse_qs, quote, urlsplit

from upwell._worker.effects.sqlite import connections, temporary_tables
from upwell._worker.effects.sqlite.statements import ROWS_AT_A_TIME, Failure, Outcome, Session, Statement
from upwell._worker.replay import outside, owned

_ATTRIBUTES = "row_factory", "text_factory"


def _frame_of(asker: Any) -> FrameType | None:
    return asker[0] if asker else None


class Cursor(_sqlite3.Cursor):
    __module__ = "sqlite3"
    description: Any = None
    rowcount = -1
    lastrowid: int | None = None
    _rows: collections.deque[Any] | tuple[()] = ()
    _rest: tuple[Statement, Any, Any, int] | None = None

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self._execute(_frame_of(outside.asker()), sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Any:
        return self._executemany(_frame_of(outside.asker()), sql, parameters)

    def executescript(self, sql: str, /) -> Any:
        return self._executescript(_frame_of(outside.asker()), sql)

    def _execute(self, frame: FrameType | None, sql: str, parameters: Any) -> Any:
        statement = Statement("execute", sql, parameters)
        outcome, cursor = self._run(frame, statement)
        self.description, self.rowcount, self.lastrowid = outcome.description, outcome.rowcount, outcome.lastrowid
        self._take(statement, outcome, cursor, 0)
        return self

    def _executemany(self, frame: FrameType | None, sql: str, parameters: Any) -> Any:
        if type(parameters) in (list, tuple):
            starts = range(0, len(parameters) or 1, ROWS_AT_A_TIME)
            parts = (Statement("executemany", sql, parameters[at : at + ROWS_AT_A_TIME]) for at in starts)
            count = sum(self._run(frame, part)[0].rowcount for part in parts)
        else:
            connection: Any = self.connection
            rest, count = iter(parameters), self._run(frame, Statement("executemany", sql))[0].rowcount
            count += connection._session.run_drawn(connection, frame, sql, rest)
        self.rowcount = max(count, -1)
        return self

    def _executescript(self, frame: FrameType | None, sql: str) -> Any:
        connection: Any = self.connection
        if getattr(connection, "autocommit", True):
            connection._end(frame, "commit")
        self._run(frame, Statement("executescript", sql))
        return self

    def _run(self, frame: FrameType | None, statement: Statement) -> tuple[Outcome, Any]:
        self._check()
        if not isinstance(statement.text, str):
            raise TypeError(f"{statement.method}() argument 1 must be str, not {type(statement.text).__name__}")
        self.description, self.rowcount, self._rows, self._rest = None, -1, (), None
        connection: Any = self.connection
        return connection._session.run(connection, frame, statement)  # type: ignore[no-any-return]

    def _check(self) -> None:
        """The real cursor has no rows, but raises if it is closed, or belongs to another thread."""
        _sqlite3.Cursor.fetchone(self)

    def _take(self, statement: Statement, outcome: Outcome, cursor: Any, count: int) -> None:
        self._rows = collections.deque(outcome.rows)
        self._rest = (statement, cursor, outcome.rows[-1], count + len(outcome.rows)) if outcome.has_more else None

    def has_rows(self) -> bool:
        return bool(self._rows or self._rest)

    def _each(self, limit: int | None) -> Iterator[Any]:
        """For a method that the user has called."""
        self._check()
        connection: Any = self.connection
        for _ in itertools.count() if limit is None or limit < 0 else range(limit):
            if not self._rows and (rest := self._rest):
                outcome, cursor = connection._session.more_rows(connection, _frame_of(outside.asker(depth=2)), *rest)
                self._take(rest[0], outcome, cursor, rest[-1])
            if not self._rows:
                return
            row, make = self._rows.popleft(), self.row_factory
            if type(row) is Failure:
                raise row.error
            is_native = isinstance(make, type) and issubclass(make, _sqlite3.Row)
            yield row if make is None else make(_described(self.description) if is_native else self, row)

    def fetchone(self) -> Any:
        return next(self._each(1), None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        return list(self._each(self.arraysize if size is None else size))

    def fetchall(self) -> list[Any]:
        return list(self._each(None))

    def __next__(self) -> Any:
        return next(self._each(1))

    def close(self) -> None:
        super().close()
        self._rows, self._rest = (), None


@functools.lru_cache(256)
def _described(description: Any) -> Any:
    """A `Row` takes the names of its columns from a real cursor."""
    columns = ", ".join('0 "{}"'.format(name.replace('"', '""')) for name, *_ in description)
    with contextlib.closing(_sqlite3.Connection(":memory:")) as connection:
        return connection.execute(f"select {columns} where 0")


@functools.cache
def _recording(factory: Any) -> Any:
    if factory is _sqlite3.Cursor:
        return Cursor
    is_plain = isinstance(factory, type) and issubclass(factory, _sqlite3.Cursor) and not issubclass(factory, Cursor)
    return type(factory.__name__, (factory, Cursor), {"__module__": factory.__module__}) if is_plain else factory


class Connection(connections.Connection):
    __module__ = "sqlite3"
    __slots__ = ("_session",)
    _session: Session

    def cursor(self, factory: Any = Cursor) -> Any:
        return super().cursor(_recording(factory))

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self.cursor()._execute(_frame_of(outside.asker()), sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Any:
        return self.cursor()._executemany(_frame_of(outside.asker()), sql, parameters)

    def executescript(self, sql: str, /) -> Any:
        return self.cursor()._executescript(_frame_of(outside.asker()), sql)

    def commit(self) -> None:
        self._end(_frame_of(outside.asker()), "commit")

    def rollback(self) -> None:
        self._end(_frame_of(outside.asker()), "rollback")

    def __exit__(self, kind: Any, *_: object) -> Any:
        frame = _frame_of(outside.asker())
        try:
            self._end(frame, "rollback" if kind else "commit")
        except _sqlite3.Error:
            self._end(frame, "rollback")
            raise
        return False

    def _end(self, frame: FrameType | None, method: str) -> None:
        if self.in_transaction:
            self._session.run(self, frame, Statement(method))
        else:
            getattr(super(), method)()

    def close(self) -> None:
        with self._session.use:
            super().close()
        self._session.held.clear()
        self._session.transaction.forget()

    def can_be_renewed(self) -> bool:
        """See `open_databases`. Before Python 3.11 only its own thread can close it."""
        has_usual_locks = parse_qs(self._uri_options()).keys() <= {"mode"}
        is_plain = has_usual_locks and not self._setup.obstacle and not self._setup.is_closed
        return sys.version_info >= (3, 11) and is_plain and self._session.can_be_renewed()

    def _uri_options(self) -> str:
        return urlsplit(os.fsdecode(self._setup.database)).query if self._setup.options.get("uri") else ""

    def abandon(self) -> Callable[[], None]:
        """Closes it, from any thread. Returns what opens it again."""
        setup, attributes = self._setup, {name: getattr(self, name) for name in _ATTRIBUTES}
        options = setup.options | {"uri": True, "check_same_thread": False, "isolation_level": self.isolation_level}
        setup.earlier_changes = super().total_changes
        with contextlib.suppress(_sqlite3.Error):  # It could not roll back.
            Connection.__init__(self, ":memory:")

        def open_again() -> None:
            uri = f"file:{quote(os.fsencode(owned.find(self._session.path)))}?{self._uri_options()}"

            def connect() -> Connection:
                Connection.__init__(self, uri, **options)
                return self

            setup.dice.open(connect)
            setup.obstacle = None
            for name, args, keywords in list(setup.calls.values()):
                getattr(self, name)(*args, **keywords)
            self._session.renew(self)
            for name, value in attributes.items():
                setattr(self, name, value)

        return open_again

    @property
    def in_transaction(self) -> bool:
        return super().in_transaction or bool(self._session.held)

    @property
    def total_changes(self) -> int:
        return super().total_changes + self._session.skipped_changes

    @property
    def isolation_level(self) -> Any:
        return super().isolation_level

    @isolation_level.setter
    def isolation_level(self, level: Any) -> None:
        if level is None:
            self._end(_frame_of(outside.asker()), "commit")
        _sqlite3.Connection.isolation_level.__set__(self, level)  # type: ignore[union-attr]

    def __setattr__(self, name: str, value: Any) -> None:
        super().__setattr__(name, value)
        if name == "autocommit":  # Only its own thread can ask for that.
            self._setup.options[name] = value

    def set_trace_callback(self, trace_callback: Any) -> None:
        def trace(text: str) -> None:
            if not text.startswith(temporary_tables.OWN):
                trace_callback(text)

        super().set_trace_callback(None if trace_callback is None else trace)

    def go_live(self) -> None:
        with self._session.use:
            self._session.has_private_state = True  # What comes next is no statement.
            self._session.go_live(self)

    def restore_from(self, frame: FrameType | None, back_up: Any) -> None:
        self._session.run(self, frame, Statement("backup", parameters=back_up))
