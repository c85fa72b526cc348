"""How long a checkpoint may hold an actor's new calls back, in the hope that the running ones finish.

They may be waiting for one of the new ones, as the readers of a queue do, and nothing tells which. So the wait goes by
how long calls have lately taken, must be small beside the time that it would save, and is rarer after each failure.
"""

from __future__ import annotations

import time

# Any checkpoint waits for as long as the running calls keep finishing this soon.
_QUIET_S = 0.02
# A call is waited for until it is this many times as old as the slowest that has lately finished, within a limit.
_SLOWNESS = 2
_MAX_TIMEOUT_S = 10.0
# The last checkpoint must be this many times as old as that, and older by the next factor after each wait in vain.
_LEAST_AGE_RATIO = 10
_BACKOFF = 4


class QuiesceTimer:
    def __init__(self) -> None:
        self._began_at: dict[bytes, float] = {}
        """Of the running calls, the oldest first."""
        self._slowest_s = self._max_wait_s = 0.0
        self.start_afresh()

    def start_afresh(self) -> None:
        """A checkpoint has been taken."""
        self._saved_at = time.monotonic()
        self._least_age_ratio = _LEAST_AGE_RATIO

    def begin_call(self, call: bytes) -> None:
        self._began_at[call] = time.monotonic()

    def end_call(self, call: bytes) -> None:
        self._slowest_s = max(self._slowest_s, time.monotonic() - self._began_at.pop(call))

    def begin_wait(self) -> None:
        self._max_wait_s, self._slowest_s = min(_SLOWNESS * self._slowest_s, _MAX_TIMEOUT_S), 0.0
        if time.monotonic() - self._saved_at < self._least_age_ratio * self._max_wait_s:
            self._max_wait_s = 0.0
        elif self.wait_s() > _QUIET_S:
            self._least_age_ratio *= _BACKOFF

    def wait_s(self) -> float:
        """How long to wait for the next call to finish."""
        oldest_at = next(iter(self._began_at.copy().values()), 0.0)  # Calls end on other threads.
        return max(oldest_at + self._max_wait_s - time.monotonic(), _QUIET_S)
