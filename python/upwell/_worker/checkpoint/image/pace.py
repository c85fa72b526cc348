"""Weighs the next snapshot against the replay that it would save."""

from __future__ import annotations

import math
import os
import time
from collections.abc import Callable

from upwell._native import Capturer, Checkpoint, read_without_yielding
from upwell._worker.checkpoint.image.memory import own_bytes
from upwell._worker.effects import clocks

VARIABLE = "UPWELL_SNAPSHOT_INTERVAL_S"

_SHARE = 0.027
"""Of the work item's processor time, which its snapshots may cost."""
_LEAST_REPLAY_S = 1.5
_LEAST_WORK_S = 0.25
"""A restore costs about half as much."""
_IDLE_DISCOUNT = 20
"""So much time that is spent waiting counts as one part of work, so that no history is kept for ever."""
_CROWDED_RATIO = 8
"""One that waits for a core for one part in so many of its time has none to spare, however heavy its history is.
Twenty on one core would each take their share of the clock, and so half of that core."""
_INSTALMENTS = 40
"""A whole image is paid for over so many intervals, or else it would be followed by a very long one."""
_FIRST_DELTA_EXCESS = 0.8
"""So is this much of the delta that follows it."""
_FIRST_RATIO = 8
"""The first is put off until the work has cost this many times as much."""
_WHOLE_COST_S_PER_BYTE = 2e-9
_LEAST_ARGS_BYTES, _ARGS_COST_S_PER_BYTE = 64 << 20, 20e-9
"""Every copy of the shard keeps the calls' arguments until the next one. So many call for it, if they cost more."""
_LEAST_DROPPED_BYTES = 256 << 20
"""The same for values that only a replay would read again."""
_RETRY_WORK_S = 5.0
_MAX_DOUBLINGS = 6
_LEAST_TICK_S, _TICK_SHARE, _MAX_TICK_S = 0.0001, 0.2, 0.1
"""The share is of the time that has been waited so far."""
_LEISURELY_TICK_S = 0.01
"""Each look takes the interpreter from the work item's own code."""


def chosen_interval_s() -> float | None:
    """What the user has asked for. It is infinite if they want no snapshots."""
    try:
        return float(os.environ[VARIABLE])
    except KeyError:
        return None
    except ValueError:
        return math.inf


def first_image_after_s() -> float:
    """In processor time."""
    return _FIRST_RATIO * _WHOLE_COST_S_PER_BYTE * own_bytes()


def sleep_while(is_pending: Callable[[], object], max_wait_s: float = math.inf, *, is_urgent: bool = True) -> None:
    began_s = time.monotonic()
    while is_pending() and (waited_s := time.monotonic() - began_s) < max_wait_s:
        tick_s = max(_LEAST_TICK_S, _TICK_SHARE * waited_s) if is_urgent else max(_LEISURELY_TICK_S, waited_s)
        time.sleep(min(tick_s, _MAX_TICK_S))


def _queued_s() -> float:
    """How long this thread has waited for a core, in all."""
    try:
        return int(read_without_yielding("/proc/thread-self/schedstat").split()[1]) / 1e9
    except OSError:
        return 0.0


class Pace:
    def __init__(self, capturer: Capturer) -> None:
        self._capturer, self._dropped_bytes = capturer, capturer.dropped_bytes
        self._cpu_s, self._slept_s, self._at_s = 0.0, clocks.slept_s, time.monotonic()
        self._interval_s: float | None = None
        self._owed_s = self._asked_s = 0.0
        self._queued_before_s: float | None = None
        self._early_s, self._follows_whole, self._held_until_s = 0.0, False, self._at_s
        self._args_bytes = Checkpoint.args_bytes()
        self.failures = 0
        """In a row."""

    def restart(self) -> None:
        """A replay would now begin here."""
        self._cpu_s, self._at_s, self._queued_before_s = time.process_time(), time.monotonic(), None
        self._slept_s, self._args_bytes, self._asked_s = clocks.slept_s, Checkpoint.args_bytes(), 0.0
        self._held_until_s, self._dropped_bytes = self._at_s, self._capturer.dropped_bytes

    def note_snapshot(self) -> None:
        """The next question may be long in coming, and the waits for a core until then are no work."""
        self.restart()
        self._queued_before_s = _queued_s()

    def note_release(self) -> None:
        """Outputs have waited for an image until now. If that counted, a short interval would pass one for each."""
        self._held_until_s = time.monotonic()

    def is_due(self, first_after_s: float, *, has_history: bool, is_pressing: bool = False) -> bool:
        waited_s = time.monotonic() - self._at_s
        asked_s, self._asked_s = self._asked_s, waited_s
        if (chosen_s := chosen_interval_s()) is not None:
            return time.monotonic() - self._held_until_s >= chosen_s
        dropped_bytes = self._capturer.dropped_bytes - self._dropped_bytes
        if self._costs_more_to_keep(dropped_bytes, _LEAST_DROPPED_BYTES) or (
            is_pressing and self._costs_more_to_keep(Checkpoint.args_bytes() - self._args_bytes, _LEAST_ARGS_BYTES)
        ):
            return True
        ran_s, queued_s = time.process_time() - self._cpu_s, _queued_s()
        if self._queued_before_s is None:
            self._queued_before_s = queued_s
        queued_s -= self._queued_before_s
        idle_s = waited_s / _IDLE_DISCOUNT if has_history or is_pressing else 0
        if is_pressing:  # The first costs as much whenever it is taken, and on a crowded node it is long in the making.
            idle_s = waited_s if self._interval_s is None else max(idle_s, waited_s - _CROWDED_RATIO * queued_s)
        work_s = max(ran_s + (clocks.slept_s - self._slept_s if has_history else 0), idle_s)
        replay_s = work_s + queued_s  # On a crowded machine a replay would queue for a core as well.
        if self._interval_s is not None:
            # A crowded node asks seldom, so this may be nearer the right moment than the next chance will be.
            stretch = 1 + (waited_s - asked_s) / waited_s / 2 if waited_s else 1
            return replay_s >= _LEAST_REPLAY_S and work_s * stretch >= self._interval_s
        self._early_s = 0 if dropped_bytes else max(first_after_s - replay_s, 0) / 2
        return replay_s >= first_after_s and work_s >= first_image_after_s()

    def take_earliness_s(self) -> float:
        """For how long after that answer it is pointless to ask again."""
        early_s, self._early_s = self._early_s, 0.0
        return early_s

    def note_cost(self, cost_s: float, *, is_whole: bool = False) -> None:
        """The delta that follows a whole image has whole pages too, and costs several times what the next will."""
        owed_s = cost_s if is_whole else cost_s * _FIRST_DELTA_EXCESS if self._follows_whole else 0
        self._owed_s += owed_s
        instalment_s = self._owed_s / _INSTALMENTS
        self._owed_s -= instalment_s
        self._interval_s = max((instalment_s + cost_s - owed_s) / _SHARE, _LEAST_WORK_S)
        self.failures, self._follows_whole = 0, is_whole

    def _costs_more_to_keep(self, size_bytes: int, least_bytes: int) -> bool:
        if size_bytes < least_bytes:
            return False
        cost_s = _WHOLE_COST_S_PER_BYTE * own_bytes() if self._interval_s is None else self._interval_s * _SHARE
        return size_bytes * _ARGS_COST_S_PER_BYTE >= cost_s

    def note_failure(self) -> None:
        self._interval_s = _RETRY_WORK_S * 2 ** min(self.failures, _MAX_DOUBLINGS)
        self.failures += 1
