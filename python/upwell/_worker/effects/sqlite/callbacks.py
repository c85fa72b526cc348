"""The user's code that SQLite calls for a statement on a file. A replay skips that statement.

So the calls of functions are logged with it, and a replay makes those again for what they do to the program's state.
A statement that a recovery has to run again is given their first results, and calls nothing.
"""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from upwell._native import Nondeterminism, Recorder

Call = tuple[Any, tuple[Any, ...], tuple[Any, ...]]
"""The function's key, its arguments, and its result if it had one."""

_MAX_LOGGED_BYTES = 1 << 20
"""Of one statement's calls."""
_PLAIN = type(None), bool, int, float, str, bytes


class Callbacks:
    """Of one connection."""

    def __init__(self) -> None:
        self.calls: list[Call] = []
        """Of the running statement."""
        self.is_recorded = False
        """Whether that is."""
        self._functions: dict[Any, Callable[..., Any]] = {}
        self._past: Iterator[Call] = iter(())
        self._next_past: Sequence[Call] = ()
        self._size_bytes = 0
        self._has_called = self._has_unlogged = False

    def watch(self, callback: Callable[..., Any], key: Any) -> Callable[..., Any]:
        """Only a function has a `key`. The calls of an aggregate, a collation or a hook are not logged."""
        self._functions[key] = callback

        def call(*args: Any) -> Any:
            if key and (past := next(self._past, None)) and past[:2] == (key, args) and past[2]:
                self.calls.append(past)
                return past[2][0]
            self._has_called, outcome = True, []
            self._size_bytes += _size_bytes(args)
            is_logged = key and self._size_bytes <= _MAX_LOGGED_BYTES
            # A replay will make this call again, so what it reads and does is recorded, though its statement is not.
            was_paused = Recorder.set_paused(False) if is_logged and self.is_recorded else None
            outer = self.calls, self._past, self._size_bytes, self.is_recorded  # It may run statements of its own.
            try:
                outcome.append(callback(*args))
                return outcome[0]
            finally:
                self.calls, self._past, self._size_bytes, self.is_recorded = outer
                if was_paused is not None:
                    Recorder.set_paused(was_paused)
                if is_logged:
                    self.calls.append((key, args, tuple(it for it in outcome if type(it) in _PLAIN)))
                    self._size_bytes += _size_bytes(outcome)
                else:
                    self._has_unlogged = True

        return call

    def give(self, past: Sequence[Call]) -> None:
        """To the next statement, which is being run again."""
        self._next_past = past

    def begin_statement(self) -> None:
        self.calls, self._past, self._next_past = [], iter(self._next_past), ()
        self._size_bytes = 0

    def make_again(self, past: Sequence[Call]) -> None:
        for key, args, _ in past:
            with contextlib.suppress(Exception):
                self._functions[key](*args)

    def end_transaction(self) -> bool:
        """Returns whether any was called. Its native code was not watched, so the next output has a snapshot."""
        has_called, has_unlogged = self._has_called, self._has_unlogged
        self._has_called = self._has_unlogged = False
        if has_called:
            Nondeterminism.note()
        if has_unlogged:
            Nondeterminism.take_for_draw()
        return has_called


def _size_bytes(values: Sequence[Any]) -> int:
    return sum(map(sys.getsizeof, [values, *values]))
