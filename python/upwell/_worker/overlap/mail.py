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

    def __bool__(self) -> bool:
        return bool(self._calls or self._callbacks or self.connections.open or len(self.get_map()) > 1)

    def post_call(self, name: bytes, handle: asyncio.Handle) -> bool:
        """Returns whether the loop must be woken."""
        self._calls[name] = handle
        return self._tell()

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
            if not self._calls and not self._callbacks and not self.connections.news:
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
        for _ in range(min(len(self._calls), self._quota)):
            name, handle = self._calls.popitem(last=False)
            names.append(name)
            self._deliver(handle)
        ready = [(self._numbers[key.fd], mask) for key, mask in events if self._numbers[key.fd]]
        script = self._strand.turns.script
        mail = names, ready, script.now() - awaited_since
        news = self.connections.take_in() if self.connections.news else None
        script.record(MAIL, self._strand.name, self._strand.point, (*mail, news) if news else mail)

    def _repeat(self, names: list[Hashable], ready: list[tuple[int, int]], waited_s: float, news: Any = ()) -> Events:
        clock, patience_s = WakingClock(), PATIENCE_S + 2 * waited_s
        self._is_awaited = True
        for name in names:
            while name not in self._calls and name not in self._callbacks:
                # The node sends every call in the end, and a value that was read before can be had again.
                is_sure = type(name) is bytes or _futures.are_any_awaited()
                if not is_sure and self._gives_up(clock, patience_s, "awaited something that never came"):
                    return []
                self._strand.doze(_REPLAY_TICK_S)
            self._deliver(self._calls.pop(name) if name in self._calls else self._callbacks.pop(name)[0])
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
