"""All that comes to an async actor's event loop from outside: calls, callbacks from other threads, and input.

Between its waits a loop is deterministic. So it is enough to record what each wait brought in, and what the clock said.
"""

from __future__ import annotations

import _thread
import asyncio
import collections
import functools
import itertools
import selectors
import time
from collections.abc import Callable, Hashable
from typing import Any

from upwell._core import ref_futures
from upwell._worker.concurrency import datagrams
from upwell._worker.concurrency.logical_threads import LogicalThread, lock_for_real, unlock_for_real
from upwell._worker.concurrency.precedence import Mark
from upwell._worker.concurrency.schedule import MAIL
from upwell._worker.concurrency.transports import Connections
from upwell._worker.replay import escapes
from upwell._worker.replay.timeouts import TIMEOUT_S, WakingClock

# A round of the loop takes in fewer calls if the last took longer than this, since timers wait for it to end.
_ROUND_S = 0.01
_MAX_CALLS_A_ROUND = 32
_REPLAY_TICK_S = 0.1
_HOLD_TICK_S = 0.02
"""A call that is held back may be waiting for one on another loop."""

Events = list[tuple[selectors.SelectorKey, int]]


class Mailbox(selectors.DefaultSelector):
    """Each item has a name that is the same in every run."""

    def __init__(
        self, logical_thread: LogicalThread, deliver: Callable[[asyncio.Handle], None], connections: Connections
    ) -> None:
        super().__init__()
        self.connections = connections
        self.is_idle = False
        """Its loop has nothing to do, and is waiting."""
        self.registered = 0
        self._logical_thread = logical_thread
        self._deliver = deliver
        self._calls: collections.OrderedDict[Hashable, asyncio.Handle] = collections.OrderedDict()
        self._callbacks: collections.OrderedDict[Hashable, tuple[asyncio.Handle, float]] = collections.OrderedDict()
        self._numbers: dict[int, int] = {}
        """Of the files that are watched, by their descriptors. The loop's own alarm is the first."""
        self._quota, self._round_began = 1, 0.0
        self._is_awaited = False
        self._precedence = logical_thread.turns.script.precedence
        self._is_holding = False
        self._alarm = _thread.allocate_lock()
        lock_for_real(self._alarm)

    def __bool__(self) -> bool:
        return bool(self._calls or self._callbacks or self.connections.open or len(self.get_map()) > 1)

    def post_call(self, name: bytes, handle: asyncio.Handle) -> bool:
        """Returns whether the loop must be woken."""
        self._calls[name] = handle
        return self._tell()

    def _take_call(self, name: Any) -> asyncio.Handle:
        self._precedence.begin(name)
        return self._calls.pop(name)

    def _next_call(self) -> Hashable | None:
        oldest: Any = next(itertools.chain(self._calls), None)  # In one step, since other threads add to them.
        name = self._precedence.choose(self._calls, oldest)
        self._is_holding = oldest is not None and name is None
        return name

    def post_callback(self, name: Hashable, handle: asyncio.Handle, awaited_since: float) -> bool:
        self._callbacks[name] = handle, awaited_since
        return self._tell()

    def _tell(self) -> bool:
        if self._is_awaited:
            with self._logical_thread.turns.mutex:
                self._logical_thread.wake()
        return self.is_idle

    def ring(self) -> bool:
        """For any thread. Returns whether that is sure to wake the loop."""
        try:  # noqa: SIM105
            unlock_for_real(self._alarm)
        except RuntimeError:  # It has been rung already.
            pass
        return self.registered == 1

    def _sleep(self, timeout: float | None) -> Events:
        """A write to asyncio's own socket would wait at the output gate, so a lock serves while that is all it has."""
        if self.registered > 1:
            return super().select(timeout)
        lock_for_real(self._alarm, True, -1 if timeout is None else timeout)
        return []

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        key = super().register(fileobj, events, data)
        self._numbers[key.fd], self.registered = self.registered, self.registered + 1
        if self.registered > 1:
            escapes.note("its loop watches a descriptor", lasts=True)
            self._logical_thread.turns.script.has_raw_input = True
        return key

    def select(self, timeout: float | None = None) -> Events:
        logical_thread = self._logical_thread
        if logical_thread.resume:
            if timeout == 0:
                return []
            logical_thread.resume()
            logical_thread.step_out(lambda: None)
            timeout = 0
        else:
            logical_thread.reach(may_yield=True)
        took_s, last_turn_at, events = time.monotonic() - self._round_began, logical_thread.turn_at, None
        self.connections.end_round(is_last=timeout != 0)
        if datagrams.unanswered and not logical_thread.part.readings:
            datagrams.go_live(self.get_map())
        is_new = not logical_thread.part.turns and not logical_thread.part.readings
        if is_new and logical_thread.turns.script.turns:  # Its next round comes after the replay.
            events = logical_thread.step_out(list)
        elif is_new and timeout != 0:
            self.is_idle = True
            if not self._next_call() and not self._callbacks and not self.connections.news:
                timeout = min(timeout or _HOLD_TICK_S, _HOLD_TICK_S) if self._is_holding else timeout
                events = logical_thread.step_out(functools.partial(self._sleep, timeout))
            self.is_idle = False
        if events is None:
            logical_thread.hand_over_as_before()
        if not (before := logical_thread.foresee(tuple)) or (repeated := self._repeat(*before)) is None:
            events = events or (super().select(0) if len(self._numbers) > 1 else [])
            self._take_in(events, took_s, last_turn_at)
        else:
            events = repeated
        self._round_began = time.monotonic()
        logical_thread.go_on()
        return events

    def _take_in(self, events: Events, took_s: float, awaited_since: float) -> None:
        if took_s > _ROUND_S:
            self._quota = max(self._quota // 4, 1)
        elif len(self._calls) > self._quota:
            self._quota = min(2 * self._quota, _MAX_CALLS_A_ROUND)
        names = []
        for _ in range(len(self._callbacks)):
            name, (handle, since) = self._callbacks.popitem(last=False)
            names.append(name)
            awaited_since = min(awaited_since, since)
            self._deliver(handle)
        for name in itertools.islice(iter(self._next_call, None), min(len(self._calls), self._quota)):
            names.append(name)
            self._deliver(self._take_call(name))
        ready = [(self._numbers[key.fd], mask) for key, mask in events if self._numbers[key.fd]]
        script = self._logical_thread.turns.script
        marks, self._precedence.news = self._precedence.news, []
        mail = names, ready, script.now() - awaited_since, marks
        news = self.connections.take_in() if self.connections.news else None
        script.record(MAIL, self._logical_thread.name, self._logical_thread.point, (*mail, news) if news else mail)

    def _repeat(
        self, names: list[Any], ready: list[tuple[int, int]], waited_s: float, _marks: list[Mark], news: Any = ()
    ) -> Events | None:
        """None if it cannot. Nothing is delivered then, so that the record stays true for a later replay."""
        logical_thread = self._logical_thread
        if not self._precedence.allows(names):
            logical_thread.turns.go_another_way()
            return None
        clock, max_wait_s = WakingClock(), TIMEOUT_S + 2 * waited_s
        self._is_awaited = True
        has_come = all(self._await(name, clock, max_wait_s) for name in names)
        self._is_awaited = False
        if not has_come or (events := self._await_input(ready, clock, max_wait_s)) is None:
            return None
        if logical_thread.part.readings:  # Another logical thread may have abandoned the script meanwhile.
            logical_thread.part.readings.popleft()
        self._precedence.news.clear()
        for name in names:
            self._deliver(self._take_call(name) if name in self._calls else self._callbacks.pop(name)[0])
        if news and not self.connections.repeat(news):
            logical_thread.turns.diverge(logical_thread, "had received something that was not recorded", is_loss=True)
        return events

    def _await(self, name: Hashable, clock: WakingClock, max_wait_s: float) -> bool:
        while name not in self._calls and name not in self._callbacks:
            # The node sends every call in the end, and a value that was read before can be had again.
            if type(name) is not bytes and not ref_futures.are_any_awaited() and clock.elapsed_s() > max_wait_s:
                self._logical_thread.turns.diverge(self._logical_thread, "awaited something that never came")
                return False
            self._logical_thread.doze(_REPLAY_TICK_S)
        return True

    def _await_input(self, ready: list[tuple[int, int]], clock: WakingClock, max_wait_s: float) -> Events | None:
        watched = {self._numbers[key.fd]: key.events for key in self.get_map().values()} if ready else {}
        if not all(watched.get(number, 0) & mask for number, mask in ready):
            self._logical_thread.turns.go_another_way()
            return None
        recorded = datagrams.descriptors() if ready else ()
        given = [(key, key.events) for key in self.get_map().values() if key.fd in recorded]
        for tick in itertools.count() if ready else ():
            found = {self._numbers[key.fd]: (key, mask) for key, mask in (*super().select(0), *given)}
            if all(number in found and found[number][1] & mask for number, mask in ready):
                return [(found[number][0], mask) for number, mask in ready]
            if clock.elapsed_s() > max_wait_s:
                self._logical_thread.turns.diverge(
                    self._logical_thread, "was not sent the input that it had read", is_loss=True
                )
                return None
            self._logical_thread.doze(min(tick / 10_000, _REPLAY_TICK_S))
        return []
