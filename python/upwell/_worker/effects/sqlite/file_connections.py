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
from urllib.parse import parse_qs, quote, unquote, urlsplit

from upwell._core.process import process, thread
from upwell._core.recording import Exemption, exempted, recall, record, replayed, site_of, unrecorded
from upwell._native import Borrowing, Recorder
from upwell._worker.effects.sqlite import connections, open_databases, own_queries
from upwell._worker.effects.sqlite.statements import ROWS_AT_A_TIME, Failure, Outcome, Session, Statement, place_of
from upwell._worker.patching import sites
from upwell._worker.replay import disks, lost_folders, made, notices, open_transactions, outside, owned

_ATTRIBUTES = "row_factory", "text_factory"


def _frame_of(asker: Any) -> FrameType | None:
    return asker[0] if asker else None


class Cursor(_sqlite3.Cursor):
    __module__ = "sqlite3"
    description: Any = None
    rowcount = -1
    _rows: collections.deque[Any] | tuple[()] = ()
    _rest: tuple[Statement, Any, Any, int] | None = None

    @property
    def lastrowid(self) -> int | None:
        connection: Any = self.connection
        connection._upwell_session.has_shown_row = True
        return vars(self).get("lastrowid")

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        return self._execute(_frame_of(outside.asker()), sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Any:
        return self._executemany(_frame_of(outside.asker()), sql, parameters)

    def executescript(self, sql: str, /) -> Any:
        return self._executescript(_frame_of(outside.asker()), sql)

    def _execute(self, frame: FrameType | None, sql: str, parameters: Any) -> Any:
        statement = Statement("execute", sql, parameters)
        outcome, cursor = self._run(frame, statement)
        vars(self).update(description=outcome.description, rowcount=outcome.rowcount, lastrowid=outcome.lastrowid)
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
            count += connection._upwell_session.run_drawn(connection, frame, sql, rest)
        self.rowcount = max(count, -1)
        return self

    def _executescript(self, frame: FrameType | None, sql: str) -> Any:
        connection: Any = self.connection
        if getattr(connection, "autocommit", True):
            _end(connection, frame, "commit")
        self._reset(script := Statement("executescript", sql))
        connection._upwell_session.run_script(connection, frame, script)
        return self

    def _run(self, frame: FrameType | None, statement: Statement) -> tuple[Outcome, Any]:
        self._reset(statement)
        connection: Any = self.connection
        return connection._upwell_session.run(connection, frame, statement)  # type: ignore[no-any-return]

    def _reset(self, statement: Statement) -> None:
        self._check()
        if not isinstance(statement.text, str):
            raise TypeError(f"{statement.method}() argument 1 must be str, not {type(statement.text).__name__}")
        self.description, self.rowcount, self._rows, self._rest = None, -1, (), None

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
                outcome, cursor = connection._upwell_session.more_rows(
                    connection, _frame_of(outside.asker(depth=2)), *rest
                )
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


def _file_of(database: Any, options: dict[str, Any]) -> str | None:
    name = os.fsdecode(database) if isinstance(database, str | bytes | os.PathLike) else ""
    if options.get("uri") and name.startswith("file:"):
        parts = urlsplit(name)
        name = "" if "mode=memory" in parts.query or "vfs=memdb" in parts.query else unquote(parts.path)
    return None if name in ("", ":memory:") else outside.path_of(name)


def _open_file(connection: Connection, asker: Any, database: Any, path: str, options: dict[str, Any]) -> None:
    def connect(database: Any, place: str | None = None) -> disks.Disk:
        place = place or place_of(path, real_path)
        if database != ":memory:" and place != path:
            database = connections.name_for(place, database, options)
        with Borrowing(), open_databases.barrier:
            connections.open_first(connection, database, options)
            connection._upwell_session = Session(path, real_path, is_gone=database == ":memory:")
            open_databases.add(connection)
        return connection._upwell_session.disk

    made.note_changes(path + it for it in ("", *open_databases.SUFFIXES))
    real_path = unrecorded()(os.path.realpath)(path)
    if not asker:
        connect(database)
        return
    real_path = replayed(site_of("links to a database", path), lambda: real_path)
    was_there, request = disks.exists(place_of(path, real_path)), outside.Request(sites.at(asker[0], "database", path))
    if not request.is_logged:
        request.carry_out(lambda: connect(database))
        if not was_there or _is_empty(path):
            record(site_of("new database", path), None)
            owned.note_birth(path, site_of(path), is_logged=False)
            _note_journals(path)
            disks.sync(os.path.dirname(path))
        return
    disk = request.outcome()
    if (is_new := recall(site_of("new database", path))) and not owned.is_lost(path, disk):
        owned.note_birth(path, site_of(path), is_logged=True)
        _note_journals(path)
    attachment, may_be_lost = thread.attachment or process.attachment, _may_be_lost(path, disk)
    may_be_new = not is_new and attachment and attachment.program.is_of_first_release  # Its log does not say.
    if not (is_new or may_be_new or was_there) and (may_be_lost or disks.is_another(path, disk)):
        connect(":memory:")
        connection._upwell_session.is_missing = True
    elif may_be_lost or owned.is_lost(path, disk):
        lost_folders.make(os.path.dirname(owned.find(path)))
        place = owned.make_room(path, keeps_contents=not is_new)
        is_presumed_new = may_be_new and not disks.exists(place)
        connect(database, place)
        _note_journals(place)
        if may_be_lost:
            disks.note_put_back([place])
        if is_presumed_new:
            connection._upwell_session.is_presumed_new = True
            notices.warn(path, f"has lost {path}, and makes it again. It will lack any rows that others had put there.")
    else:
        connect(database if was_there else ":memory:")


def _may_be_lost(path: str, disk: disks.Disk) -> bool:
    """Formats 35 and 36 say too little of some disks to tell them from the next."""
    is_vague = 0 < len(disk) < len(disks.disk_of(path))
    return is_vague and not disks.is_debugging() and bool(disks.absent(path))


@unrecorded()
def _is_empty(path: str) -> bool:
    """An attempt that died at once may have made it."""
    return os.path.isfile(path) and not os.path.getsize(path) and owned.maker_of(path) in (None, owned.work_item_name())


def _note_journals(path: str) -> None:
    for suffix in open_databases.SUFFIXES:
        owned.note(path + suffix)


def _session_of(connection: Any) -> Session | None:
    """None if its database is in memory."""
    return getattr(connection, "_upwell_session", None)


def _end(connection: Any, frame: FrameType | None, method: str) -> None:
    if (session := _session_of(connection)) and connection.in_transaction:
        session.run(connection, frame, Statement(method))
    else:
        getattr(_sqlite3.Connection, method)(connection)


def _cursor_of(connection: Any) -> Any:
    """For the connection's own `execute`, which passes over a subclass's `cursor` from Python 3.11 on."""
    return Connection.cursor(connection) if sys.version_info >= (3, 11) else connection.cursor()


class Connection(connections.Connection):
    """A worker's `sqlite3.Connection`. It leaves all to SQLite's own if its database has no file."""

    __module__ = "sqlite3"
    __slots__ = ("_upwell_session",)
    _upwell_session: Session

    def __init__(self, database: Any, *args: Any, **keywords: Any) -> None:
        if hasattr(self, "_upwell_setup"):
            if session := _session_of(self):
                session.address = 0
            return super().__init__(database, *args, **keywords)
        Recorder.note_unrecorded()
        (options := connections.options_of(args, keywords)).pop("factory", None)
        if not (path := _file_of(database, options)):
            return connections.open_first(self, database, options)
        is_by_connect = sys._getframe(1).f_globals.get("__package__") == __package__
        return exempted(_open_file, Exemption.INPUTS)(self, outside.asker(1 + is_by_connect), database, path, options)

    def cursor(self, factory: Any = _sqlite3.Cursor) -> Any:
        return super().cursor(_recording(factory) if _session_of(self) else factory)

    def execute(self, sql: str, parameters: Any = (), /) -> Any:
        if not _session_of(self):
            return super().execute(sql, parameters)
        return _cursor_of(self)._execute(_frame_of(outside.asker()), sql, parameters)

    def executemany(self, sql: str, parameters: Any, /) -> Any:
        if not _session_of(self):
            return super().executemany(sql, parameters)
        return _cursor_of(self)._executemany(_frame_of(outside.asker()), sql, parameters)

    def executescript(self, sql: str, /) -> Any:
        if not _session_of(self):
            return super().executescript(sql)
        return _cursor_of(self)._executescript(_frame_of(outside.asker()), sql)

    def commit(self) -> None:
        _end(self, _frame_of(outside.asker()), "commit")

    def rollback(self) -> None:
        _end(self, _frame_of(outside.asker()), "rollback")

    def __exit__(self, kind: Any, *_: object) -> Any:
        frame = _frame_of(outside.asker())
        try:
            _end(self, frame, "rollback" if kind else "commit")
        except _sqlite3.Error:
            _end(self, frame, "rollback")
            raise
        return False

    def close(self) -> None:
        if not (session := _session_of(self)):
            return super().close()
        with session.use:
            super().close()
        session.address = 0
        session.held.clear()
        open_transactions.end(id(session))
        return session.transaction.forget()

    def can_be_renewed(self) -> bool:
        """See `open_databases`. Before Python 3.11 only its own thread can close it."""
        has_usual_locks = parse_qs(self._uri_options()).keys() <= {"mode"}
        setup = self._upwell_setup
        is_plain = (
            has_usual_locks and setup.obstacle in (None, "blobopen", *connections.RENEWABLE) and not setup.is_closed
        )
        return sys.version_info >= (3, 11) and is_plain and self._upwell_session.can_be_renewed()

    def _uri_options(self) -> str:
        return urlsplit(os.fsdecode(self._upwell_setup.database)).query if self._upwell_setup.options.get("uri") else ""

    def abandon(self) -> Callable[[], None]:
        """Closes it, from any thread. Returns what opens it again."""
        setup, attributes = self._upwell_setup, {name: getattr(self, name) for name in _ATTRIBUTES}
        options = setup.options | {"uri": True, "check_same_thread": False, "isolation_level": self.isolation_level}
        setup.earlier_changes, obstacle = super().total_changes, setup.obstacle
        with contextlib.suppress(_sqlite3.Error):  # It could not roll back.
            Connection.__init__(self, ":memory:")
        self._upwell_session.end_queries()

        def open_again() -> None:
            uri = f"file:{quote(os.fsencode(self._upwell_session.files()[0]))}?{self._uri_options()}"

            def connect() -> Connection:
                Connection.__init__(self, uri, **options)
                return self

            setup.dice.open(connect)
            hooks, setup.hooks, setup.obstacle = list(setup.hooks.values()), {}, obstacle
            for name, args, keywords in [*setup.calls.values(), *(it for it in hooks if "extension" in it[0])]:
                getattr(Connection, name)(self, *args, **keywords)
            self._upwell_session.renew(self)
            for name, args, keywords in (it for it in hooks if "extension" not in it[0]):
                getattr(connections.Connection, name)(self, *args, **keywords)
            for name, value in attributes.items():
                setattr(self, name, value)

        return open_again

    @property
    def in_transaction(self) -> bool:
        return super().in_transaction or bool((session := _session_of(self)) and session.held)

    @property
    def total_changes(self) -> int:
        return super().total_changes + (session.skipped_changes if (session := _session_of(self)) else 0)

    @property
    def isolation_level(self) -> Any:
        return super().isolation_level

    @isolation_level.setter
    def isolation_level(self, level: Any) -> None:
        if level is None:
            _end(self, _frame_of(outside.asker()), "commit")
        _sqlite3.Connection.isolation_level.__set__(self, level)  # type: ignore[union-attr]

    @property
    def text_factory(self) -> Any:
        return factory.users if type(factory := super().text_factory) is own_queries.TextFactory else factory

    @text_factory.setter
    def text_factory(self, factory: Any) -> None:
        wrapped = factory if factory in (str, bytes, bytearray) else own_queries.TextFactory(factory)
        _sqlite3.Connection.text_factory.__set__(self, wrapped)

    def __setattr__(self, name: str, value: Any) -> None:
        super().__setattr__(name, value)
        if name == "autocommit" and hasattr(_sqlite3.Connection, name):  # Only its own thread can ask for that.
            self._upwell_setup.options[name] = value

    def set_trace_callback(self, trace_callback: Any) -> None:
        def trace(text: str) -> None:
            if not text.startswith(own_queries.OWN):
                trace_callback(text)

        super().set_trace_callback(None if trace_callback is None else trace)

    def go_live(self, method: str) -> None:
        if session := _session_of(self):
            with session.use:
                session.is_unrenewable |= method == "deserialize"
                session.has_had_blob |= method == "blobopen"
                session.go_live(self)
                if method == "blobopen" and self.in_transaction:
                    session.transaction.forget()

    def restore_from(self, frame: FrameType | None, back_up: Any) -> None:
        session.run(self, frame, Statement("backup", parameters=back_up)) if (
            session := _session_of(self)
        ) else back_up()
