"""What a connection to a SQLite file holds that ends with it: temporary tables, and attached databases.

A replay, or a connection that is renewed, runs again the statements that write only there.
"""

from __future__ import annotations

import _sqlite3
import contextlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._worker.effects.sqlite import accesses, temporary_tables
from upwell._worker.effects.sqlite.accesses import Accesses
from upwell._worker.effects.sqlite.own_queries import databases_of, is_busy, is_in_transaction, query
from upwell._worker.effects.sqlite.transactions import Transaction

if TYPE_CHECKING:
    from upwell._worker.effects.sqlite.statements import Outcome, Statement

_MAX_COPIED_ROWS = 1_000_000
"""No more of one connection's temporary tables are logged."""
_MAX_KNOWN = 1024
_CHANGES = "insert", "replace", "update", "delete", "with"
_DEFINITIONS = "create", "drop", "alter"
_ATTACHMENTS = "attach", "detach"
_SAVEPOINTS = "savepoint", "release", "rollback"


class PrivateState:
    def __init__(self) -> None:
        self.has_any = False
        self.attached: list[str] = []
        """The paths of the other files."""
        self.history = Transaction()
        """The statements that have made it, but for those of an open transaction."""
        self._pending = Transaction()
        self._known: dict[str, Accesses] = {}
        """By text, until a schema changes."""
        self._copied_rows = 0

    def accesses_of(self, connection: Any, statement: Statement) -> Accesses:
        if statement.verb not in _CHANGES or len(self._known) >= _MAX_KNOWN:
            self._known.clear()
        if statement.text not in self._known:
            self._known[statement.text] = accesses.of(connection, statement.text)
        return self._known[statement.text]

    def run(
        self, connection: Any, statement: Statement, execute: Callable[[], tuple[Outcome, Any]]
    ) -> tuple[Outcome, Any]:
        """Its outcome is given the rows that could not be made again with no use of the file."""
        last, verb, is_lone = {}, statement.verb, not is_in_transaction(connection)
        if statement.method == "executescript":
            with accesses.watched(connection) as found:
                outcome, cursor = execute()
            found.note_unseen_read()
        else:
            may_write = verb == "create" or (self.has_any and verb in (*_CHANGES, *_DEFINITIONS))
            found = self.accesses_of(connection, statement) if may_write else Accesses()
            if verb == "insert" and found.uses_files():
                last = temporary_tables.last_rows(connection, found.private_writes())
            outcome, cursor = execute()
        tables, room = found.private_writes(), _MAX_COPIED_ROWS - self._copied_rows
        if tables and found.uses_files() and room > 0:
            with contextlib.suppress(_sqlite3.Error, ValueError):
                copied = temporary_tables.copy(connection, tables, last, outcome.changes, room)
                self._copied_rows += sum(len(it.rows) for it in copied)
                outcome = outcome._replace(copied=copied if self._copied_rows < _MAX_COPIED_ROWS else ())
        has_attached = self._note_schemas(connection, statement)
        self.has_any |= bool(tables)
        if tables or has_attached or (self.has_any and _is_savepoint(statement, outcome)):
            self._pending.add(statement, outcome._replace(in_transaction=True))
        if not outcome.in_transaction:
            self._end_transaction(is_committed(statement, outcome, is_lone=is_lone))
        return outcome, cursor

    def _note_schemas(self, connection: Any, statement: Statement) -> bool:
        """Returns whether it may have attached a database, or detached one."""
        verbs = {part.verb for part in statement.parts()}
        if verbs & {*_DEFINITIONS, *_ATTACHMENTS, "rollback"}:
            self._known.clear()
        if has_attached := not verbs.isdisjoint(_ATTACHMENTS):
            self.attached = [path for name, path in databases_of(connection).items() if path and name != "main"]
            self.has_any = True
        return has_attached

    def _end_transaction(self, is_committed: bool) -> None:
        pending, self._pending = self._pending, Transaction()
        if is_committed and not pending.is_whole:
            self.history.forget()
        if is_committed and not all(_is_savepoint(*it) for it in pending.statements):
            for each in pending.statements:
                self.history.add(*each)

    def make_again(
        self, connection: Any, done: list[tuple[Statement, Outcome]], repeat: Callable[[Statement, Outcome], object]
    ) -> None:
        """These have been committed, by another connection."""
        for statement, past in done:
            is_kept = bool(past.copied)
            # Nothing says how far a script had come when it failed, but what it left has been copied.
            for part in () if past.error and statement.method == "executescript" else statement.parts():
                if self._is_private(connection, part) or (self.has_any and _is_savepoint(part, past)):
                    repeat(part, past)
                    self._note_schemas(connection, part)
                    is_kept |= part.verb != "pragma"
            for rows in past.copied:
                temporary_tables.put_back(connection, rows)
                self.has_any = True
            if is_kept:
                self._pending.add(statement, past._replace(in_transaction=True))
        _sqlite3.Connection.commit(connection)
        if is_in_transaction(connection) and getattr(connection, "autocommit", None) is True:
            query(connection, "commit")
        self._end_transaction(is_committed=True)

    def _is_private(self, connection: Any, statement: Statement) -> bool:
        """Whether its effect is on the connection alone."""
        if (verb := statement.verb) in ("pragma", *_ATTACHMENTS):
            return not statement.is_lasting_pragma
        may_write = verb == "create" or (self.has_any and verb in (*_CHANGES, *_DEFINITIONS))
        is_private = may_write and self.accesses_of(connection, statement).writes_only_privately()
        self.has_any |= is_private
        return is_private


def _is_savepoint(statement: Statement, outcome: Outcome) -> bool:
    return statement.method != "executescript" and statement.verb in _SAVEPOINTS and outcome.in_transaction


def is_committed(last: Statement, outcome: Outcome, *, is_lone: bool) -> bool:
    """Of a transaction that this has ended. A lone statement or script that fails may keep what it had done."""
    return last.verb != "rollback" and (not outcome.error or (is_lone and not is_busy(outcome.error)))
