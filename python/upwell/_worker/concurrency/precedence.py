"""The order in which an async actor's calls began and ended, which even a replay that has gone another way keeps to."""

from __future__ import annotations

import collections
from collections.abc import Iterable
from typing import Any

from upwell._worker.replay.timeouts import WakingClock

BEGUN, ENDED = 0, -1
HOOK, CANCELLATION, UNWINDING = b"hook", b" cancelled", b" unwound"
_TIMEOUT_S = 30.0
"""Beyond twice the time that a call first took, since one that has gone another way may never end."""

Mark = tuple[bytes, int]
"""A call or a cancellation, and how far it has come. A positive number counts the call's waits for an event."""


class Precedence:
    """It is shared by the actor's loops, which use it only in their turns."""

    def __init__(self) -> None:
        self.news: list[Mark] = []
        """What has been passed since a loop last took in mail."""
        self._marks: collections.deque[tuple[Mark, float]] = collections.deque()
        """Those of earlier runs, each with how old its call was."""
        self._scripted: set[bytes] = set()
        self._passed: set[Mark] = set()
        self._to_replay: set[bytes] = set()
        self._answered: set[bytes] = set()
        """Calls whose replies have been sent: those that have yet to begin again, and those that are running."""
        self._waits: dict[bytes, tuple[int, Any]] = {}
        """Of each call, how many it has had, and the future of the latest."""
        self._clock: WakingClock | None = None

    def load(self, marks: Iterable[tuple[Mark, float]]) -> None:
        """With their times. One that several runs have passed keeps its first place."""
        began_at: dict[bytes, float] = {}
        for (name, stage), at in _firsts(marks).items():
            if stage == BEGUN or name in began_at:
                self._marks.append(((name, stage), at - began_at.setdefault(name, at)))
        self._scripted.update(began_at)

    def has(self, name: bytes) -> bool:
        return name in self._scripted

    def owes_a_replay(self) -> bool:
        """Whether a call whose reply has been sent has yet to end again."""
        return bool(self._to_replay or self._answered)

    def expect(self, call: bytes, *, was_answered: bool) -> None:
        """For the thread that takes orders."""
        if was_answered:
            self._to_replay.add(call)

    def begin(self, name: bytes) -> None:
        self._clock = None
        if name in self._to_replay:
            self._to_replay.remove(name)
            self._answered.add(name)
        if self._marks:
            self._passed.add((name, BEGUN))

    def note_wait(self, call: bytes, future: Any) -> None:
        """Another call may set the event only for a moment."""
        count = self._waits.get(call, (0,))[0] + 1
        self._waits[call] = count, future
        self.news.append((call, count))

    def end(self, call: bytes) -> None:
        self._answered.discard(call)
        self._waits.pop(call, None)
        self.news.append((call, ENDED))
        if self._marks:
            self._passed.add((call, ENDED))

    def _is_passed(self, mark: Mark) -> bool:
        name, stage = mark
        count, future = self._waits.get(name, (0, None))
        is_waiting = stage > 0 and (count >= stage or (future is not None and not future.done()))
        return is_waiting or mark in self._passed or (name, ENDED) in self._passed

    def _due(self) -> Mark | None:
        while self._marks and self._is_passed(self._marks[0][0]):
            self._marks.popleft()
            self._clock = None
        if not self._marks and self._scripted:
            self._scripted, self._passed = set(), set()
        return self._marks[0][0] if self._marks else None

    def allows(self, names: list[bytes]) -> bool:
        """Whether a replay is still where it was as these began."""
        due = self._due()
        first = next((name for name in names if name in self._scripted), None)
        return first is None or due == (first, BEGUN) or (first, BEGUN) in self._passed

    def choose(self, come: Any, oldest: bytes | None) -> bytes | None:
        """Which of those that have come to a loop is to begin now, if any."""
        while oldest is not None:
            due = self._due()
            if due and due[1] == BEGUN and due[0] in come:
                return due[0]
            is_held = due or (self._answered and oldest not in self._to_replay)
            if not is_held or not is_call(oldest) or (oldest, BEGUN) in self._passed:
                return oldest
            self._clock = self._clock or WakingClock()
            if self._clock.elapsed_s() < _TIMEOUT_S + (2 * self._marks[0][1] if due else 0):
                break
            self._clock = None
            if due:
                self._passed.update([(due[0], BEGUN), (due[0], ENDED)])
                self._answered.discard(due[0])
            else:
                self._answered.clear()
        return None


def is_call(name: object) -> bool:
    """Or a cancellation. A hook, which has no ID, runs alone."""
    return type(name) is bytes and name != HOOK


def _firsts(marks: Iterable[tuple[Mark, float]]) -> dict[Mark, float]:
    firsts: dict[Mark, float] = {}
    for mark, at in marks:
        firsts.setdefault(mark, at)
    return firsts
