"""Tells a program of the exceptions that nothing reads.

Any process may be the reader, so workers tell the driver both what they raise and what they read. Errors go by *kind*:
a function, an exception's class and a line. Reading one excuses the others of its kind, as in a `get` of many.
"""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import time

from upwell._core.process import Engine, process, thread
from upwell._core.switches import is_on

RAISED, READ = "raised", "read"
CONSTRUCTOR = "constructor"
"""The kind of all constructors' errors, of which a reader learns only that an actor is dead."""

_TIMEOUT_S = 5.0
_READ_GAP_S = 1.0
"""A worker that reads errors of one kind says so no more often than this."""
_MAX_KINDS = 256


class _Unread:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._timers: dict[str, tuple[threading.Timer, str]] = {}
        self._read_at_s: dict[str, float] = {}
        self._reported: set[str] = set()

    def handle_raised(self, event: str) -> None:
        kind, text = event.split("\n", 1)
        if text.startswith("upwell._worker."):  # The engine's own task.
            return
        # Either gains only quiet, so there is nothing to measure. Off because a failed task could then go unseen. Set
        # it if the program drops failed refs on purpose. The journal has no entry on it.
        if is_on("UPWELL_IGNORE_UNHANDLED_ERRORS") or "RAY_IGNORE_UNHANDLED_ERRORS" in os.environ:
            return
        with self._lock:
            is_known = kind in self._timers or kind in self._reported or self.was_read(kind, _TIMEOUT_S)
            if not is_known and len(self._timers) + len(self._reported) < _MAX_KINDS:
                timer = threading.Timer(_TIMEOUT_S, self._report, [kind])
                timer.daemon, self._timers[kind] = True, (timer, text)
                with contextlib.suppress(RuntimeError):  # The interpreter is exiting, and `report_all` follows.
                    timer.start()

    def handle_read(self, kind: str) -> None:
        with self._lock:
            if len(self._read_at_s) >= _MAX_KINDS:
                self._read_at_s.clear()
            self._read_at_s[kind] = time.monotonic()
            if waiting := self._timers.pop(kind, None):
                waiting[0].cancel()

    def was_read(self, kind: str, within_s: float) -> bool:
        return time.monotonic() - self._read_at_s.get(kind, -within_s) < within_s

    def _report(self, kind: str) -> None:
        with self._lock, contextlib.suppress(OSError, ValueError):  # The script may have closed its stream.
            if waiting := self._timers.pop(kind, None):
                waiting[0].cancel()
                self._reported.add(kind)
                print(f"upwell: Unhandled error, which nothing has read so far: {waiting[1]}", file=sys.stderr)

    def report_all(self) -> None:
        """The program is over."""
        with self._lock:
            for kind in list(self._timers):
                self._report(kind)
            self._read_at_s.clear()
            self._reported.clear()


errors = _Unread()
os.register_at_fork(after_in_child=errors.__init__)  # type: ignore[misc]


def note_read(kind: str) -> None:
    if not process.is_worker or process.engine is not Engine:
        errors.handle_read(kind)
    elif (reader := thread.run or process.actor) and process.attachment and not errors.was_read(kind, _READ_GAP_S):
        errors.handle_read(kind)
        process.attachment.session.notify(reader.driver, "event", READ, kind)
