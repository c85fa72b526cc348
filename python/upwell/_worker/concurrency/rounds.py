"""Records the rounds of an event loop that an actor's thread runs for itself: which mail and timers each took in.

That lasts while the loop runs only the user's own code, for refs, timers and other logical threads. A library's input
may take other rounds in a replay, so at the first sign of any the loop is *let loose*, and left to `own_loops`.
"""

from __future__ import annotations

import collections
import gc
import heapq
import itertools
import sys
import types
import weakref
from collections.abc import Hashable
from typing import TYPE_CHECKING, Any

from upwell._core import ref_futures
from upwell._worker.concurrency.schedule import READING
from upwell._worker.patching.user_code import Origin, origins, users_request
from upwell._worker.replay.spawning import here
from upwell._worker.replay.timeouts import WakingClock

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread

_MAX_ROUNDS = 100_000
"""Such an actor has no checkpoint, so its record would grow for as long as its loop turns."""
_TIMEOUT_S = 5.0
_TICK_S = 0.0005
_LONGEST_WAIT_S = 3600.0
_LOOSE, _LEFT_OUT = "loose", "left out"


class _When(float):
    """A timer's time. Its number is the same in every run."""

    number: int


class Rounds:
    def __init__(self, loop: Any, logical_thread: LogicalThread) -> None:
        self.is_loose = False
        self.must_be_loose = False
        self._loop, self._logical_thread = loop, logical_thread
        self._mail: dict[Hashable, Any] = {}
        self._sent: collections.Counter[bytes] = collections.Counter()
        self._timers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._numbers, self._rounds = itertools.count(), 0
        for timer in loop._scheduled:
            self._number(timer)
        loop.call_at, loop.create_future = self._call_at, self._create_future

    def _number(self, timer: Any) -> Any:
        timer._when = _When(timer._when)
        timer._when.number = next(self._numbers)
        self._timers[timer._when.number] = timer
        return timer

    def _call_at(self, *args: Any, **keywords: Any) -> Any:
        return self._number(type(self._loop).call_at(self._loop, *args, **keywords))

    def _create_future(self) -> Any:
        future = type(self._loop).create_future(self._loop)
        if here.logical_thread is self._logical_thread:
            future.upwell_number = next(self._numbers)
        return future

    def post(self, asker: types.FrameType, callback: Any, *args: Any, context: Any = None) -> Any:
        """For `call_soon_threadsafe`. None if the loop is to have it as usual."""
        logical_thread, asyncio = here.logical_thread, sys.modules["asyncio"]
        settles_future = args and getattr(callback, "__name__", None) == "_set_state"
        name: Hashable = getattr(args[0], "upwell_number", None) if settles_future else None
        if self.is_loose or (name is None and logical_thread is self._logical_thread):
            return None
        if name is None and logical_thread and users_request(asker):
            self._sent[logical_thread.name] += 1
            name = logical_thread.name, self._sent[logical_thread.name]
        self._loop._check_closed()
        handle = asyncio.Handle(callback, args, self._loop, context)
        with self._logical_thread.turns.mutex:
            if self.is_loose:
                return None
            self.must_be_loose |= name is None
            self._mail[handle if name is None else name] = handle
        self._loop._write_to_self()
        return handle

    def run(self) -> bool:
        """One round. False if the loop is loose."""
        logical_thread = self._logical_thread
        if self.is_loose or here.logical_thread is not logical_thread:
            return self._let_loose()
        if logical_thread.part.readings:
            if logical_thread.part.readings[0].detail == _LOOSE:
                logical_thread.part.readings.popleft()
                return self._let_loose()
            if logical_thread.part.readings[0].detail == _LEFT_OUT:
                return self._leave_turns()
        elif self.must_be_loose or self._rounds > _MAX_ROUNDS or len(self._loop._selector.get_map()) > 1:
            logical_thread.turns.script.record(READING, logical_thread.name, logical_thread.point, _LOOSE)
            return self._let_loose()
        self._rounds, logical_thread.is_in_round = self._rounds + 1, True
        try:
            return self._run_round()
        finally:
            logical_thread.is_in_round = False

    def _run_round(self) -> bool:
        logical_thread = self._logical_thread
        self._drop_cancelled_timers()
        logical_thread.reach_within(may_yield=True)
        try:
            if not logical_thread.part.turns and not logical_thread.part.readings:
                if logical_thread.turns.script.turns:  # Its next round comes after the replay.
                    logical_thread.step_out(lambda: None)
                elif not self._loop._ready and not self._loop._stopping:
                    self._wait()
            logical_thread.hand_over_as_before()
            if not logical_thread.part.readings:
                self._take_in()
            elif not self._repeat():
                logical_thread.turns.script.record(READING, logical_thread.name, logical_thread.point, _LEFT_OUT)
                return self._leave_turns()
        finally:
            logical_thread.go_on()
        self._run_handles()
        return True

    def _leave_turns(self) -> bool:
        """A replay has gone another way, as when its code polls something that is not recorded."""
        self._logical_thread.turns.leave_out(self._logical_thread)
        return self._let_loose()

    def _let_loose(self) -> bool:
        if not self.is_loose:
            with self._logical_thread.turns.mutex:
                self._loop._ready.extend(self._mail.values())
                self._mail.clear()
                self.is_loose = True
            del self._loop.call_at, self._loop.create_future
        return False

    def _drop_cancelled_timers(self) -> None:
        loop = self._loop
        if 2 * loop._timer_cancelled_count > len(loop._scheduled):
            loop._scheduled = [timer for timer in loop._scheduled if not timer._cancelled]
            loop._timer_cancelled_count = 0
            heapq.heapify(loop._scheduled)

    def _wait(self) -> None:
        loop = self._loop
        wait_s = min(loop._scheduled[0]._when - loop.time(), _LONGEST_WAIT_S) if loop._scheduled else _LONGEST_WAIT_S
        loop._read_from_self()
        if wait_s > 0 and not self._mail and not loop._ready:
            self._logical_thread.step_out(lambda: loop._selector.select(wait_s))
            self.must_be_loose |= bool(loop._ready)  # Something has come by another way.

    def _take_in(self) -> None:
        loop, logical_thread = self._loop, self._logical_thread
        with logical_thread.turns.mutex:
            names = [] if self.must_be_loose else list(self._mail)
            loop._ready.extend(map(self._mail.pop, names))
        now, timers = loop.time() + loop._clock_resolution, []
        while loop._scheduled and (loop._scheduled[0]._cancelled or loop._scheduled[0]._when < now):
            (timer := heapq.heappop(loop._scheduled))._scheduled = False
            if timer._cancelled:
                loop._timer_cancelled_count -= 1
            else:
                self.must_be_loose |= type(timer._when) is not _When
                timers.append(getattr(timer._when, "number", None))
                loop._ready.append(timer)
        logical_thread.turns.script.record(READING, logical_thread.name, logical_thread.point, (names, timers))

    def _repeat(self) -> bool:
        """Returns whether it could."""
        logical_thread, clock = self._logical_thread, WakingClock()
        reading = logical_thread.part.readings[0]
        names, numbers = reading.detail if reading.point == logical_thread.point else ((), [-1])
        timers: list[Any] = [self._timers.get(number) for number in numbers]
        may_come = all(timer and timer._scheduled and not timer._cancelled for timer in timers)
        for name in names:
            while may_come and name not in self._mail:
                logical_thread.doze(_TICK_S)
                may_come = clock.elapsed_s() < _TIMEOUT_S or ref_futures.are_any_awaited()
        with logical_thread.turns.mutex:
            if not may_come or not logical_thread.part.readings:
                return False
            logical_thread.part.readings.popleft()
            self._loop._ready.extend([*map(self._mail.pop, names), *timers])
        return True

    def _run_handles(self) -> None:
        ready, logical_thread = self._loop._ready, self._logical_thread
        last = due[0] if (due := logical_thread.part.readings) and due[0].detail == _LOOSE else None
        if last:  # A library's replay may go on at once where it had waited, and so past the end of this round.
            logical_thread.turns.loose.add(logical_thread)
        for _ in range(len(ready)):
            if (handle := ready.popleft())._cancelled:
                continue
            task = getattr(handle._callback, "__self__", None)
            if not last or logical_thread.point < last.point:  # It may have been preempted in asyncio's code.
                logical_thread.reach_within()
                logical_thread.go_on()
            try:
                handle._run()
            finally:
                if getattr(handle, "_scheduled", False):  # A replay has fired it early.
                    handle.cancel()
            if isinstance(task, sys.modules["asyncio"].Task) and _is_in_library(task.get_coro()):
                self.must_be_loose = True


def _is_in_library(awaited: Any) -> bool:
    """Whether a coroutine has been suspended in one."""
    while awaited is not None and type(awaited).__name__ != "FutureIter":
        if type(awaited).__name__ in ("async_generator_asend", "async_generator_athrow", "coroutine_wrapper"):
            awaited = gc.get_referents(awaited)[0]
        if not (kind := next((it for it in ("cr", "gi", "ag") if hasattr(awaited, f"{it}_frame")), None)):
            return True
        if (frame := getattr(awaited, f"{kind}_frame")) and origins[frame.f_code.co_filename] is Origin.LIBRARY:
            return True
        awaited = getattr(awaited, "gi_yieldfrom" if kind == "gi" else f"{kind}_await")
    return False
