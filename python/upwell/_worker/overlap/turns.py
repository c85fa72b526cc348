"""The order in which an actor's calls took turns, which is recorded so that a replay can follow it.

On an event loop a turn is all that a coroutine does between two suspensions, so the order of turns decides the state.
A thread's only turns are its call's start and end, and what overlapping threads do in between cannot be repeated.
"""

from __future__ import annotations

import collections
import io
import pickle
import threading
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from upwell._native import Performer

if TYPE_CHECKING:
    from upwell._native import PastTurns, Session

Key = tuple[bytes | int | str, ...]
"""Whose turn: a step's ID, and then the path to one of the coroutines that it started."""

# Some four million turns.
_MAX_RECORD_BYTES = 256 << 20
# A replay is given up once a turn is later than this, plus twice the time that it took to come in the first run.
_PATIENCE_S = 120.0
_WATCH_TICK_S = 1.0


class Turns:
    def __init__(self, session: Session, past: list[PastTurns]) -> None:
        self._session = session
        self._performer = Performer(session)
        self._lock = threading.RLock()
        self._script: collections.deque[tuple[Key, float]] = collections.deque()
        """The turns of earlier runs that are still to be repeated, each with its time."""
        self._waiting: dict[Key, Callable[[], object]] = {}
        self._recorded_bytes = sum(len(piece) for order in past for piece in order.pieces)
        self._is_doubted = self._is_ruled_out = False
        """Both hold until the next checkpoint."""
        self._clock_offset_s = 0.0
        self.on_skip: Callable[[], None] = lambda: None
        """Called when the clock jumps."""
        self._load(past)
        self.scripted = {key for key, _ in self._script}
        if self._script:
            threading.Thread(target=self._watch, args=(list(self._script),), name="upwell-replay", daemon=True).start()

    def _load(self, past: list[PastTurns]) -> None:
        skipped = {step for order in past for step in order.skipped}
        is_exact = True
        for entry in _entries(past):
            if isinstance(entry, str):
                self._session.exit(f"it cannot be recovered, because since its last checkpoint {entry}")
            if entry is None or entry[0][0] in skipped:
                is_exact = False
            else:
                self._script.append(entry)
        if not is_exact:
            self._performer.report_unsure()

    @property
    def is_replaying(self) -> bool:
        return bool(self._script)

    def now(self) -> float:
        """A replay does not wait for timers: it is always the time at which the next turn was taken."""
        with self._lock:
            return self._script[0][1] if self._script else time.monotonic() + self._clock_offset_s

    def claim(self, key: Key, wake: Callable[[], object], *, may_be_new: bool = True) -> float | None:
        """The time of the turn if it may be taken now. If a replay holds it back, `wake` says when to ask again."""
        with self._lock:
            now = self.now()
            if not self._script:
                if not may_be_new:
                    return None
                self._record((key, now))
                return now
            if self._script[0][0] != key:
                self._waiting[key] = wake
                return None
            self._script.popleft()
            self._clock_offset_s = now - time.monotonic()
            for due in [self._script[0][0]] if self._script else list(self._waiting):
                self._waiting.pop(due, lambda: None)()
            self.on_skip()
            return now

    def take(self, key: Key) -> None:
        """Blocks until it is this turn."""
        is_due = threading.Event()
        while self.claim(key, is_due.set) is None:
            is_due.wait()
            is_due.clear()

    def _record(self, entry: tuple[Key, float] | str | None) -> None:
        """An entry is a turn, a reason why there can be no replay, or None for a doubt."""
        if not self._is_ruled_out:
            pickled = pickle.dumps(entry)
            self._is_ruled_out = isinstance(entry, str)
            self._performer.note_turn(pickled, self._is_ruled_out)
            self._recorded_bytes += len(pickled)
            if self._recorded_bytes > _MAX_RECORD_BYTES:
                self._record("its calls have taken too many turns to record")

    def doubt(self) -> None:
        """Something is going on whose order a replay cannot repeat."""
        with self._lock:
            if not self._is_doubted:
                self._is_doubted = True
                self._record(None)

    def rule_out_replay(self, obstacle: str) -> None:
        with self._lock:
            self._record(obstacle)

    def start_afresh(self) -> None:
        """A checkpoint has been taken, so nothing before it needs replaying."""
        with self._lock:
            self._recorded_bytes, self._is_doubted, self._is_ruled_out = 0, False, False

    def _watch(self, script: list[tuple[Key, float]]) -> None:
        began: dict[object, float] = {}
        allowed_s = [_PATIENCE_S + 2 * (at - began.setdefault(key[0], at)) for key, at in script]
        left, since = len(script), time.monotonic()
        del script
        while left:
            time.sleep(_WATCH_TICK_S)
            if left != len(self._script):
                left, since = len(self._script), time.monotonic()
            elif time.monotonic() - since > allowed_s[-left]:
                self._session.exit("it cannot be recovered, because its calls would not take turns as they did before")


def _entries(past: list[PastTurns]) -> Iterator[Any]:
    for piece in (piece for order in past for piece in order.pieces):
        stream = io.BytesIO(piece)
        while stream.tell() < len(piece):
            yield pickle.load(stream)
