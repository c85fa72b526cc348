"""The record of an actor's turns: how it is written, and the script that a replay makes of it."""

from __future__ import annotations

import collections
import io
import marshal
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._native import InputLog, Nondeterminism, Recorder
from upwell._worker.concurrency.precedence import BEGUN, CANCELLATION, UNWINDING, Mark, Precedence, is_call
from upwell._worker.replay import escapes
from upwell._worker.replay.collector import CollectorPause

if TYPE_CHECKING:
    from upwell._native import PastTurns, TaskContext

TURN = 0
"""A logical thread took a turn at a synchronisation point."""
PREEMPTION = 1
"""Its turn was taken from it after that point: somewhere that the detail says, or else just before the next."""
RETURN = 2
"""It took a turn again after that."""
READING = 3
"""It read something that depends on timing, such as its event loop's clock."""
MAIL = 4
"""Its event loop took in calls and callbacks from outside."""
INPUTS = 5
"""It read clocks, entropy or files for the background. The point is the one from which it has had that input log."""
_ANCHOR = 6
"""From this the actor's clock can go on on another machine."""
_RESTART = 8
"""A replay kept only this many of the entries before."""
FINALIZED = 9
"""A finalizer made the call that has this digest."""
_STORES = 10
"""The actor, or a child of its, may have stored to a map."""
_TELLS_OF_STORES = b"stores"
"""The name in an anchor. A script whose anchor lacks it has no such entries, whatever was stored."""

Point = tuple[int, int]
"""How often a logical thread's own code has asked to synchronise, and how far into the latest request the logical
thread is."""
Lane = tuple[str, int]
"""A concurrency group, and one of its threads. It is the detail of a call's first turn."""


_LOOK_GAP_S = 1.0


class Entry(NamedTuple):
    kind: int
    logical_thread: bytes
    point: Point
    at: float
    detail: Any
    place: int = 0
    """Among the entries that a replay keeps."""


class Part:
    """What one logical thread has yet to repeat."""

    def __init__(self) -> None:
        self.turns: collections.deque[Entry] = collections.deque()
        self.readings: collections.deque[Entry] = collections.deque()
        self.input_logs: dict[Point, bytearray] = {}
        """By the point at which each begins. A checkpoint begins a new one, since it cuts off the old one's start."""


class Script:
    def __init__(self, task_context: TaskContext, past: list[PastTurns], *, is_recorded: bool) -> None:
        self._is_recorded = is_recorded
        self._note, self._note_inputs = task_context.note_turn, task_context.note_inputs
        self.recorded_bytes = sum(len(piece) for order in past for piece in order.pieces)
        self.total_bytes = self.recorded_bytes
        """Whatever the checkpoints."""
        self._clock_offset_s = self._looked_at = 0.0
        self._is_anchored = self.may_have_stored = False
        self.turns: collections.deque[Entry] = collections.deque()
        """Those of earlier runs that are still to be repeated."""
        self.parts: dict[bytes, Part] = collections.defaultdict(Part)
        self.precedence = Precedence()
        self.has_raw_input = False
        """An event loop has watched a file, and what that brings is not recorded."""
        self._lanes: dict[bytes, Lane] = {}
        self.owed: collections.Counter[Lane] = collections.Counter()
        """How many calls have yet to come for each."""
        self.finalized: collections.Counter[bytes] = collections.Counter()
        """The calls that finalizers made in earlier runs, and have not come to in this one."""
        self.is_abandoned = False
        self.has_gaps = False
        """Calls that took turns have failed since, and are left out."""
        self.collector_pause = CollectorPause()
        self.load(past)

    def load(self, past: list[PastTurns]) -> None:
        skipped = {step for order in past for step in order.skipped}
        entries: list[Entry] = []
        marks: list[tuple[Mark, float]] = []
        for entry in _entries(past):
            if entry.kind == MAIL:
                names, ready, _, passed = entry.detail[:4]
                marks += [(mark, entry.at) for mark in (*passed, *((it, BEGUN) for it in names if is_call(it)))]
                self.has_raw_input |= bool(ready)
            if entry.kind == _STORES or (entry.kind == _ANCHOR and entry.logical_thread != _TELLS_OF_STORES):
                self.may_have_stored = True
            if entry.kind == _RESTART:
                del entries[entry.detail :]
                self.has_gaps = True
            elif entry.kind == FINALIZED:
                self.finalized[entry.detail] += 1
            else:
                entries.append(entry._replace(place=len(entries)))
        if skipped or self.has_gaps or any(it.kind == PREEMPTION and it.detail for it in entries):
            escapes.note("its replay may not be exact")
        void = {step + suffix for step in skipped for suffix in (b"", CANCELLATION, UNWINDING)}
        self.precedence.load(each for each in marks if each[0][0] not in void)
        for anchor in [entry.detail for entry in entries if entry.kind == _ANCHOR][-1:]:
            Recorder.restore_timeline(anchor)
        if entries:
            self.resume_clock(max(entry.at for entry in entries))
            self.collector_pause.begin()
        for entry in entries:
            if entry.kind == MAIL and not skipped.isdisjoint(entry.detail[0]):
                # Without that call the loop goes another way, of which the rest says nothing.
                self.has_gaps = True
                self.record(_RESTART, b"", (0, 0), entry.place)
                return
            if entry.logical_thread in skipped:
                self.has_gaps = True
            elif entry.kind in (READING, MAIL):
                self.parts[entry.logical_thread].readings.append(entry)
            elif entry.kind == INPUTS:
                self.parts[entry.logical_thread].input_logs.setdefault(entry.point, bytearray()).extend(entry.detail)
            elif entry.kind in (TURN, PREEMPTION, RETURN):
                if entry.kind == TURN and entry.point == (0, 0) and entry.detail:
                    self._lanes[entry.logical_thread] = entry.detail
                    self.owed[entry.detail] += 1
                self.parts[entry.logical_thread].turns.append(entry)
                self.turns.extend([entry] if entry.kind != PREEMPTION else [])

    def take_lane(self, step: bytes) -> Lane | None:
        if lane := self._lanes.pop(step, None):
            self.owed[lane] = max(self.owed[lane] - 1, 0)  # It may have been abandoned just now.
        return lane

    def abandon(self, parts: list[Part]) -> None:
        """What is left is not repeated, by this replay or a later one. `parts` are those that logical threads have
        taken."""
        escapes.note("its replay has gone another way")
        if places := [left[0].place for left in (self.turns, *(part.readings for part in parts)) if left]:
            self.record(_RESTART, b"", (0, 0), min(places))
        self.is_abandoned = True
        self.parts.clear()
        self._lanes.clear()
        self.owed.clear()
        for left in self.turns, *(each for part in parts for each in (part.turns, part.readings)):
            left.clear()

    def now(self) -> float:
        """The actor's clock, which goes on from where its last worker left it."""
        return time.monotonic() + self._clock_offset_s

    def resume_clock(self, at: float) -> None:
        self._clock_offset_s += max(at - self.now(), 0.0)

    def record(self, kind: int, logical_thread: bytes, point: Point, detail: Any = None) -> float:
        """Returns the time. The entry goes ahead of whatever the worker sends next."""
        at = self._begin_entry()
        if kind in (TURN, MAIL):
            self.collector_pause.end()
        if self._is_recorded:
            self._note(encoded := marshal.dumps((kind, logical_thread, point, at, detail)), False)
            self.recorded_bytes += len(encoded)
            self.total_bytes += len(encoded)
        return at

    def input_log(self, logical_thread: bytes, since: Point, past: bytes) -> InputLog:
        """The output gate adds its entries too, in a system call. So native code is given all that comes ahead of the
        detail's size."""
        heading = marshal.dumps((INPUTS, logical_thread, since, self.now(), b""), 2)[:-4]
        return InputLog(past, heading if self._is_recorded else b"")

    def record_inputs(self, input_log: InputLog) -> None:
        self._begin_entry()
        size_bytes = self._note_inputs(input_log)
        self.recorded_bytes += size_bytes
        self.total_bytes += size_bytes

    def _begin_entry(self) -> float:
        if not self._is_anchored:
            self._is_anchored = True
            self.record(_ANCHOR, _TELLS_OF_STORES, (0, 0), Recorder.save_timeline())
        at = self.now()
        if self._is_recorded:
            if Nondeterminism.is_noted():  # This entry may rest on that.
                escapes.note("it has made an unrecorded operation")
            if at - self._looked_at > _LOOK_GAP_S:
                self._looked_at = at
                escapes.look_at_replay()
        return at

    def note_stores(self) -> None:
        if not self.may_have_stored:
            self.may_have_stored = True
            self.record(_STORES, b"", (0, 0))

    def start_afresh(self) -> None:
        """A checkpoint has been taken, so nothing before it needs replaying."""
        self.recorded_bytes, self._is_anchored, self.may_have_stored = 0, False, False


def _entries(past: list[PastTurns]) -> Iterator[Entry]:
    for piece in (piece for order in past for piece in order.pieces):
        stream = io.BytesIO(piece)
        while stream.tell() < len(piece):
            yield Entry(*marshal.load(stream))
