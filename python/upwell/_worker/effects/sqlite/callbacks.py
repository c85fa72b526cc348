"""The user's code that SQLite calls for a statement on a file. A replay skips that statement.

So the calls of functions are logged with it, and a replay makes those again for what they do to the program's state.
A statement that a recovery has to run again is given their first results, and calls nothing.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from upwell._native import Nondeterminism, Recorder

Call = tuple[Any, tuple[Any, ...], tuple[Any, ...]]
"""The function's key, its arguments, and its result if it had one."""

_MAX_CALLS = 10_000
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
        self._has_called = self._has_unlogged = False

    def watch(self, callback: Callable[..., Any], key: Any) -> Callable[..., Any]:
        """Only a function has a `key`. The calls of an aggregate, a collation or a hook are not logged."""
        self._functions[key] = callback

        def call(*args: Any) -> Any:
            if key and (past := next(self._past, None)) and past[:2] == (key, args) and past[2]:
                self.calls.append(past)
                return past[2][0]
            self._has_called, outcome = True, []
            is_logged = key and len(self.calls) < _MAX_CALLS
            # A replay will make this call again, so what it reads and does is recorded, though its statement is not.
            was_paused = Recorder.set_paused(False) if is_logged and self.is_recorded else None
            try:
                outcome.append(callback(*args))
                return outcome[0]
            finally:
                if was_paused is not None:
                    Recorder.set_paused(was_paused)
                if is_logged:
                    self.calls.append((key, args, tuple(it for it in outcome if type(it) in _PLAIN)))
                else:
                    self._has_unlogged = True

        return call

    def give(self, past: Sequence[Call]) -> None:
        """To the next statement, which is being run again."""
        self._next_past = past

    def begin_statement(self) -> None:
        self.calls, self._past, self._next_past = [], iter(self._next_past), ()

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
