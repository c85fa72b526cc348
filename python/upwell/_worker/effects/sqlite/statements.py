"""Statements to a SQLite file. One that is in the log is not run again, and a replay is given its rows.

A transaction that was open at the death has been rolled back. So a replay holds its statements back, and runs them
when it comes to one that is not in the log.
"""

from __future__ import annotations

import _sqlite3
import collections
import contextlib
import functools
import itertools
import os
import pickle
import re
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from types import FrameType
from typing import Any, NamedTuple

from upwell._core.process import process
from upwell._core.recording import site_of, unrecorded, with_exempted_methods
from upwell._native import CoveredChanges, Nondeterminism, Recorder
from upwell._worker.effects.sqlite import (
    commits,
    conflicts,
    connections,
    frames,
    sqlite_functions,
    temporary_tables,
    vacuums,
)
from upwell._worker.effects.sqlite.callbacks import Call, Callbacks
from upwell._worker.effects.sqlite.commits import Intent, Witness
from upwell._worker.effects.sqlite.open_databases import Use
from upwell._worker.effects.sqlite.own_queries import is_busy, is_in_transaction, query
from upwell._worker.effects.sqlite.private_state import PrivateState, is_committed
from upwell._worker.effects.sqlite.transactions import Transaction, fixed
from upwell._worker.patching import sites
from upwell._worker.replay import disks, native_reads, notices, open_transactions, outside, owned, repeats
from upwell._worker.replay.outside import Request
from upwell.exceptions import OutcomeUnknownError

ROWS_AT_A_TIME = 10_000
PART = "executepart"
"""The method of one statement of a script. Python neither begins nor ends a transaction for it."""
_END = object()
_MAX_WITNESSED_BYTES = 1024
_BATCH_BYTES, _VALUE_BYTES = 1 << 20, 8
_READS = "select", "values", "with", "explain", "pragma", "begin", "savepoint", "rollback", "attach", "detach", ""
_COMMITS = "commit", "end", "release"
_INSERTS = "insert", "replace"
_OPENERS = *_INSERTS, "update", "delete"
"""Python begins a transaction for these."""
_DEFINITIONS = "create", "drop", "alter"
_BLANK = r"\s|--[^\n]*|/\*.*?\*/"
_VERB = re.compile(rf"(?:{_BLANK}|[\ufeff;])*(\w*)", re.DOTALL)
_PYTHONS_VERB = re.compile(rf"(?:{_BLANK})*(\w*)" if sys.version_info >= (3, 11) else r"\s*(\w*)", re.DOTALL)
"""Python passes over less than SQLite does."""
_BESIDE_NAMES = re.compile(rf"{_BLANK}|[\ufeff'\"`[\]]", re.DOTALL)
_LASTING_PRAGMAS = "user_version", "schema_version", "application_id"
_UNBOUND = re.compile(r"Incorrect number of bindings supplied. The current statement uses (\d+)")
_INSERT = re.compile(r"\binsert\s+(or\s+(?!replace)\w+\s+)?into\b(?!.*\bdo\s+update\b)", re.IGNORECASE | re.DOTALL)
_INCREMENT = re.compile(r"(?:\bset\s|,)\s*(\w+)\s*=(?:[\w\s.?:@$]+[-+*])?\s*(?:(?!excluded)\w+\.)?\1\b", re.IGNORECASE)
_SETTING = re.compile(r";*pragma([\w.]+)[=(]")

_ahead: dict[tuple[Any, ...], collections.deque[Outcome]] = {}
"""Outcomes that were taken from the log in search of another."""
_commits_ahead: dict[tuple[Any, ...], collections.deque[int]] = {}
"""The checksums of those among them that changed rows with no transaction around them."""


class Statement(NamedTuple):
    method: str
    text: str = ""
    parameters: Any = ()

    @property
    def verb(self) -> str:
        return _VERB.match(self.text)[1].lower() if self.method.startswith("execute") else self.method  # type: ignore[index]

    @property
    def setting(self) -> str:
        """The name of the pragma to which it gives a value, if any."""
        found = self.verb == "pragma" and _SETTING.match(_BESIDE_NAMES.sub("", self.text).lower())
        return found[1] if found else ""

    @property
    def is_rollback(self) -> bool:
        """Of the whole transaction."""
        return self.verb == "rollback" and not re.search(r"\bto\b", self.text, re.IGNORECASE)

    @property
    def is_lasting_pragma(self) -> bool:
        return self.setting.endswith(_LASTING_PRAGMAS)

    def parts(self) -> Iterator[Statement]:
        if self.method != "executescript":
            yield self
            return
        part = ""
        for piece in self.text.split(";"):
            if "\0" not in (part := f"{part}{piece};") and _sqlite3.complete_statement(
                part.encode(errors="replace").decode()
            ):
                yield Statement("executescript", part)
                part = ""
        if part:
            yield Statement("executescript", part[:-1])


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
    times_ns: Sequence[int] = ()
    transaction_id: bytes = b""
    """Of the one that it has left open."""
    copy: vacuums.Copy | None = None
    calls: Sequence[Call] = ()
    """Of the user's functions."""


_Found = tuple[Outcome | Request, int]


def _would_show_twice(text: str) -> bool:
    """Whether it adds a row, or adds to a column's own value."""
    if Statement("execute", text).verb not in ("insert", "update", "with"):
        return False
    return bool(_INSERT.search(text) or _INCREMENT.search(_BESIDE_NAMES.sub(" ", text)))


@unrecorded()
def place_of(path: str, real_path: str) -> str:
    """Of a database whose path led to that one as it was opened. A link on the way may have moved on since."""
    has_moved_on = real_path not in (path, os.path.realpath(path)) and os.path.exists(real_path)
    return owned.find(real_path if has_moved_on else path)


class Failure:
    """In place of the row at which a query failed."""

    def __init__(self, error: Exception) -> None:
        self.error = error

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Failure) and type(other.error) is type(self.error)


class _CoveredRequest:
    """In place of a `Request`, for a thread that has no input log, as aiosqlite's. Output snapshots enclose its
    commits."""

    def __init__(self, path: str) -> None:
        self._path, self.was_begun = path, False
        self.intent: Intent | None = None

    def begin(self, intent: Intent) -> None:
        self.was_begun, self.intent = True, intent
        CoveredChanges.cover_commit(self._path)

    def end(self, _outcome: Outcome) -> None:
        if self.was_begun:
            CoveredChanges.cover_commit(self._path)


@with_exempted_methods
class Session:
    """Of one connection."""

    def __init__(self, path: str, real_path: str, *, is_gone: bool) -> None:
        self.path, self.disk, self._real_path = path, disks.disk_of(path), real_path
        self.address = sqlite_functions.last_opened()
        """Of the connection, while that is open."""
        self.has_shown_row = False
        """The code has asked for a `lastrowid` in the open transaction."""
        self.held: list[tuple[Statement, Outcome]] = []
        self._held_at: conflicts.Place = None
        """Where the first of those was found."""
        self._transaction_id, self._void_ids = b"", set[bytes]()
        self._has_conflict = False
        """Another has changed what the open transaction had read, so that must not commit."""
        self.skipped_changes = 0
        self.is_missing = False
        """Another had made the file, on a disk that is lost."""
        self.is_presumed_new = False
        """The file is being made again, though the log does not say whether it began empty."""
        self._is_gone = is_gone
        """The file has been removed since, and the connection has a database in memory in its place."""
        self._has_written = self._has_defined = False
        """In the open transaction."""
        self._mark: frames.Mark | None = None
        """Of its commit to a WAL."""
        self._earlier_changes = 0
        self._uncommitted = 0
        """A checksum of what it has written during another connection's transaction."""
        self._last_skipped: Outcome | None = None
        self._private = PrivateState()
        self._batches: dict[int, Callable[[], None]] = {}
        """By thread, what logs the rows that it has run from an iterator so far."""
        self.use, self.transaction = Use(), Transaction()
        self.is_unrenewable = False
        """A new connection would lack something that this one has been given, such as a database in memory."""
        self.has_had_blob = False
        self._settings: dict[str, Statement] = {}
        self._last_run: Outcome | None = None
        self._queries: weakref.WeakSet[_sqlite3.Cursor] = weakref.WeakSet()
        """Those that have more rows to give."""
        weakref.finalize(self, open_transactions.end, id(self))

    def can_be_renewed(self) -> bool:
        is_in_use = self.use.depth
        if self.has_had_blob and not is_in_use and (not self.address or sqlite_functions.has_open_blob(self.address)):
            return False
        is_whole = self.transaction.is_whole and self._private.history.is_whole
        return is_whole and not (is_in_use or self.is_unrenewable or self._is_gone)

    def end_queries(self) -> None:
        """Those that are half read would keep an abandoned connection open. Each is run again, as in a replay."""
        while self._queries:
            self._queries.pop().close()

    def files(self) -> list[str]:
        with unrecorded():
            return [os.path.realpath(place_of(self.path, self._real_path)), *self._private.attached]

    def renew(self, connection: Any) -> None:
        """That has just been opened again, so it is where a replay's would be."""
        held, self.transaction = self.transaction.statements + self.held, Transaction()
        history, self._private = self._private.history.statements, PrivateState()
        self.address, settings = sqlite_functions.last_opened(), list(self._settings.values())
        for done in (history, []) if history else ([],):  # A setting may be for an attached database.
            for setting in settings:
                if (error := self._execute(connection, setting)[0].error) and is_busy(error):
                    raise error
            self._make_private_state(connection, done)
        self.held, self._last_skipped = held, self._last_skipped or self._last_run
        self.disk, self.transaction, self._held_at = disks.disk_of(self.path), Transaction(), None

    def run_script(self, connection: Any, frame: FrameType | None, script: Statement) -> None:
        """By its parts, since each may commit. Formats 35 and 36 have it as one."""
        logged = self._find(frame, script.method, script.text, parameters=()) if frame else None
        is_invalid = "\0" in script.text or script.text.encode(errors="replace").decode() != script.text
        if is_invalid or (logged and (isinstance(logged[0], Outcome) or logged[0].was_begun)):
            self.run(connection, frame, script, logged)
            return
        for part in script.parts():
            if part.text.strip() != ";":
                self.run(connection, frame, Statement(PART, part.text))

    def run(
        self, connection: Any, frame: FrameType | None, statement: Statement, logged: _Found | None = None
    ) -> tuple[Outcome, Any]:
        """Also returns the cursor that has the rest of the rows, if there is one."""
        verb, _callbacks_of(connection).is_recorded = statement.verb, frame is not None
        self._end_batch()
        self.has_shown_row &= connection.in_transaction
        self._has_defined |= verb in _DEFINITIONS
        if frame is None and not outside.is_stray():
            with self.use:
                self.go_live(connection)
                self.transaction.forget()  # No output snapshot need go ahead of its commit.
                outcome, cursor = self._execute_and_copy(connection, statement)
        else:
            may_write = verb not in _READS or statement.method == "executescript" or statement.is_lasting_pragma
            if verb == "with" and not may_write:
                with self.use, unrecorded(), native_reads.unseen():
                    may_write = bool(self._private.accesses_of(connection, statement).written)
            self.use.may_write = may_write
            commits_itself = may_write and not (connection.in_transaction or _opens_transaction(connection, statement))
            if isinstance(statement.parameters, Iterator):
                self.transaction.forget()
            if frame and may_write and not connection.in_transaction and Nondeterminism.has_new_draw():
                Nondeterminism.save_ahead()  # This serves a connection that cannot be renewed too.
            if frame and commits_itself and not disks.is_remade(self.path):  # That is a replay's scratch.
                outside.save_news()
            self._has_written |= may_write
            if frame and verb in ("commit", "end"):
                open_transactions.compare_omissions(id(self))
            with native_reads.unseen():
                outcome, cursor = self._run_once(connection, frame, statement, commits_itself, logged)
        if not outcome.in_transaction:
            self._has_written = self._has_defined = self.has_shown_row = self._has_conflict = False
            self._transaction_id, self._uncommitted = b"", 0
            open_transactions.end(id(self), has_failed=outcome.error is not None)
        elif frame:
            open_transactions.begin(id(self))
        if outcome.error:
            raise outcome.error
        return outcome, cursor

    def _run_once(
        self,
        connection: Any,
        frame: FrameType | None,
        statement: Statement,
        commits_itself: bool,
        logged: _Found | None,
    ) -> tuple[Outcome, Any]:
        found: Outcome | Request | _CoveredRequest
        if logged:
            found, checksum = logged
        elif frame and statement.method == PART:
            found, checksum = self._find(frame, PART, parameters=statement.text)
        elif frame:
            found, checksum = self._find(frame, statement.method, statement.text, parameters=statement.parameters)
        else:
            found, checksum = _CoveredRequest(self.path), 0
        if frame and open_transactions.by_connection.keys() - {id(self)}:
            self._compare_commit(statement, checksum, commits_itself)
        if isinstance(found, Outcome):
            with self.use:
                self._skip(connection, statement, found)
            return found, None
        is_commit = statement.verb in _COMMITS and self._has_written
        is_change = statement.verb in (*_OPENERS, *_DEFINITIONS, "with") or statement.method == "executescript"
        if is_commit or (commits_itself and is_change):
            outcome, cursor = self._commit(connection, statement, found, checksum, is_lone=not is_commit)
        elif isinstance(found, Request) and (copied := self._make_copy(connection, statement, found)):
            outcome, cursor = copied, None
        else:
            with self.use:
                self.go_live(connection, ahead_of=statement)
                with unrecorded():
                    outcome, cursor = self._execute_and_copy(connection, statement)
                outcome = self._with_last_changes(connection, outcome)
        self._has_written |= outcome.changes > 0
        has_committed = self._has_written and not outcome.in_transaction
        if has_committed and (outcome.error or not found.was_begun):
            commits.sync(self.files())
        has_called_back = not outcome.in_transaction and _callbacks_of(connection).end_transaction()
        found.end(outcome._replace(checksum=checksum, transaction_id=self._id_if(connection, outcome.in_transaction)))
        # Or else a process that went on from the reserve would be in doubt of this commit.
        if (
            frame
            and has_committed
            and (not found.was_begun or outside.is_output_snapshot_in_reserve or has_called_back)
        ):
            outside.save()
        if isinstance(found.intent, Intent):
            commits.end(self.files()[0], found.intent)
        return outcome, cursor

    def _compare_commit(self, statement: Statement, checksum: int, commits_itself: bool) -> None:
        """What this connection commits may rest on the rows of another's open transaction."""
        if statement.verb in _OPENERS:
            self._uncommitted = site_of(self._uncommitted, self.path, statement.text, checksum)
        if self._uncommitted and (commits_itself or statement.verb in _COMMITS):
            open_transactions.compare_deed(self._uncommitted)

    def _make_copy(self, connection: Any, statement: Statement, request: Request) -> Outcome | None:
        """None unless it is a `VACUUM INTO` a file."""
        if statement.verb != "vacuum":
            return None
        with self.use:
            self.go_live(connection, ahead_of=statement)
            with unrecorded():
                intent = request.intent or vacuums.intent_of(connection, statement)
        if not intent:
            return None
        was_begun = request.was_begun
        was_begun |= request.begin(intent)
        with self.use:
            self.go_live(connection, ahead_of=statement)
            with unrecorded():
                if was_begun:
                    vacuums.undo(intent)
                outcome = self._execute(connection, vacuums.into(statement, intent.path))[0]
        return outcome if outcome.error else outcome._replace(copy=vacuums.note(intent.path))

    def _skip_copy(self, connection: Any, statement: Statement, copy: vacuums.Copy, disk: disks.Disk) -> None:
        """The `disk` is the database's."""
        if not owned.is_lost(copy.path, copy.disk):
            return owned.note(owned.find(copy.path))
        if self.is_missing:
            return None
        if not (self._is_gone or owned.is_redone(self.path, disk)):
            notices.refuse(copy.path, f"{copy.path} is lost, and {self.path} may have changed since it was copied")
        with unrecorded():
            vacuums.make_room(copy.path)
            if not self._execute(connection, vacuums.into(statement, copy.path))[0].error:
                vacuums.note(copy.path)
        return None

    def _id_if(self, connection: Any, in_transaction: bool) -> bytes:
        """It ends with the version of the file on which the transaction builds."""
        if not in_transaction:
            self._transaction_id = b""
        elif not self._transaction_id:
            self._transaction_id = conflicts.new_id() + self._version(connection)
        return self._transaction_id

    def _version(self, connection: Any) -> bytes:
        """Empty if it is unknown."""
        with self.use, unrecorded(), native_reads.unseen():
            return b"" if self._private.attached else (commits.version_of(connection, self.files()[0]) or "").encode()

    def _with_last_changes(self, connection: Any, outcome: Outcome) -> Outcome:
        if outcome.lastrowid is not None:
            with contextlib.suppress(_sqlite3.Error):
                outcome = outcome._replace(last_changes=query(connection, "select changes()")[0][0])
            self._last_run = Outcome(lastrowid=outcome.lastrowid, last_changes=outcome.last_changes)
        return outcome

    def _commit(
        self, connection: Any, statement: Statement, request: Request | _CoveredRequest, checksum: int, *, is_lone: bool
    ) -> tuple[Outcome, Any]:
        """A statement `is_lone` if it has no transaction around it."""
        while True:
            restores, earlier = outside.restores, request.intent
            with self.use:
                is_in_doubt = (earlier.checksum if isinstance(earlier, Intent) else earlier) == checksum
                if is_in_doubt and (outcome := self._settle(connection, earlier, is_lone=is_lone)):
                    self.transaction = Transaction()
                    return outcome, None
                self.go_live(connection, ahead_of=statement)
                if self._has_conflict and not is_lone and self._has_changed(connection):
                    return self._refuse_commit(connection), None
                with unrecorded():
                    path, is_wrapped = self.files()[0], is_lone and _can_wrap(connection, statement)
                    if not is_lone:
                        witness = self._witness(connection, path)._replace(state=commits.PREPARING)
                    elif is_wrapped:
                        witness = Witness(commits.PREPARING)
                    else:
                        witness = Witness(commits.RUNNING, commits.version_of(connection, path))
                    intent = commits.begin(path, checksum, witness)
            request.was_begun = False  # Each attempt has a witness of its own.
            if isinstance(request, Request):
                request.note_lasting()
            request.begin(intent)
            with self.use, unrecorded():
                if isinstance(earlier, Intent):
                    commits.end(path, earlier)
                if outside.restores == restores:
                    return self._commit_now(connection, statement, intent, is_wrapped=is_wrapped)

    def _has_changed_rows(self, connection: Any) -> bool:
        """In the open transaction."""
        return bool(_sqlite3.Connection.total_changes.__get__(connection) > self._earlier_changes)

    def _has_changed(self, connection: Any) -> bool:
        has_set = any(statement.is_lasting_pragma for statement, _ in self.transaction.statements)
        return self._has_changed_rows(connection) or self._has_defined or self.has_had_blob or has_set

    def _refuse_commit(self, connection: Any) -> Outcome:
        with unrecorded():
            self._execute_and_copy(connection, Statement("rollback"))
            _roll_back(connection)
        why = f"another process changed what it had read in {self.path} while its own was being recovered"
        return Outcome(error=_sqlite3.OperationalError(f"the transaction has been rolled back: {why}"), disk=self.disk)

    def _has_write_lock(self, connection: Any) -> bool:
        is_writing = sqlite_functions.is_writing(self.address) if self.address else None
        return not self._private.attached and self._has_changed_rows(connection) if is_writing is None else is_writing

    def _witness(self, connection: Any, path: str) -> Witness:
        version = commits.version_of(connection, path)
        if has_lock := self._has_write_lock(connection):
            commits.settle_others(connection, path, version)
        return Witness(commits.COMMITTING, None if self._private.attached and not has_lock else version)

    @contextlib.contextmanager
    def _announced(self, connection: Any, intent: Intent, witness: Witness, *, is_final: bool) -> Iterator[None]:
        """Around a commit. It waits for readers first, so that a death meanwhile leaves no doubt."""
        self._mark, is_late = None, False
        if not self._has_changed(connection):  # It may as well be made again, so it stays in preparation.
            yield
            return
        if is_final and self.address and self._has_write_lock(connection):
            has_spilled = sqlite_functions.pages_written(self.address)
            if not (is_late := not sqlite_functions.flush(self.address)) and not has_spilled:
                self._mark = frames.mark(connection, self.address, self.files()[0])
        witness = witness._replace(mark=self._mark)
        if timeout_ms := is_late and query(connection, "pragma busy_timeout")[0][0]:
            query(connection, "pragma busy_timeout = 0")
        try:  # With several files, another call commits.
            with commits.announced(self.files()[0], intent, witness, may_prove=not self._private.attached):
                yield
        finally:
            if timeout_ms:
                query(connection, f"pragma busy_timeout = {timeout_ms}")

    def _commit_now(
        self, connection: Any, statement: Statement, intent: Intent, *, is_wrapped: bool
    ) -> tuple[Outcome, Any]:
        path, witness = self.files()[0], intent.witness

        def execute_wrapped() -> tuple[Outcome, Any]:
            nonlocal witness
            self._begin_counts(connection)
            query(connection, "begin")
            outcome, cursor = self._execute(connection, statement)
            if is_in_transaction(connection):  # Even one that has failed may keep some of its changes.
                witness = self._witness(connection, path)._replace(counts=_counts_of(outcome))
                try:
                    with self._announced(connection, intent, witness, is_final=True):
                        query(connection, "commit")
                except _sqlite3.Error as error:
                    self.skipped_changes -= outcome.changes
                    outcome = Outcome(error=outcome.error or error, disk=self.disk)
                    _roll_back(connection)
            self.transaction = Transaction()
            return outcome._replace(in_transaction=False), cursor

        def execute_alone() -> tuple[Outcome, Any]:
            if witness.state == commits.RUNNING:
                return self._execute(connection, statement)
            with self._announced(connection, intent, witness, is_final=statement.verb != "release"):
                return self._execute(connection, statement)

        execute = execute_wrapped if is_wrapped else execute_alone
        try:
            outcome, cursor = self._private.run(connection, statement, execute)
        finally:
            if is_wrapped:  # It may have been interrupted.
                _roll_back(connection)
        if not outcome.error and not outcome.in_transaction:
            state = commits.DONE if commits.is_synced_by_sqlite(connection, path) else commits.MADE
            commits.testify(path, intent, witness._replace(state=state, counts=_counts_of(outcome), mark=self._mark))
            commits.sync(self.files())
            commits.testify(path, intent, Witness(commits.DONE, counts=_counts_of(outcome)))
        elif outcome.in_transaction and statement.method != "executescript":
            commits.testify(path, intent, Witness(commits.FAILED))
        return self._with_last_changes(connection, outcome), cursor

    def _settle(self, connection: Any, intent: Intent | int | None, *, is_lone: bool) -> Outcome | None:
        """The outcome of a commit that an earlier attempt began, unless it is to be made."""
        is_known = isinstance(intent, Intent)  # Formats 35 and 36 have no witness.
        is_live = not (is_lone or self.held)  # Something has needed the transaction to be run again already.
        if (is_live and not is_known) or self._is_gone or owned.is_rebuilt(self.path) or disks.is_remade(self.path):
            return None
        with unrecorded():
            is_done, witness = commits.verdict(connection, self.files()[0], intent) if is_known else (None, None)  # type: ignore[arg-type]
        held, what = self.held or self.transaction.statements, f"a commit to {self.path}"
        try:
            if is_done is None:
                raise OutcomeUnknownError(
                    f"{what} was under way when a worker or its machine died, and the file does not show whether it "
                    "took effect. It is not made again. Catch this, and look for its changes."
                )
            if not is_done and is_lone and _has_callbacks(connection):  # It may have called the user's functions.
                repeats.allow(what)
        except OutcomeUnknownError as refusal:
            self.held = []
            _roll_back(connection)
            return Outcome(error=refusal)
        if not is_done:
            return None
        commits.sync(self.files())
        if is_live and (self._has_conflict or self._void_ids or (self._private.has_any and not held)):
            notices.refuse(self.path, f"it had made {what}, whose transaction cannot be followed again as it was")
        self.held = []
        with unrecorded():
            self._make_private_state(connection, held)
        if not (is_lone and witness and witness.counts):
            return Outcome(disk=self.disk)
        rowcount, lastrowid, changes, rows, names = witness.counts
        self.skipped_changes += changes
        description = names and tuple((name, *[None] * 6) for name in names)
        outcome = Outcome(
            list(map(tuple, rows)), False, description, rowcount, lastrowid, changes=changes, disk=self.disk
        )
        self._last_skipped = outcome = outcome._replace(last_changes=max(rowcount, 0))
        return outcome

    def _execute_and_copy(self, connection: Any, statement: Statement, **how: bool) -> tuple[Outcome, Any]:
        return self._private.run(connection, statement, functools.partial(self._execute, connection, statement, **how))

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
        (dice := connection._upwell_setup.dice).begin_statement()

        def log() -> None:
            changes, is_open = connection.total_changes - before, connection.in_transaction
            ended = outcome._replace(rowcount=count, changes=changes, in_transaction=is_open)
            ended = ended._replace(transaction_id=self._id_if(connection, is_open))
            ended = ended._replace(calls=tuple(dice.callbacks.calls))
            found.end(ended._replace(drawn=drawn, seed=dice.seed, times_ns=tuple(dice.times_ns)))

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
        if not self.transaction.is_whole and not self._private.has_any:
            with _Running(cursor.connection):
                return cursor.executemany(text, (row,)).rowcount
        outcome, _ = self._execute_and_copy(cursor.connection, Statement("executemany", text, (row,)), goes_on=True)
        if outcome.seed:  # That is the whole batch's.
            self.transaction.forget()
        if outcome.error:
            raise outcome.error
        return outcome.rowcount

    def _end_batch(self) -> None:
        if self._batches and (log := self._batches.pop(threading.get_ident(), None)):
            log()

    def _find(self, frame: FrameType, *what: object, parameters: Any) -> _Found:
        """The parameters are not part of the site, since a step may have millions of them."""
        site, input_stream = sites.at(frame, self.path, *what), Recorder.input_stream()
        checksum = site_of(outside.describe(sorted(parameters.items()) if type(parameters) is dict else parameters))
        track = site, input_stream and input_stream.step, input_stream and input_stream.id
        if waiting := _ahead.get((*track, checksum)):
            with contextlib.suppress(KeyError, ValueError):
                _commits_ahead[track].remove(checksum)
            return waiting.popleft(), checksum
        has_differed = False
        while (request := Request(site)).is_logged:
            if request.was_begun:
                request.note_lasting()
            if isinstance(request.intent, Intent) and not disks.is_debugging():  # Its attempt may have died just then.
                with unrecorded():
                    commits.end(self.files()[0], request.intent)
            if self._is_void((outcome := request.outcome()).transaction_id):
                open_transactions.begin_afresh(id(self), self.path)
                continue
            if outcome.checksum == checksum:
                return outcome, checksum
            if not has_differed and (
                Nondeterminism.take_for_draw() or Nondeterminism.has_drawn() or outside.has_raced()
            ):
                repeats.doubt()
            has_differed = True
            _ahead.setdefault((*track, outcome.checksum), collections.deque()).append(outcome)
            if outcome.changes > 0 and not outcome.in_transaction:
                _commits_ahead.setdefault(track, collections.deque()).append(outcome.checksum)
        is_second = _commits_ahead.get(track) or (has_differed and self._has_written and Recorder.has_changes_ahead())
        if is_second and Nondeterminism.has_drawn():
            notices.refuse(self.path, reason := f"it came to other rows than those which it had added to {self.path}")
            if _commits_ahead.get(track) and _would_show_twice(str(what[-1])):
                notices.diverge(reason)  # Work that goes on from here has the logged statement stand for this one.
                return _ahead[(*track, _commits_ahead[track].popleft())].popleft(), checksum
        return request, checksum

    def _is_void(self, transaction_id: bytes) -> bool:
        if transaction_id and transaction_id not in self._void_ids and conflicts.is_void(transaction_id):
            self._void_ids.add(transaction_id)
        return transaction_id in self._void_ids

    def _repeat(self, connection: Any, statement: Statement, past: Outcome) -> Outcome:
        _give_inputs(connection, past)
        return self._execute_and_copy(connection, statement)[0]

    def _begin_counts(self, connection: Any) -> None:
        if self.address and not self.transaction.is_open and not connection._upwell_setup.is_closed:
            sqlite_functions.pages_written(self.address, resets=True)
            self._earlier_changes = _sqlite3.Connection.total_changes.__get__(connection)

    def _execute(self, connection: Any, statement: Statement, *, goes_on: bool = False) -> tuple[Outcome, Any]:
        """If it `goes_on` with a batch, it shares that one's seed."""
        dice = connection._upwell_setup.dice
        if not goes_on:
            dice.begin_statement()
        method, text, parameters = statement
        before, cursor, outcome = connection.total_changes, None, Outcome()
        earlier_readings, earlier_calls = len(dice.times_ns), len(dice.callbacks.calls)
        self._begin_counts(connection)
        try:
            if method == "backup":
                parameters()
            elif not method.startswith("execute"):
                getattr(_sqlite3.Connection, method)(connection)
            elif method == PART:
                with _Running(connection):
                    is_query = statement.verb in ("select", "values", "with") and not self.use.may_write
                    if not (is_query and self.address and sqlite_functions.run(self.address, text)):
                        outcome = Outcome(lastrowid=_run_part(connection, text))
            else:
                with _Running(connection):
                    cursor = _sqlite3.Cursor(connection)
                    getattr(cursor, method)(text, *[parameters] * (method != "executescript"))
                    only_reads = statement.verb in _READS and not (statement.verb == "with" and self.use.may_write)
                    batch = _batch_of(cursor) if only_reads else (cursor.fetchall(), False)
                outcome = Outcome(*batch, cursor.description, cursor.rowcount, cursor.lastrowid)
        except Exception as error:
            outcome = Outcome(error=error)
        has_ended = (
            method in ("commit", "rollback") and not outcome.error
        )  # `autocommit=False` begins the next at once.
        state = is_in_transaction(connection) and not has_ended, connection.total_changes - before, self.disk
        outcome = Outcome(*outcome[:6], *state, seed=dice.seed, times_ns=tuple(dice.times_ns[earlier_readings:]))
        outcome = outcome._replace(calls=tuple(dice.callbacks.calls[earlier_calls:]))
        self.transaction.add(statement, outcome)
        if (
            self.has_had_blob
            and outcome.in_transaction
            and self.address
            and sqlite_functions.has_open_blob(self.address)
        ):
            self.transaction.forget()
        if not goes_on:
            self._note_settings(statement)
        if cursor and outcome.has_more:
            self._queries.add(cursor)
        return outcome, cursor if outcome.has_more else None

    def _note_settings(self, statement: Statement) -> None:
        for part in statement.parts():
            if part.setting and not part.is_lasting_pragma:
                self._settings[part.setting] = Statement("execute", part.text)

    def more_rows(
        self, connection: Any, frame: FrameType | None, query: Statement, cursor: Any, last: Any, count: int
    ) -> tuple[Outcome, Any]:
        """`count` rows have been given, of which `last` was the last."""
        found, checksum = self._find(frame, query.text, count, parameters=query.parameters) if frame else (None, 0)
        if isinstance(found, Outcome):
            _callbacks_of(connection).make_again(found.calls)
            return found, None
        if cursor not in self._queries:
            with self.use, native_reads.unseen():
                self.go_live(connection)
        with self.use, unrecorded(), native_reads.unseen():
            if cursor not in self._queries:
                self._queries.add(cursor := _sqlite3.Cursor(connection).execute(query.text, query.parameters))
                if [row for _, row in zip(range(count), cursor, strict=False)][count - 1 :] != [last]:
                    outside.report_change(f"a long query's result in {self.path}")
            (callbacks := _callbacks_of(connection)).begin_statement()
            callbacks.is_recorded = frame is not None
            outcome = Outcome(*_batch_of(cursor), checksum=checksum)._replace(calls=tuple(callbacks.calls))
        if not connection.in_transaction:
            callbacks.end_transaction()
        if found:
            found.end(outcome._replace(transaction_id=self._id_if(connection, connection.in_transaction)))
        return outcome, cursor

    def _skip(self, connection: Any, statement: Statement, outcome: Outcome) -> None:
        _callbacks_of(connection).make_again(outcome.calls)
        if outcome.copy:
            self._skip_copy(connection, statement, outcome.copy, outcome.disk)
            return
        if self._is_gone or owned.is_redone(self.path, outcome.disk):
            with unrecorded():
                if not (outcome.error and is_busy(outcome.error)):
                    now = self._repeat(connection, statement, outcome)
                    if self.is_presumed_new:
                        self.is_missing |= now.lastrowid != outcome.lastrowid or not _are_alike(now, outcome)
            return
        if statement.method != "backup":
            statement = statement._replace(parameters=fixed(statement.parameters))
        if not self.held:
            self._held_at = conflicts.place()
        self.held.append((statement, outcome))
        self.skipped_changes += outcome.changes
        if outcome.lastrowid is not None:
            self._last_skipped = outcome
        if not outcome.in_transaction:
            held, self.held = self.held, []
            with unrecorded():
                self._make_private_state(
                    connection, held if is_committed(statement, outcome, is_lone=len(held) == 1) else []
                )

    def _make_private_state(self, connection: Any, done: list[tuple[Statement, Outcome]]) -> None:
        def repeat(statement: Statement, past: Outcome) -> None:
            _give_inputs(connection, past)
            self._execute(connection, statement)

        _roll_back(connection)
        before = connection.total_changes
        self._private.make_again(connection, done, repeat)
        self.skipped_changes -= connection.total_changes - before
        self.transaction = Transaction()

    def go_live(self, connection: Any, *, ahead_of: Statement | None = None) -> None:
        if self.is_missing:
            raise _sqlite3.OperationalError(f"unable to open database file: {self.path} was on a disk that is lost")
        if not self.held and not self._last_skipped:
            return
        held, self.held, last, self._last_skipped = self.held, [], self._last_skipped, None
        with unrecorded():
            if last and not is_in_transaction(connection):
                self._set_last_row(connection, last.lastrowid, last.last_changes)
            is_same = all([self._run_again(connection, *each) for each in held])  # noqa: C419
        if not is_same:
            self._resolve_conflict(connection, held, ahead_of)

    def _resolve_conflict(
        self, connection: Any, held: list[tuple[Statement, Outcome]], next_: Statement | None
    ) -> None:
        has_changed = self._has_changed(connection) or any(past.changes for _, past in held)
        ids = {past.transaction_id for _, past in held}
        version = self._version(connection)
        self._has_conflict |= not (version and all((it or self._transaction_id).endswith(version) for it in ids))
        if next_ and (next_.is_rollback or (next_.verb in _COMMITS and not has_changed)):
            return
        if not self._has_conflict:  # So a function or a converter has given something else.
            outside.report_change(f"what an open transaction had found in {self.path}")
            return
        if process.is_worker:
            repeats.doubt()
        notices.warn(self.path, f"was recovered amid a transaction, and what that had read in {self.path} has changed.")
        # A reader of a WAL keeps no writer out, so the change may even be the step's own.
        is_writer = has_changed or self.use.may_write or (self.address and sqlite_functions.is_writing(self.address))
        can_go_back = self._held_at and self._held_at == conflicts.place() and all(ids)
        if can_go_back and (is_writer or not disks.exists(f"{self.files()[0]}-wal")):
            conflicts.replay_without(ids)
        if has_changed:  # Though it may have found no row to change this time.
            self._earlier_changes = -1

    def _run_again(self, connection: Any, statement: Statement, past: Outcome) -> bool:
        """Returns whether it came out the same."""
        if past.error and is_busy(past.error):
            return True
        now = self._repeat(connection, statement, past)
        self.skipped_changes -= past.changes
        if now.error and is_busy(now.error):
            _sqlite3.Connection.rollback(connection)
            raise now.error
        is_row_known = self.has_shown_row and statement.verb in _INSERTS and past.changes
        is_same_row = now.lastrowid == past.lastrowid or not is_row_known
        return is_same_row and _are_alike(now, past)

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
            self.skipped_changes -= self._execute(connection, Statement("executescript", script))[0].changes


class _Running:
    """Meanwhile SQLite's clock is read by way of the connection's dice."""

    def __init__(self, connection: Any) -> None:
        self._dice = connection._upwell_setup.dice

    def __enter__(self) -> None:
        self._outer, connections.running.dice = getattr(connections.running, "dice", None), self._dice

    def __exit__(self, *_: object) -> None:
        connections.running.dice = self._outer


def _run_part(connection: Any, text: str) -> int:
    """Returns `last_insert_rowid()`. `executescript` would commit first. Unlike `execute`, it leaves parameters null
    and decodes no rows."""
    cursor = _sqlite3.Cursor(connection)
    try:
        collections.deque(cursor.execute(text) if is_in_transaction(connection) else cursor.executescript(text), 0)
    except (_sqlite3.ProgrammingError, _sqlite3.OperationalError) as error:
        if unbound := _UNBOUND.match(str(error)):
            collections.deque(cursor.execute(text, [None] * int(unbound[1])), 0)
        elif not str(error).startswith("Could not decode"):
            raise
    return cursor.execute("").lastrowid or 0


def _are_alike(*outcomes: Outcome) -> bool:
    """A converter may give what `==` cannot compare."""
    one, other = ((it.rows, it.changes, type(it.error)) for it in outcomes)
    with contextlib.suppress(Exception):
        if one == other:
            return True
    with contextlib.suppress(Exception):
        return len({pickle.dumps(pickle.loads(pickle.dumps(it))) for it in (one, other)}) == 1
    return False


def _give_inputs(connection: Any, past: Outcome) -> None:
    """To the next statement."""
    dice = connection._upwell_setup.dice
    dice.logged_seed, dice.logged_times_ns = past.seed, iter(past.times_ns)
    dice.callbacks.give(past.calls)


def _callbacks_of(connection: Any) -> Callbacks:
    return connection._upwell_setup.dice.callbacks  # type: ignore[no-any-return]


def _roll_back(connection: Any) -> None:
    _sqlite3.Connection.rollback(connection)
    if is_in_transaction(connection) and getattr(connection, "autocommit", None) is True:
        query(connection, "rollback")


def _has_callbacks(connection: Any) -> bool:
    return bool(connection._upwell_setup.calls or connection._upwell_setup.hooks)


def _can_wrap(connection: Any, statement: Statement) -> bool:
    """Whether a lone statement can be given a transaction, for its witness's sake, with no other code seeing that."""
    is_alone = connection._upwell_setup.options.get("check_same_thread", True) or threading.active_count() == 1
    is_single = statement.method in ("execute", PART) or (statement.method == "executemany" and _is_one_row(statement))
    return bool(is_alone and is_single and not _has_callbacks(connection))


def _is_one_row(statement: Statement) -> bool:
    return isinstance(statement.parameters, list | tuple) and len(statement.parameters) == 1


def _counts_of(outcome: Outcome) -> list[Any]:
    """For a witness, which has little room."""
    is_plain = all(it is None or type(it) in (int, float, str) for row in outcome.rows for it in row)
    rows = outcome.rows if is_plain and len(repr(outcome.rows)) <= _MAX_WITNESSED_BYTES else []
    return [
        outcome.rowcount,
        outcome.lastrowid,
        outcome.changes,
        rows,
        [it[0] for it in outcome.description or ()] or None,
    ]


def _opens_transaction(connection: Any, statement: Statement) -> bool:
    is_automatic = connection.isolation_level is None or getattr(connection, "autocommit", False) is True
    verb = _PYTHONS_VERB.match(statement.text)[1].lower()  # type: ignore[index]
    return verb in _OPENERS and statement.method != PART and not is_automatic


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
