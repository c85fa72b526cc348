"""What a connection to SQLite has run in its open transaction, so that a restored process can run that again."""

from __future__ import annotations

import copy
import sys
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from upwell._worker.effects.sqlite.statements import Outcome, Statement

_MAX_BYTES = 64 << 20
"""One transaction may load more than fits in memory."""
_ENTRY_BYTES = 400


class Transaction:
    def __init__(self) -> None:
        self.statements: list[tuple[Statement, Outcome]] = []
        self.is_open = False
        self.is_whole = True
        self._size_bytes = 0

    def add(self, statement: Statement, outcome: Outcome) -> None:
        self.is_open = outcome.in_transaction
        if not self.is_open:
            self.statements, self.is_whole, self._size_bytes = [], True, 0
        elif self.is_whole:
            self._size_bytes += _ENTRY_BYTES + _size_of((statement.text, statement.parameters, outcome.rows))
            if self._size_bytes > _MAX_BYTES:
                self.forget()
            else:
                self.statements.append((statement._replace(parameters=fixed(statement.parameters)), outcome))

    def forget(self) -> None:
        """Until it ends."""
        self.statements, self.is_whole = [], False


def fixed(value: Any) -> Any:
    """Parameters may be held back, and their owner may change them meanwhile."""
    if value is None or type(value) in (int, float, str, bytes):
        return value
    if type(value) in (list, tuple):
        return tuple(map(fixed, value)) if type(value) is tuple else list(map(fixed, value))
    if type(value) is dict:
        return {name: fixed(it) for name, it in value.items()}
    try:
        return bytes(value) if type(value) is memoryview else copy.deepcopy(value)
    except Exception:
        return value


def _size_of(value: Any) -> int:
    if type(value) in (list, tuple, dict):
        return sys.getsizeof(value) + sum(map(_size_of, value.values() if type(value) is dict else value))
    return value.nbytes if type(value) is memoryview else sys.getsizeof(value, 0)
