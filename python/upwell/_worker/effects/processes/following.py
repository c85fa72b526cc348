"""An actor's thread that follows a child's output takes a turn for each read, so calls find it as far on in a replay.

The new child may take as long to write as the first did. So a replay is given the old answers at once, and waits for
the new ones to have been read only before it does anything else that others may be waiting for.
"""

from __future__ import annotations

import _thread
import collections
import contextlib
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._worker.replay.timeouts import TIMEOUT_S, WakingClock

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread

_LOOK_S = 0.001


class Follower:
    """Of one pipe."""

    def __init__(self) -> None:
        self._owed: collections.deque[Callable[[], Any]] = collections.deque()
        """The first is under way."""
        self._lock = _thread.allocate_lock()
        self._max_wait_s = 0.0
        """Twice as long as the reads that are owed first took."""

    def read(self, logical_thread: LogicalThread, read: Callable[[], Any], *, is_logged: bool, is_owed: bool) -> Any:
        """Returns None if it is logged. It is owed if there is a new child to read from."""

        def read_now() -> Any:
            if is_logged:
                return None
            while self._owed:
                time.sleep(_LOOK_S)
            return read()

        def recall(note: tuple[float] | None) -> Any:
            self._max_wait_s += 2 * note[0] if note else 0.0
            after = logical_thread.part.turns[1] if len(logical_thread.part.turns) > 1 else None
            if after and not (type(after.detail) is tuple and after.point[0] == logical_thread.point[0] + 1):
                # It does not just read on, and may be about to use what the child has announced.
                logical_thread.pay_debt()
            return read_now()

        began_at = time.monotonic()
        if logical_thread.debt == self.catch_up:
            logical_thread.debt = None
        logical_thread.reach()
        try:
            if is_owed:
                self._owe(read)
                logical_thread.debt = self.catch_up
            return logical_thread.step_out(read_now, recall, lambda _: (time.monotonic() - began_at,))
        finally:
            logical_thread.go_on()

    def _owe(self, read: Callable[[], Any]) -> None:
        with self._lock:
            self._owed.append(read)
            if len(self._owed) == 1:
                _thread.start_new_thread(self._drain, ())

    def _drain(self) -> None:
        while True:
            with contextlib.suppress(OSError, ValueError):
                self._owed[0]()
            with self._lock:
                self._owed.popleft()
                if not self._owed:
                    return

    def catch_up(self) -> None:
        clock = WakingClock()
        while self._owed and clock.elapsed_s() < TIMEOUT_S + self._max_wait_s:
            time.sleep(_LOOK_S)
        self._max_wait_s = 0.0
