"""All that comes to an async actor's event loop from outside: calls, callbacks from other threads, and input.

Between its waits a loop is deterministic. So it is enough to record what each wait brought in, and what the clock said.
"""

from __future__ import annotations

import asyncio
import collections
import functools
import itertools
import selectors
import time
from collections.abc import Callable, Hashable
from typing import Any

from upwell import _futures
from upwell._worker.overlap.script import MAIL
from upwell._worker.overlap.strands import PATIENCE_S, Strand
from upwell._worker.overlap.transports import Connections
from upwell._worker.patience import WakingClock

# A round of the loop takes in fewer calls if the last took longer than this, since timers wait for it to end.
_ROUND_S = 0.01
_MAX_CALLS_A_ROUND = 32
_REPLAY_TICK_S = 0.1
_ORDER_PATIENCE_S = 30.0
"""For a replayed call to end, since one that has gone another way may never."""

Events = list[tuple[selectors.SelectorKey, int]]


class Mailbox(selectors.DefaultSelector):
    """Each item has a name that is the same in every run."""

    def __init__(self, strand: Strand, deliver: Callable[[asyncio.Handle], None], connections: Connections) -> None:
        super().__init__()
        self.connections = connections
        self.is_idle = False
        """Its loop has nothing to do, and is waiting."""
        self.registered = 0
        self._strand = strand
        self._deliver = deliver
        self._calls: collections.OrderedDict[Hashable, asyncio.Handle] = collections.OrderedDict()
        self._callbacks: collections.OrderedDict[Hashable, tuple[asyncio.Handle, float]] = collections.OrderedDict()
        self._numbers: dict[int, int] = {}
        """Of the files that are watched, by their descriptors. The loop's own alarm is the first."""
        self._quota, self._round_began = 1, 0.0
        self._is_awaited = False
        self._running: set[Hashable] = set()
        self._was_answered: dict[Hashable, bool] = {}
        """Of each call that has not ended."""
        self._answered_running: set[Hashable] = set()
        self._held_for: WakingClock | None = None

    def __bool__(self) -> bool:
        return bool(self._calls or self._callbacks or self.connections.open or len(self.get_map()) > 1)

    def post_call(self, name: bytes, handle: asyncio.Handle) -> bool:
        """Returns whether the loop must be woken."""
        self._calls[name] = handle
        return self._tell()

    def expect_call(self, step: bytes, *, was_answered: bool) -> None:
        self._was_answered[step] = was_answered

    def end_call(self, step: bytes) -> None:
        self._running.remove(step)
        self._answered_running.discard(step)
        del self._was_answered[step]

    def _take_call(self, name: Hashable) -> asyncio.Handle:
        if name in self._was_answered:
            self._running.add(name)
            if self._was_answered[name]:
                self._answered_running.add(name)
        return self._calls.pop(name)

    def _next_call(self) -> Hashable | None:
        """Even a replay that has gone another way begins no call ahead of the end of one that it had come after."""
        name = next(itertools.chain(self._calls), None)  # In one step, since other threads add to them.
        if name in self._was_answered and self._answered_running:
            beside = self._strand.turns.script.beside.get(name)
            if len(self._running) > beside if beside is not None else not self._was_answered[name]:
                self._held_for = self._held_for or WakingClock()
                if self._held_for.elapsed_s() < _ORDER_PATIENCE_S:
                    return None
                self._answered_running.clear()
        self._held_for = None
        return name

    def post_callback(self, name: Hashable, handle: asyncio.Handle, awaited_since: float) -> bool:
        self._callbacks[name] = handle, awaited_since
        return self._tell()

    def _tell(self) -> bool:
        if self._is_awaited:
            with self._strand.turns.mutex:
                self._strand.wake()
        return self.is_idle

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        key = super().register(fileobj, events, data)
        self._numbers[key.fd], self.registered = self.registered, self.registered + 1
        return key

    def select(self, timeout: float | None = None) -> Events:
        strand = self._strand
        if strand.resume:
            if timeout == 0:
                return []
            strand.resume()
            strand.step_out(lambda: None)
            timeout = 0
        else:
            strand.reach(may_yield=True)
        took_s, last_turn_at, events = time.monotonic() - self._round_began, strand.turn_at, None
        self.connections.end_round(is_last=timeout != 0)
        if timeout != 0 and not strand.part.turns and not strand.part.readings:
            self.is_idle = True
            if not self._next_call() and not self._callbacks and not self.connections.news:
                timeout = min(timeout or _REPLAY_TICK_S, _REPLAY_TICK_S) if self._held_for else timeout
                events = strand.step_out(functools.partial(super().select, timeout))
            self.is_idle = False
        if events is None:
            strand.hand_over_as_before()
        if before := strand.recall(tuple):
            events = self._repeat(*before)
        else:
            events = events or (super().select(0) if len(self._numbers) > 1 else [])
            self._take_in(events, took_s, last_turn_at)
        self._round_began = time.monotonic()
        strand.go_on()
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
        running = len(self._running)
        for name in itertools.islice(iter(self._next_call, None), min(len(self._calls), self._quota)):
            names.append(name)
            self._deliver(self._take_call(name))
        ready = [(self._numbers[key.fd], mask) for key, mask in events if self._numbers[key.fd]]
        script = self._strand.turns.script
        mail = names, ready, script.now() - awaited_since, running
        news = self.connections.take_in() if self.connections.news else None
        script.record(MAIL, self._strand.name, self._strand.point, (*mail, news) if news else mail)

    def _repeat(
        self, names: list[Hashable], ready: list[tuple[int, int]], waited_s: float, running: int, news: Any = ()
    ) -> Events:
        if len(self._running) > running and any(type(name) is bytes for name in names):
            self._strand.turns.go_another_way()
            return []
        clock, patience_s = WakingClock(), PATIENCE_S + 2 * waited_s
        self._is_awaited = True
        for name in names:
            while name not in self._calls and name not in self._callbacks:
                # The node sends every call in the end, and a value that was read before can be had again.
                is_sure = type(name) is bytes or _futures.are_any_awaited()
                if not is_sure and self._gives_up(clock, patience_s, "awaited something that never came"):
                    return []
                self._strand.doze(_REPLAY_TICK_S)
            self._deliver(self._take_call(name) if name in self._calls else self._callbacks.pop(name)[0])
        self._is_awaited = False
        if news and not self.connections.repeat(news):
            self._strand.turns.diverge(self._strand, "had received something that was not recorded")
        for tick in itertools.count() if ready else ():
            found = {self._numbers[key.fd]: (key, mask) for key, mask in super().select(0)}
            if all(number in found and found[number][1] & mask for number, mask in ready):
                return [(found[number][0], mask) for number, mask in ready]
            if self._gives_up(clock, patience_s, "was not sent the input that it had read"):
                break
            self._strand.doze(min(tick / 10_000, _REPLAY_TICK_S))
        return []

    def _gives_up(self, clock: WakingClock, patience_s: float, how: str) -> bool:
        if is_late := clock.elapsed_s() > patience_s:
            self._strand.turns.diverge(self._strand, how)
        return is_late
