"""One thread's part in an actor's turns: the synchronisation points at which it hands over, and how it waits."""

from __future__ import annotations

import _thread
import hashlib
import itertools
import sys
import threading
import zlib
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any, TypeVar

from upwell._native import InputLog, ProtectedMaps, Recorder
from upwell._worker.concurrency import own_loops, strangers
from upwell._worker.concurrency.positions import Trap
from upwell._worker.concurrency.schedule import PREEMPTION, READING, RETURN, TURN, Entry, Lane, Part, Point
from upwell._worker.patching.user_code import users_frames
from upwell._worker.replay.spawning import here
from upwell._worker.replay.timeouts import TIMEOUT_S, WakingClock

if TYPE_CHECKING:
    from upwell._worker.concurrency.eventloop import Loop
    from upwell._worker.concurrency.turns import Turns
    from upwell._worker.replay.unwinding import Halt

T = TypeVar("T")

# How often a logical thread looks at what it waits for, in case that was freed by a means that tells nobody.
_LOOK_S = 1.0
# How long a replay waits for a lock that a loop may be holding outside the turns.
_LOOSE_TIMEOUT_S = 0.1
# Less than this is left to add up, since the logs of 0.3.0 have no readings of it.
_LEAST_WORK_S = 0.01
_NAME_BYTES = 8
# How many places each `unrecorded` block has for its sleeps, between two points.
_BLOCK_DEPTH = 1 << 40

lock_for_real, unlock_for_real = _thread.LockType.acquire, _thread.LockType.release


class LogicalThread:
    """Its name is the same in every run: a step's ID, or else derived from the logical thread that started it."""

    trap: Trap
    thread: Any = None
    """If the user's code started it."""
    loop: Loop | None = None
    resume: Callable[[], None] | None = None
    """Set while it is being restored from a checkpoint, and called when it has come back to its wait."""
    is_finished = False
    """It is a step that an earlier run has finished."""
    input_bytes = 0
    """Of the inputs for which it could have been refused room."""
    is_stale = False
    """It has come back in an image, and still acts for the background of the process that is gone."""
    must_yield = False
    """Its preemption is recorded, but it keeps its turn until its trap springs."""
    is_long = False
    """It has had to yield, and from now on does so as often as any thread."""
    is_in_round = False
    """Of a loop that its thread runs, and whose rounds are recorded."""
    debt: Callable[[], None] | None = None
    """What a replay must wait for at its next synchronisation point."""
    halt: Halt | None = None
    """Of the call that it is running, if that is to be unwound."""
    blocked_at = 0.0
    _unwaited_s: float | None = None
    """How far a recorded clock was ahead of `waited_s`, when work was last counted."""
    input_log: InputLog | None = None
    """Has its inputs, unless it is a step, which has an input log of its own."""

    def __init__(self, turns: Turns, name: bytes, label: str, *, is_pooled: bool = False) -> None:
        self.turns = turns
        self.name = name
        self.label = label
        """For the user."""
        self.is_pooled = is_pooled
        """It is one of several that are meant to run side by side."""
        self.point: Point = 0, 0
        self.turn_at = 0.0
        self.ident = self.native_id = 0
        self.is_background = False
        """What it asks of the engine just now, it asks for no step."""
        self.is_over = False
        self.is_pinned = False
        """It cannot be preempted."""
        self.is_outside = True
        """It has no turn, and is busy with something that needs none."""
        self.preempted_at: list[Any] = []
        """Since its last synchronisation point."""
        self.waited_s = 0.0
        """The clock by which it keeps to timeouts. It runs in waits and by `count_work`, so a replay reads it alike."""
        self.deadline: float | None = None
        self.is_ready: Callable[[], bool] | None = None
        """Set while it waits for a lock, a queue or the time."""
        self.made = 0
        """Counts the things that must have the same hash in every run."""
        self.open_batches = 0
        self.request: FrameType | bool = False
        self._gate = _thread.allocate_lock()
        lock_for_real(self._gate)
        with turns.mutex:  # Another thread may be abandoning the script.
            self.part = turns.script.parts.pop(name) if name in turns.script.parts else Part()
            turns.logical_threads[name] = self

    def begin(self, lane: Lane | None = None) -> None:
        """Makes this the calling thread's logical thread, and waits for its first turn."""
        self.ident, self.trap = threading.get_ident(), Trap(self._catch_up)
        here.logical_thread, self.native_id = self, threading.get_native_id()
        self.is_pinned = True
        self.turns.take(self, TURN, lane)
        self.go_on()

    def begin_in_background(self) -> None:
        self.turns.task_context.act_for(self.turns.background)
        Recorder.enter(None)
        if self.turns.is_recorded:
            self.part.input_logs = {self.point: bytearray()} | self.part.input_logs
        self.is_background = True
        self.begin()

    def enter_background(self) -> None:
        self.is_background = True
        Recorder.mount(self.input_log)

    def leave_background(self) -> None:
        self.is_background = False
        Recorder.mount(None)

    def change_input_log(self) -> None:
        """If the next one has become due, as a turn begins."""
        while (since := next(iter(self.part.input_logs), None)) is not None and since <= self.point:
            self.input_log = self.turns.script.input_log(self.name, since, bytes(self.part.input_logs.pop(since)))
        if self.is_background:
            Recorder.mount(self.input_log)

    def record_inputs(self) -> bool:
        """Before anything that it has done can be seen. Returns whether there were any."""
        if not (self.input_log and self.input_log.has_news()):
            return False
        self.turns.script.record_inputs(self.input_log)
        return True

    def is_alone(self) -> bool:
        """Whether no other logical thread can come between two of its turns."""
        return self.loop is not None and len(self.turns.logical_threads) == 1

    def end(self) -> None:
        if not self.is_pinned:
            self.pin()
        if self.part.turns:
            self.turns.diverge(self, "ended sooner than before")
        self.trap.clear()
        here.logical_thread, self.is_over, self.request = None, True, False
        with self.turns.mutex:
            del self.turns.logical_threads[self.name]
        self.turns.loose.discard(self)
        self.turns.wake_waiters(self)
        if self.is_background:
            strangers.watch_thread()
        self.turns.release(self)

    def child(self, label: str, *, is_pooled: bool = False) -> LogicalThread:
        self.reach()
        if not is_pooled:
            own_loops.intercept()
        name = hashlib.blake2b(b"%s %d" % (self.name, self.point[0]), digest_size=_NAME_BYTES).digest()
        return LogicalThread(self.turns, name, label, is_pooled=is_pooled)

    def next_hash(self) -> int:
        """For something that it makes, and that must have the same place in a set in every run."""
        self.made += 1
        return (zlib.crc32(self.name) << 28) + self.made

    def reach(self, request: FrameType | bool = True, *, may_yield: bool = False) -> None:
        """Comes to its next synchronisation point, with a turn. It stays pinned until `go_on`.

        The points within one `request` are counted apart, so that a library's thread which answers it sooner or later
        than before does not shift the rest.
        """
        count, depth = self.point
        point = (count, depth + 1) if request is self.request and request is not True else (count + 1, 0)
        self._come_to(point, request, may_yield=may_yield)

    def reach_within(self, *, may_yield: bool = False) -> None:
        """For a point of which a replay may have more or fewer. It shifts none of the user's own."""
        self._come_to((self.point[0], self.point[1] + 1), True, may_yield=may_yield)

    def reach_unrecorded(self, *, is_end: bool) -> None:
        """For a sleep inside the user's `unrecorded`, or the end of that. A replay may have more of each or fewer, so
        neither shifts the points that follow."""
        count, depth = self.point
        point = count, depth + (_BLOCK_DEPTH - depth % _BLOCK_DEPTH if is_end else 1)
        has_turn = self.turns.holder is self and not self.due_preemption()
        passed = itertools.takewhile(lambda it: it.point < point, self.part.turns)
        with self.turns.mutex:
            needs_turn = not is_end or has_turn or any(it.kind == TURN for it in passed)
        if not needs_turn:  # It runs freely, and goes on so, since a replay may never come here.
            self.point = point
            return
        self._come_to(point, True, may_yield=False)
        if is_end and (depth % _BLOCK_DEPTH or self._handed_over_here()):
            self._mark()  # So that a replay which sleeps longer knows that it must come this far.

    def has_gone_on_here(self) -> bool:
        """Whether an earlier run came further without waiting at this point."""
        return bool(self.part.turns) and not self._handed_over_here()

    def _come_to(self, point: Point, request: FrameType | bool, *, may_yield: bool) -> None:
        self.is_pinned, self.request = True, request
        ProtectedMaps.rest()
        if self.debt:
            self.pay_debt()
        if self.part.turns or self.turns.holder is not self or self.must_yield:
            self._catch_up(point)
        elif self.turns.is_wanted and may_yield and (request is True or not point[1]) and not self.is_finished:
            # Not in the middle of a request, since it may hold the locks of that.
            self.turns.script.record(PREEMPTION, self.name, self.point)
            self.turns.release(self)
            self.turns.take(self, RETURN)
        self.point = point
        if self.preempted_at:
            self.preempted_at = []

    def pay_debt(self) -> None:
        if debt := self.debt:
            self.debt = None
            debt()

    def go_on(self) -> None:
        """Back to the user's code."""
        if self.halt and self.halt.is_due(self) and (frames := users_frames(sys._getframe())):
            self.trap.set(frames[0], self.halt_if_due)
        elif self.part.turns and (position := self.due_preemption()) and position.detail[0]:
            self.trap.seek(position.detail[0], stops_short=self._stops_short())
        self.is_pinned = False

    def begin_halt(self, halt: Halt) -> None:
        """As its call begins."""
        self.halt = halt
        halt.follow(self)
        self.halt_if_due()
        self.go_on()

    def halt_if_due(self) -> None:
        if self.halt and self.halt.is_due(self):
            self.trap.clear()
            error = self.halt.error(None)
            self.go_on()
            raise error

    def _stops_short(self) -> bool:
        """Of the preemption that is due."""
        if not (self.halt and self.halt.stops_short) or self.halt.has_raised:
            return False
        return len(self.part.turns) == 1 or self.halt.is_due_in_turn(self, self.part.turns[1].at)

    def halt_in_place_of_read(self) -> None:
        """After `reach`. A call that is unwound in a read does not wait for the answer, which may never come."""
        if (halt := self.halt) and not halt.has_raised:
            due = self.part.turns
            self.halt_if_due()
            if not due or (self._handed_over_here() and halt.is_due_in_turn(self, due[0].at)):
                self._hand_over()
                self.halt_if_due()

    def due_preemption(self) -> Entry | None:
        due = self.part.turns[0] if self.part.turns else None
        return due if due and due.kind == PREEMPTION and due.detail and due.point <= self.point else None

    def _catch_up(self, before: Point | None = None) -> None:
        """Takes the turns that it took before that point in an earlier run, or the next one, and at least has one."""
        self.is_pinned, due, turns = True, self.part.turns, self.turns
        with turns.mutex:  # It may be in the middle of being preempted.
            self.trap.clear()
            if self.must_yield:
                self.must_yield, turns.is_wanted = False, True
                turns.release(self)
        while due and (due[0].point < before if before else due[0].kind != TURN and turns.holder is self):
            turns.release(self)
            if due[0].kind != PREEMPTION:
                turns.take(self, RETURN)
            elif (detail := due.popleft().detail) and detail[1] and not before:
                self.is_outside, self.is_pinned = True, False
                return
        if turns.holder is not self:
            turns.take(self, RETURN)
        if not before:
            self.halt_if_due()
            self.go_on()

    def _handed_over_here(self) -> bool:
        return bool(self.part.turns) and self.part.turns[0].kind == TURN and self.part.turns[0].point == self.point

    def _handed_over_in_this_request(self) -> bool:
        """A request may go through what it waits for in another order, as an executor does with its threads."""
        due = self.part.turns
        return bool(due) and due[0].kind == TURN and due[0].point[0] == self.point[0]

    def _hand_over(self) -> Any:
        self.turns.release(self)
        return self.turns.take(self, TURN)

    def pin(self) -> None:
        """Before showing anything. A replay comes at least this far before it lets any new turn in."""
        self.reach()
        self._mark()

    def _mark(self) -> None:
        self.record_inputs()
        self._record_others_inputs()
        if self._handed_over_here():
            self.turns.release(self)
            self.turns.take(self, TURN, is_mark=True)
        elif not self.part.turns and not self.is_alone() and not self.turns.script.turns:
            self.turns.script.record(TURN, self.name, self.point)

    def pin_reply(self) -> None:
        """A replay of a step that has finished lets no new turn in anyway."""
        self.reach()
        self._mark() if self.loop else self._record_others_inputs()

    def _record_others_inputs(self) -> None:
        if self.turns.loose:
            with self.turns.mutex:
                for each in list(self.turns.loose):
                    each.record_inputs()

    def read(self, value: float) -> float:
        """What an earlier run read here, if it did."""
        if (before := self.foresee(float)) is not None:
            self.part.readings.popleft()
            return before
        self.turns.script.record(READING, self.name, self.point, value)
        return value

    def count_work(self, now_s: float) -> None:
        """Adds the time since it last did so, by a recorded clock, as far as that was not spent in waits."""
        work_s = 0.0 if self._unwaited_s is None else now_s - self.waited_s - self._unwaited_s
        if work_s > _LEAST_WORK_S:
            self.waited_s += work_s
        if not 0 < work_s <= _LEAST_WORK_S:
            self._unwaited_s = now_s - self.waited_s

    def foresee(self, kind: type[T]) -> T | None:
        """Its next reading, which it has yet to take."""
        if not self.part.readings:
            return None
        if isinstance(reading := self.part.readings[0].detail, kind):
            return reading
        self.turns.diverge(self, "went another way than before")
        return None

    def step_out(self, work: Callable[[], T], again: Callable[[Any], T] | None = None, note: Any = None) -> T:
        """Does something that may block, beside the other logical threads. After `reach`.

        If it is to be done otherwise in a replay, `again` is given what `note` made of its result.
        """
        is_replay, detail = self._handed_over_here(), None
        if self.part.turns and not is_replay:
            self.turns.diverge(self, "waited where it had not before")
        self.is_outside = True
        self.turns.release(self)
        try:
            result = again(self.part.turns[0].detail) if is_replay and again else work()
            detail = note(result) if note and not is_replay else None
            return result
        finally:
            self.turns.take(self, TURN, detail)

    def hand_over_as_before(self) -> None:
        """After `reach`, at a point where it need not wait this time."""
        while self._handed_over_here():
            self._hand_over()

    def wait(
        self,
        thing: object,
        take: Callable[[], bool],
        is_ready: Callable[[], bool],
        timeout: float | None,
        *,
        may_halt: bool = True,
    ) -> bool:
        """Takes a lock or the like, unless the time runs out. After `reach`."""
        until_s, max_wait_s = None if timeout is None else self.waited_s + timeout, TIMEOUT_S
        while True:
            if self.halt and may_halt:
                self.halt_if_due()
            if self._handed_over_here():
                waited_s = self._hand_over() or 0.0
                max_wait_s += 2 * abs(waited_s)
            elif take():
                return True
            elif timeout == 0:
                return False
            elif self._handed_over_in_this_request():
                if not self._is_let_go_by_a_loop(thing, is_ready):
                    self._hand_over()
                continue
            elif self.part.turns or self.is_finished:
                self._insist(is_ready, max_wait_s)
                continue
            else:
                left_s = None if until_s is None else until_s - self.waited_s
                waited_s = self._block(thing, is_ready, left_s, may_halt=may_halt)
            self.waited_s += abs(waited_s)
            if waited_s < 0:
                # A little more, since the standard library subtracts to see whether any time is left.
                self.waited_s = max(self.waited_s, until_s or 0.0) + 1e-6
                return False

    def _is_let_go_by_a_loop(self, thing: object, is_ready: Callable[[], bool]) -> bool:
        """A logical thread's own loop takes the lock that all executors share, for a moment and with no turn."""
        shared = getattr(sys.modules.get("concurrent.futures.thread"), "_global_shutdown_lock", None)
        # It starts a thread meanwhile, which takes long on a busy machine.
        clock, max_wait_s = WakingClock(), TIMEOUT_S if thing is shared else _LOOSE_TIMEOUT_S
        while not is_ready():
            # A loop is not known to be loose until after its first use of an executor.
            others = list(self.turns.logical_threads.values() if thing is shared else self.turns.loose)
            is_any_running = any(it.is_outside and it is not self for it in others)
            if not is_any_running or clock.elapsed_s() > max_wait_s:
                return is_ready()
            self.doze(_LOOSE_TIMEOUT_S / 200)
        return True

    def _block(self, thing: object, is_ready: Callable[[], bool], timeout: float | None, *, may_halt: bool) -> float:
        """Returns how long it waited, which is negative if the time ran out."""
        turns, now = self.turns, self.turns.script.now
        began = self.turn_at if turns.script.turns else now()
        self.deadline, self.is_ready = None if timeout is None else began + timeout, is_ready
        self.blocked_at = began
        if self.resume:
            self.resume()
        turns.enlist(self, thing)
        turns.release(self)
        is_late = False
        while not (self.part.turns or is_ready() or is_late or (may_halt and self.halt and self.halt.is_due(self))):
            left_s = _LOOK_S if self.deadline is None else min(self.deadline - now(), _LOOK_S)
            self.doze(max(left_s, 0.0))
            is_late = self.deadline is not None and self.deadline <= now()
        turns.delist(self, thing)
        waited_s = max(now() - began, 1e-9)
        waited_s = turns.take(self, TURN, -waited_s if is_late and not is_ready() else waited_s)
        self.is_ready = None
        return waited_s or 0.0

    def _insist(self, is_ready: Callable[[], bool], max_wait_s: float) -> None:
        """An earlier run did not wait here, so whatever is in the way must be outside the turns, and about to go."""
        clock, pause_s = WakingClock(), 1e-5
        while not is_ready():
            if clock.elapsed_s() > max_wait_s:
                return self.turns.diverge(self, "waited where it had not before")
            if self.turns.make_way(self):
                clock, pause_s = WakingClock(), 1e-5
            self.doze(pause_s := min(2 * pause_s, 0.01))

    def doze(self, timeout: float = -1) -> None:
        """Until it is woken, which may be for no reason."""
        lock_for_real(self._gate, True, timeout)

    def wake(self) -> None:
        """Under the mutex."""
        if self._gate.locked():
            unlock_for_real(self._gate)
