"""Statements to a SQLite file. One that is in the log is not run again, and a replay is given its rows.

A transaction that was open at the death has been rolled back. So a replay holds its statements back, and runs them
when it comes to one that is not in the log.
"""

from __future__ import annotations

import _sqlite3
import collections
import contextlib
import itertools
import re
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from types import FrameType
from typing import Any, NamedTuple

from upwell._core.process import attached, thread
from upwell._core.recording import site_of, unrecorded, with_excused_methods
from upwell._native import CoveredChanges, Nondeterminism, Recorder
from upwell._worker.effects.sqlite import temporary_tables
from upwell._worker.effects.sqlite.open_databases import Use
from upwell._worker.effects.sqlite.transactions import Transaction, fixed
from upwell._worker.patching import sites
from upwell._worker.replay import disks, native_reads, notices, outside, owned, repeats
from upwell._worker.replay.outside import Request
from upwell.exceptions import OutcomeUnknownError

ROWS_AT_A_TIME = 10_000
_END = object()
_BATCH_BYTES, _VALUE_BYTES = 1 << 20, 8
_READS = "select", "values", "with", "explain", "pragma", "begin", "savepoint", "rollback", "attach", "detach", ""
_COMMITS = "commit", "end", "release"
_INSERTS = "insert", "replace"
_OPENERS = *_INSERTS, "update", "delete"
"""Python begins a transaction for these."""
_VERB = re.compile(r"(?:\s|--[^\n]*|/\*.*?\*/)*(\w*)", re.DOTALL)
_NAME = r"""\s+(?:if\s+(?:not\s+)?exists\s+)?["'`\[]?(\w+)"""
_TARGET = re.compile(rf"\b(?:into|update(?:\s+or\s+\w+)?|delete\s+from|table|view|trigger|on){_NAME}", re.IGNORECASE)
_TEMPORARY = re.compile(
    rf"(?:create\s+temp\w*\s+\w+|attach\b.*(?::memory:|'').*\bas){_NAME}|\stemp\.(\w+)", re.IGNORECASE
)
_COPIES = re.compile(r"\bselect\b|\bupdate\b.*\bfrom\b", re.IGNORECASE | re.DOTALL)
_OVERWRITES = re.compile(r"\b(?:replace|conflict)\b", re.IGNORECASE)
_MAX_COPIED_ROWS = 1_000_000
"""No more of one connection's temporary tables are logged."""
_LASTING_PRAGMA = re.compile(r"(user_version|schema_version|application_id)\s*[=(]", re.IGNORECASE)
_SETTING = re.compile(r"\bpragma\s+([\w.]+)\s*[=(]", re.IGNORECASE)
_UNRENEWABLE = re.compile(r"\b(?:create\s+temp|temp\W?\.|attach\s|locking_mode\W+exclusive)", re.IGNORECASE)

_ahead: dict[tuple[Any, ...], collections.deque[Outcome]] = {}
"""Outcomes that were taken from the log in search of another."""


class Statement(NamedTuple):
    method: str
    text: str = ""
    parameters: Any = ()

    @property
    def verb(self) -> str:
        return _VERB.match(self.text)[1].lower() if self.method.startswith("execute") else self.method  # type: ignore[index]


class Outcome(NamedTuple):
    rows: Any = ()
    has_more: bool = False
    description: Any = None
    rowcount: int = -1
    lastrowid: int | None = None
    error: Exception | None = None
    in_transaction: bool = False
    changes: int = 0
    disk: disks.Disk = ()
    checksum: int = 0
    last_changes: int = 0
    """What `changes()` gives."""
    drawn: int = 0
    """How many rows were taken from an iterator."""
    copied: Sequence[temporary_tables.Rows] = ()
    seed: int = 0
    """Of its `random()`, if it has used that."""


class Failure:
    """In place of the row at which a query failed."""

    def __init__(self, error: Exception) -> None:
        self.error = error

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Failure) and type(other.error) is type(self.error)


class _CoveredRequest:
    """In place of a `Request`, for a thread that has no input log, as aiosqlite's. Cuts enclose its commits."""

    def __init__(self, path: str) -> None:
        self._path, self.was_begun = path, False
        self.intent: int | None = None

    def begin(self, intent: int) -> None:
        self.was_begun, self.intent = True, intent
        CoveredChanges.cover_commit(self._path)

    def end(self, _outcome: Outcome) -> None:
        if self.was_begun:
            CoveredChanges.cover_commit(self._path)


@with_excused_methods
class Session:
    """Of one connection."""

    def __init__(self, path: str, *, is_gone: bool) -> None:
        self.path, self.disk = path, disks.disk_of(path)
        self.held: list[tuple[Statement, Outcome]] = []
        self.skipped_changes = 0
        self._is_gone = is_gone
        """The file has been removed since, and the connection has a database in memory in its place."""
        self._has_written = False
        """In the open transaction."""
        self._last_skipped: Outcome | None = None
        self._private = {"temp"}
        """The names of the tables and databases that end with the connection."""
        self._copied_rows = 0
        self._batches: dict[int, Callable[[], None]] = {}
        """By thread, what logs the rows that it has run from an iterator so far."""
        self.use, self.transaction = Use(), Transaction()
        self.has_private_state = False
        """A new connection would lack something that this one has been given, such as a temporary table."""
        self._settings: dict[str, Statement] = {}
        self._last_run: Outcome | None = None
        self._queries: weakref.WeakSet[_sqlite3.Cursor] = weakref.WeakSet()
        """Those that have more rows to give."""

    def can_be_renewed(self) -> bool:
        is_busy = self.use.depth or self._queries
        return self.transaction.is_whole and not (is_busy or self.has_private_state or self._is_gone)

    def renew(self, connection: Any) -> None:
        """That has just been opened again, so it is where a replay's would be."""
        held, self.transaction = self.transaction.statements + self.held, Transaction()
        for setting in list(self._settings.values()):
            if (error := self._execute(connection, setting)[0].error) and _is_busy(error):
                raise error
        self.held, self._last_skipped = held, self._last_skipped or self._last_run
        self.disk, self.transaction = disks.disk_of(self.path), Transaction()

    def run(self, connection: Any, frame: FrameType | None, statement: Statement) -> tuple[Outcome, Any]:
        """Also returns the cursor that has the rest of the rows, if there is one."""
        verb = statement.verb
        self._end_batch()
        if frame is None and not outside.is_stray():
            with self.use:
                self.go_live(connection)
                self.transaction.forget()  # No cut need go ahead of its commit.
                outcome, cursor = self._execute(connection, statement)
        else:
            may_write = verb not in _READS or statement.method == "executescript" or _is_lasting(statement)
            self.use.may_write = may_write
            commits_itself = may_write and not connection.in_transaction and not _opens_transaction(connection, verb)
            if isinstance(statement.parameters, Iterator):
                self.transaction.forget()
            if frame and may_write and not connection.in_transaction and Nondeterminism.has_new_draw():
                Nondeterminism.save_ahead()  # This serves a connection that cannot be renewed too.
            if frame and commits_itself and not disks.is_remade(self.path):  # That is a replay's scratch.
                outside.save_news()
            self._has_written |= may_write
            with native_reads.unseen():
                outcome, cursor = self._run_once(connection, frame, statement, commits_itself)
        self._has_written &= outcome.in_transaction
        if outcome.error:
            raise outcome.error
        return outcome, cursor

    def _run_once(
        self, connection: Any, frame: FrameType | None, statement: Statement, commits_itself: bool
    ) -> tuple[Outcome, Any]:
        found: Outcome | Request | _CoveredRequest
        if frame:
            found, checksum = self._find(frame, statement.method, statement.text, parameters=statement.parameters)
        else:
            found, checksum = _CoveredRequest(self.path), 0
        if isinstance(found, Outcome):
            with self.use:
                self._skip(connection, statement, found)
            return found, None
        is_commit = statement.verb in _COMMITS and self._has_written
        is_lone_change = commits_itself and (statement.verb in _OPENERS or statement.method == "executescript")

        def settle() -> Outcome | None:
            """Its outcome, unless it is to be run."""
            is_in_doubt = found.intent == checksum
            # A row that had been added would show in the next one's number. Nothing shows an update.
            is_hidden = is_lone_change or (is_commit and any(it.verb == "update" for it, _ in self.held))
            if self.go_live(connection, may_be_committed=is_commit and is_in_doubt):
                return Outcome(disk=self.disk)
            refusal = self._refusal_to_repeat(connection) if is_hidden and is_in_doubt else None
            return Outcome(error=refusal) if refusal else None

        with self.use:
            restores, outcome, cursor = outside.restores, settle(), None
        if outcome is None and (is_commit or is_lone_change):
            found.begin(checksum)
        with self.use:
            if outcome is None and outside.restores != restores:
                outcome = settle()
            if outcome is None:
                with unrecorded():
                    outcome, cursor = self._execute_and_copy(connection, statement)
            else:
                self.transaction = Transaction()
            logged = outcome._replace(checksum=checksum, last_changes=_last_changes(connection, outcome))
            if outcome.lastrowid is not None:
                self._last_run = Outcome(lastrowid=outcome.lastrowid, last_changes=logged.last_changes)
        found.end(logged)
        self._has_written |= outcome.changes > 0
        # Or else a process that went on from the reserve would be in doubt of this commit.
        has_committed = self._has_written and not outcome.in_transaction
        if frame and has_committed and (not found.was_begun or outside.is_cut_in_reserve):
            outside.save()
        return outcome, cursor

    def _refusal_to_repeat(self, connection: Any) -> OutcomeUnknownError | None:
        try:
            repeats.allow(f"a commit to {self.path}")
        except OutcomeUnknownError as refusal:
            _sqlite3.Connection.rollback(connection)
            return refusal
        return None

    def _execute_and_copy(self, connection: Any, statement: Statement) -> tuple[Outcome, Any]:
        may_be_private = len(self._private) > 1 or _TEMPORARY.search(statement.text)
        parts = filter(self._is_private, _parts_of(statement)) if may_be_private else ()
        text = " ".join(part.text for part in parts if _COPIES.search(part.text))
        if not text or (room := _MAX_COPIED_ROWS - self._copied_rows) <= 0:
            return self._execute(connection, statement)
        last, copied = {}, []
        with contextlib.suppress(_sqlite3.Error, ValueError):
            if statement.verb == "insert" and statement.method != "executescript" and not _OVERWRITES.search(text):
                last = temporary_tables.last_rows(connection, text)
        outcome, cursor = self._execute(connection, statement)
        with contextlib.suppress(_sqlite3.Error, ValueError):
            copied = temporary_tables.copy(connection, text, last, outcome.changes, room)
        self._copied_rows += sum(len(it.rows) for it in copied)
        return outcome._replace(copied=copied if self._copied_rows < _MAX_COPIED_ROWS else ()), cursor

    def run_drawn(self, connection: Any, frame: FrameType | None, text: str, rest: Iterator[Any]) -> int:
        """Each row is run before the next is drawn, since the iterator may reuse it, fail, or use the database."""
        if frame is None:
            return self.run(connection, frame, Statement("executemany", text, rest))[0].rowcount
        count, row = 0, next(rest, _END)
        while row is not _END:
            if connection.in_transaction:
                with native_reads.unseen():
                    more, row = self._run_batch(connection, frame, text, row, rest)
            else:
                more = self.run(connection, frame, Statement("executemany", text, [row]))[0].rowcount
                row = next(rest, _END)
            count += more
        return count

    def _run_batch(self, connection: Any, frame: FrameType, text: str, row: Any, rest: Any) -> tuple[int, Any]:
        """Logs as one the rows up to the iterator's next statement. Returns their `rowcount`, and the row after."""
        found, checksum = self._find(frame, "drawn", text, parameters=row)
        self._has_written = True
        if isinstance(found, Outcome):
            rows = list(map(fixed, itertools.chain([row], itertools.islice(rest, found.drawn - 1))))
            with self.use:
                self._skip(connection, Statement("executemany", text, rows), found)
            if found.error:
                raise found.error
            return found.rowcount, next(rest, _END)
        with self.use:
            self.go_live(connection)
        cursor, before, owner = _sqlite3.Cursor(connection), connection.total_changes, threading.get_ident()
        count, drawn, outcome = 0, 0, Outcome([], disk=self.disk, checksum=checksum)
        (dice := connection._setup.dice).begin_statement()

        def log() -> None:
            changes, is_open = connection.total_changes - before, connection.in_transaction
            ended = outcome._replace(rowcount=count, changes=changes, in_transaction=is_open)
            found.end(ended._replace(drawn=drawn, seed=dice.seed))

        self._batches[owner] = log
        try:
            while row is not _END and owner in self._batches and drawn < ROWS_AT_A_TIME:
                drawn += 1
                try:
                    with self.use, unrecorded():
                        self.go_live(connection)
                        count += self._run_row(cursor, text, row)
                except Exception as error:
                    outcome = outcome._replace(rows=(), error=error)
                    raise
                row = next(rest, _END)
        finally:
            self._end_batch()
        return count, row

    def _run_row(self, cursor: _sqlite3.Cursor, text: str, row: Any) -> int:
        if not self.transaction.is_whole:
            return cursor.executemany(text, (row,)).rowcount
        outcome, _ = self._execute(cursor.connection, Statement("executemany", text, (row,)), goes_on=True)
        if outcome.seed:  # That is the whole batch's.
            self.transaction.forget()
        if outcome.error:
            raise outcome.error
        return outcome.rowcount

    def _end_batch(self) -> None:
        if self._batches and (log := self._batches.pop(threading.get_ident(), None)):
            log()

    def _find(self, frame: FrameType, *what: object, parameters: Any) -> tuple[Outcome | Request, int]:
        """The parameters are not part of the site, since a step may have millions of them."""
        site, input_stream = sites.at(frame, self.path, *what), Recorder.input_stream()
        checksum = site_of(outside.describe(sorted(parameters.items()) if type(parameters) is dict else parameters))
        track = site, input_stream and input_stream.step, input_stream and input_stream.id
        if waiting := _ahead.get((*track, checksum)):
            return waiting.popleft(), checksum
        has_differed = False
        while (request := Request(site)).is_logged:
            if (outcome := request.outcome()).checksum == checksum:
                return outcome, checksum
            if Nondeterminism.has_new_draw():
                repeats.doubt()
            has_differed = True
            _ahead.setdefault((*track, outcome.checksum), collections.deque()).append(outcome)
        if has_differed and self._has_written and Nondeterminism.has_drawn() and Recorder.has_changes_ahead():
            notices.warn(self.path, f"was recovered with no cut, and may add its rows to {self.path} twice.")
        return request, checksum

    def _repeat(self, connection: Any, statement: Statement, past: Outcome) -> Outcome:
        connection._setup.dice.logged_seed = past.seed
        return self._execute(connection, statement)[0]

    def _execute(self, connection: Any, statement: Statement, *, goes_on: bool = False) -> tuple[Outcome, Any]:
        """If it `goes_on` with a batch, it shares that one's seed."""
        dice = connection._setup.dice
        if not goes_on:
            dice.begin_statement()
        method, text, parameters = statement
        before, cursor, outcome = connection.total_changes, None, Outcome()
        try:
            if method == "backup":
                parameters()
            elif not method.startswith("execute"):
                getattr(_sqlite3.Connection, method)(connection)
            else:
                cursor = _sqlite3.Cursor(connection)
                getattr(cursor, method)(text, *[parameters] * (method != "executescript"))
                batch = _batch_of(cursor) if statement.verb in _READS else (cursor.fetchall(), False)
                outcome = Outcome(*batch, cursor.description, cursor.rowcount, cursor.lastrowid)
        except Exception as error:
            outcome = Outcome(error=error)
        has_ended = (
            method in ("commit", "rollback") and not outcome.error
        )  # `autocommit=False` begins the next at once.
        state = _is_in_transaction(connection) and not has_ended, connection.total_changes - before, self.disk
        outcome = Outcome(*outcome[:6], *state, seed=dice.seed)
        self.transaction.add(statement, outcome)
        if not goes_on:
            self._note_settings(statement)
        if cursor and outcome.has_more:
            self._queries.add(cursor)
        return outcome, cursor if outcome.has_more else None

    def _note_settings(self, statement: Statement) -> None:
        if statement.method == "executescript" or statement.verb in ("pragma", "create", "attach"):
            self.has_private_state |= bool(_UNRENEWABLE.search(statement.text))
            for part in _parts_of(statement) if _SETTING.search(statement.text) else ():
                if part.verb == "pragma" and not _is_lasting(part) and (name := _SETTING.search(part.text)):
                    self._settings[name[1].lower()] = Statement("execute", part.text)

    def more_rows(
        self, connection: Any, frame: FrameType | None, query: Statement, cursor: Any, last: Any, count: int
    ) -> tuple[Outcome, Any]:
        """`count` rows have been given, of which `last` was the last."""
        found, checksum = self._find(frame, query.text, count, parameters=query.parameters) if frame else (None, 0)
        if isinstance(found, Outcome):
            return found, None
        with self.use, unrecorded(), native_reads.unseen():
            if cursor is None:
                self.go_live(connection)
                self._queries.add(cursor := _sqlite3.Cursor(connection).execute(query.text, query.parameters))
                if [row for _, row in zip(range(count), cursor, strict=False)][count - 1 :] != [last]:
                    outside.report_change(f"a long query's result in {self.path}")
            outcome = Outcome(*_batch_of(cursor), checksum=checksum)
        if found:
            found.end(outcome)
        return outcome, cursor

    def _skip(self, connection: Any, statement: Statement, outcome: Outcome) -> None:
        if self._is_gone or owned.is_redone(self.path, outcome.disk):
            with unrecorded():
                if not (outcome.error and _is_busy(outcome.error)):
                    self._repeat(connection, statement, outcome)
            return
        if statement.method != "backup":
            statement = statement._replace(parameters=fixed(statement.parameters))
        self.held.append((statement, outcome))
        self.skipped_changes += outcome.changes
        if outcome.lastrowid is not None:
            self._last_skipped = outcome
        if not outcome.in_transaction:
            held, self.held = self.held, []
            with unrecorded():
                _sqlite3.Connection.rollback(connection)
                for each, past in held if statement.verb != "rollback" and not outcome.error else ():
                    for part in filter(self._is_private, _parts_of(each)):
                        self.skipped_changes -= self._repeat(connection, part, past).changes
                    before = connection.total_changes
                    for rows in past.copied:
                        temporary_tables.put_back(connection, rows)
                    self.skipped_changes -= connection.total_changes - before
                _sqlite3.Connection.commit(connection)
                self.transaction = Transaction()

    def _is_private(self, statement: Statement) -> bool:
        """Whether its effect is on the connection, and has died with that."""
        verb, text = statement.verb, statement.text
        if verb in ("create", "attach") and (named := _TEMPORARY.search(text)):
            self._private.add((named[1] or named[2]).lower())
        if verb in ("pragma", "attach", "detach"):
            return not _is_lasting(statement)
        target = _TARGET.search(text) if verb not in _READS or verb == "with" else None
        return target is not None and target[1].lower() in self._private

    def go_live(self, connection: Any, *, may_be_committed: bool = False) -> bool:
        """Returns whether an attempt that died in the act of committing has turned out to have done so."""
        if not self.held and not self._last_skipped:
            return False
        held, self.held, last, self._last_skipped = self.held, [], self._last_skipped, None
        with unrecorded():
            if last and not _is_in_transaction(connection):
                self._set_last_row(connection, last.lastrowid, last.last_changes)
            is_same = all([self._run_again(connection, *each) for each in held])  # noqa: C419
        if is_same:
            return False
        if not may_be_committed:
            outside.report_change(f"what an open transaction had found in {self.path}")
            return False
        _sqlite3.Connection.rollback(connection)
        if thread.run:
            warning = (
                f"{thread.label} was recovered after a failure, and had been about to commit to {self.path}. That has "
                "changed since, so it goes on as if it had, though another may have made the change."
            )
            attached().session.warn_once(thread.run.driver, f"commits:{thread.label}", warning)
        return True

    def _run_again(self, connection: Any, statement: Statement, past: Outcome) -> bool:
        """Returns whether it came out the same."""
        if past.error and _is_busy(past.error):
            return True
        now = self._repeat(connection, statement, past)
        self.skipped_changes -= past.changes
        if now.error and _is_busy(now.error):
            _sqlite3.Connection.rollback(connection)
            raise now.error
        is_same_row = now.lastrowid == past.lastrowid or statement.verb not in _INSERTS or not past.changes
        return is_same_row and (now.rows, now.changes, type(now.error)) == (past.rows, past.changes, type(past.error))

    def _set_last_row(self, connection: Any, number: int | None, changes: int) -> None:
        """Only a statement can set what `last_insert_rowid()` and `changes()` give."""
        if number or changes:
            script = f"""
                create temp table _row (x); insert into _row (rowid) values ({number or 0}); drop table temp._row;
                create temp table _row (x primary key) without rowid;
                with up(x) as (select 1 union all select x + 1 from up)
                insert into _row select x from up limit {changes};
                drop table temp._row
            """
            had_private_state = self.has_private_state
            self.skipped_changes -= self._execute(connection, Statement("executescript", script))[0].changes
            self.has_private_state = had_private_state


def _last_changes(connection: Any, outcome: Outcome) -> int:
    with contextlib.suppress(_sqlite3.Error):
        if outcome.lastrowid is not None:
            return int(_sqlite3.Cursor(connection).execute(f"{temporary_tables.OWN} select changes()").fetchone()[0])
    return 0


def _is_in_transaction(connection: Any) -> bool:
    return bool(_sqlite3.Connection.in_transaction.__get__(connection))


def _opens_transaction(connection: Any, verb: str) -> bool:
    is_automatic = connection.isolation_level is None or getattr(connection, "autocommit", False) is True
    return verb in _OPENERS and not is_automatic


def _is_lasting(statement: Statement) -> bool:
    return statement.verb == "pragma" and bool(_LASTING_PRAGMA.search(statement.text))


def _is_busy(error: Exception) -> bool:
    return isinstance(error, _sqlite3.OperationalError) and "locked" in str(error)


def _parts_of(statement: Statement) -> Iterator[Statement]:
    if statement.method != "executescript":
        yield statement
        return
    part = ""
    for piece in statement.text.split(";"):
        if _sqlite3.complete_statement(part := f"{part}{piece};"):
            yield Statement("executescript", part)
            part = ""


def _batch_of(cursor: Any) -> tuple[list[Any], bool]:
    """Also returns whether there may be more."""
    rows, size_bytes = [], 0
    try:
        for row in cursor:
            rows.append(row)
            size_bytes += sum(len(it) if type(it) in (str, bytes) else _VALUE_BYTES for it in row)
            if size_bytes > _BATCH_BYTES:
                return rows, True
    except Exception as error:
        rows.append(Failure(error))
    return rows, False
