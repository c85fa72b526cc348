"""Lets one logical thread at a time run the user's code, and records their order, so that a replay can follow it.

A logical thread hands over where it would wait anyway: for a lock, a queue, the time or the engine. If it keeps others
waiting in between, it is preempted. So even code that leans on the interpreter's lock, and takes none of its own, is
replayed exactly, while libraries' arithmetic and input still overlap. But no replay is sure to find the very place of a
preemption, so that is an escape, and brings output snapshots.
"""

from __future__ import annotations

import _thread
import collections
import contextlib
import time
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._native import CoveredChanges, Recorder, SessionLost, TaskContext, current_frames
from upwell._worker.concurrency import blocking
from upwell._worker.concurrency.activity import Activity
from upwell._worker.concurrency.logical_threads import LogicalThread, lock_for_real, unlock_for_real
from upwell._worker.concurrency.positions import position_of
from upwell._worker.concurrency.schedule import PREEMPTION, RETURN, Entry, Lane, Script
from upwell._worker.effects.files import maps
from upwell._worker.patching.user_code import Origin, origins, users_frames
from upwell._worker.replay import escapes, unwinding, wakeups
from upwell._worker.replay.spawning import here
from upwell._worker.replay.timeouts import TIMEOUT_S, WakingClock

if TYPE_CHECKING:
    from upwell._native import PastTurns, Run, Session

# How long a logical thread may keep others waiting between two synchronisation points. The first is as the
# interpreter's.
_SLICE_S = 0.005
_POOLED_SLICE_S = 0.0001
# A pooled logical thread that is computing first hands over after this much processor time, once its library has
# returned.
_COMPUTING_SLICE_S = 0.1
_MAX_LIBRARY_CALL_S = 1.0
# A preemption that would bring output snapshots is put off until one turn has lasted this long, or the queue has lost
# as much...
_PATIENCE_S = 0.1
# ...beyond this share of the time, behind turns that last longer than a tick.
_TOLERABLE_LOSS = 1 / 3
# One that is running may take further turns ahead of those that wait, until they have waited for this long.
_FAIRNESS_S = 0.002
# In the engine's own code or the standard library's waiting code it is about to come to one, or to end.
_BUSY_SLICE_S = 0.05
# An executor's work item that is preempted this often between two points, or twice at one place, runs freely until the
# next.
_MAX_POOLED_PREEMPTIONS = 8
# A replay looks for the place of a preemption for this long, plus a multiple of the time that the first run took.
_SEARCH_S = 2.0
_SEARCH_SLOWDOWN = 20
# Nothing tells a slow turn from one that will never end. So this is allowed, beyond a multiple of its first length.
_TURN_TIMEOUT_S = 60.0
# The monitor looks this often, but for a while after a preemption it looks after each pooled slice.
_TICK_S = 0.001
_VIGILANCE_S = 0.02
# How long a checkpoint waits for the turn that is under way.
_STOP_TIMEOUT_S = 5
_FREEZE_TIMEOUT_S = 0.05
_STEP_ID_BYTES = 24


class _Mutex(_thread.RLock):  # type: ignore[misc]
    """Keeps the methods that `blocking` replaces."""

    __enter__, __exit__ = _thread.RLock.__enter__, _thread.RLock.__exit__


def _turn_max_wait_s() -> float:
    """After a divergence a logical thread may well be waiting for something that nobody will do this time."""
    return _SEARCH_S if Recorder.has_diverged() else _TURN_TIMEOUT_S


class Turns:
    def __init__(self, session: Session, driver: str, actor: str, past: list[PastTurns], *, is_recorded: bool) -> None:
        self.is_recorded = is_recorded
        """An actor that is never replayed takes turns only between its event loops."""
        self.task_context = TaskContext(session)
        self.background = self.task_context.begin_background(driver) if is_recorded else None
        """What a logical thread acts for, unless that is a step."""
        self._session, self._driver, self._actor = session, driver, actor
        self.script = Script(self.task_context, past, is_recorded=is_recorded)
        self.logical_threads: dict[bytes, LogicalThread] = {}
        self.mutex = _Mutex()
        self.holder: LogicalThread | None = None
        """Whose turn it is."""
        self.is_wanted = False
        """Others have been waiting, so the holder is to hand over when it can, and not to come straight back."""
        self.is_restoring = False
        """Logical threads are being brought back to where a checkpoint found them, which is no part of the script."""
        self._is_frozen = self._is_stopped = self._may_differ = False
        self.frozen_by: LogicalThread | None = None
        """The step that is taking a checkpoint as it ends."""
        self._taken, self._taken_at, self._taken_point = 0, 0.0, (0, 0)
        self._imported_at = self._preempted_at = self._watched_at = self._lost_s = 0.0
        self._warned_of: set[str] = set()
        self._queue: dict[LogicalThread, float] = {}
        """Those that wait for a turn, and since when."""
        self.waiters: dict[int, collections.deque[LogicalThread]] = {}
        """By the `id` of what they wait for."""
        self.loose: set[LogicalThread] = set()
        """Those that may show others what they have read without having had a turn."""
        self._early: tuple[LogicalThread, int] | None = None
        """The last to have been given a turn early, and the number of that."""
        self._activity = Activity()
        self._alarm = _thread.allocate_lock()
        if self.script.has_gaps or len(self.script.parts) > 1:
            self.task_context.report_unsure()
        blocking.intercept(self)
        self.monitor = _thread.start_new_thread(self._monitor, ())

    def begin_step(self, run: Run, lane: Lane | None = None) -> None:
        """Makes the calling thread the logical thread of this step, and waits for its first turn."""
        logical_thread = LogicalThread(
            self, run.id, "__init__" if run.kind == "constructor" else run.label, is_pooled=bool(lane)
        )
        logical_thread.is_finished = run.finished and not self.script.is_abandoned
        logical_thread.begin(lane)

    def take(self, logical_thread: LogicalThread, kind: int, detail: Any = None, *, is_mark: bool = False) -> Any:
        """Waits for a turn. Returns `detail`, or what stood for that in the run which is being replayed.

        That run went straight on at a mark.
        """
        detail = self._await_turn(logical_thread, kind, detail)
        if logical_thread.is_stale:
            logical_thread.is_stale = False
            self.task_context.act_for(self.background)
        if logical_thread.part.input_logs:
            logical_thread.change_input_log()
        if maps.paths and not is_mark and not (logical_thread.is_background and self.is_restoring):
            maps.overlapping.look(logical_thread.point)
        return detail

    def _await_turn(self, logical_thread: LogicalThread, kind: int, detail: Any) -> Any:
        logical_thread.is_outside = False
        while True:
            with self.mutex:
                if self.holder is None and not self._is_frozen and self._next(logical_thread) is logical_thread:
                    self._queue.pop(logical_thread, None)
                    self.holder, self.is_wanted, self._taken = logical_thread, False, self._taken + 1
                    self._taken_at, self._taken_point = time.monotonic(), logical_thread.point
                    if self.is_restoring:
                        return detail
                    if not self.script.turns:
                        logical_thread.turn_at = self.script.record(
                            kind, logical_thread.name, logical_thread.point, detail
                        )
                        return detail
                    entry = self.script.turns.popleft()
                    while logical_thread.part.turns.popleft() is not entry:
                        pass  # Preemptions for which there was no need this time.
                    logical_thread.turn_at = entry.at
                    return entry.detail
                self._queue.setdefault(logical_thread, time.monotonic())
                if self._alarm.locked():
                    unlock_for_real(self._alarm)
                is_replay = bool(self.script.turns or (self.holder and self.holder.is_finished))
            began = time.monotonic()
            logical_thread.doze()
            if is_replay:
                wakeups.put_off_timeouts(time.monotonic() - began)

    def _next(self, asking: LogicalThread | None = None) -> LogicalThread | None:
        """One that is running already goes ahead of those that would have to be woken, until they have waited long."""
        if self.is_restoring:
            return asking if asking and asking.resume else None
        if self.script.turns:
            return self.logical_threads.get(self.script.turns[0].logical_thread)
        return asking if asking and not self.is_wanted else next(iter(self._queue), asking)

    def release(self, logical_thread: LogicalThread) -> None:
        if maps.paths and self.holder is logical_thread:
            maps.overlapping.end_turn()
        with self.mutex:
            logical_thread.record_inputs()
            if self.holder is logical_thread:
                self.holder = None
                self._wake_next()

    def _wake_next(self) -> None:
        if self._queue and (due := self._next()):
            due.wake()

    def enlist(self, logical_thread: LogicalThread, thing: object) -> None:
        with self.mutex:
            self.waiters.setdefault(id(thing), collections.deque()).append(logical_thread)

    def delist(self, logical_thread: LogicalThread, thing: object) -> None:
        with self.mutex:
            self.waiters[id(thing)].remove(logical_thread)
            if not self.waiters[id(thing)]:
                del self.waiters[id(thing)]

    def wake_waiter(self, thing: object) -> None:
        """It may have become ready for one of them."""
        with self.mutex:
            if waiters := self.waiters.get(id(thing)):
                waiters[0].wake()
                waiters.rotate(-1)

    def wake_waiters(self, thing: object) -> None:
        for _ in range(len(self.waiters.get(id(thing), ()))):
            self.wake_waiter(thing)

    def unwind(self, step: bytes) -> None:
        """For any thread. A call that has yet to begin finds out for itself."""
        with self.mutex:
            if (logical_thread := self.logical_threads.get(step)) is None or (
                logical_thread.halt and logical_thread.halt.logical_thread
            ):
                return
            halt = logical_thread.halt = unwinding.halt_of(self.task_context, step)
            halt.follow(logical_thread)
            logical_thread.wake()
            if not logical_thread.is_pinned and (frames := users_frames(current_frames().get(logical_thread.ident))):
                logical_thread.trap.set(frames[0])
        if not self.script.turns and not halt.has_raised:
            self.task_context.end_reads(step)

    def freeze(self) -> bool:
        """Lets no more turns begin until `thaw`. Returns whether none is under way, and the replay is over."""
        self._is_frozen, self.frozen_by, deadline = True, here.logical_thread, time.monotonic() + _FREEZE_TIMEOUT_S
        while time.monotonic() < deadline:
            with self.mutex:
                if self.holder is self.frozen_by:
                    if not self.script.turns:
                        self.script.collector_pause.end()  # A checkpoint would keep that.
                    return not self.script.turns
            time.sleep(_POOLED_SLICE_S)
        return False

    def stop_others(self) -> None:
        """For good. One that has been preempted runs on until it next needs a turn, so that is waited for."""
        self._is_stopped = True
        self.freeze()
        deadline = time.monotonic() + _STOP_TIMEOUT_S
        while time.monotonic() < deadline:
            if self.holder in (None, self.frozen_by) and self.are_others_waiting():
                return
            time.sleep(_POOLED_SLICE_S)

    def are_others_waiting(self) -> bool:
        """For a lock, the time, mail or a turn, and so none for the node."""
        with self.mutex:
            others = [it for it in self.logical_threads.values() if it is not here.logical_thread]
            return all(it.is_ready or it in self._queue or (it.loop and it.loop.mailbox.is_idle) for it in others)

    def come_back(self, past: list[PastTurns]) -> None:
        """In a process that has been restored from an image, which was taken while no turn could begin."""
        with self.mutex:
            self.background = self.task_context.begin_background(self._driver)
            parts = self.script.parts
            parts.clear()
            parts.update((name, logical_thread.part) for name, logical_thread in self.logical_threads.items())
            self.script.load(past)
            if self.script.has_gaps or sum(bool(part.turns or part.readings) for part in parts.values()) > 1:
                self.task_context.report_unsure()
            for name, logical_thread in self.logical_threads.items():
                del parts[name]
                logical_thread.is_stale = logical_thread is not here.logical_thread
                logical_thread.wake()
                if logical_thread.loop:
                    logical_thread.loop._write_to_self()
            if self._alarm.locked():
                unlock_for_real(self._alarm)

    def thaw(self) -> None:
        if (self._is_frozen or self.is_restoring) and not self._is_stopped:
            with self.mutex:
                self._is_frozen = self.is_restoring = False
                self._wake_next()

    def diverge(self, logical_thread: LogicalThread | None, how: str, *, is_loss: bool = False) -> None:
        """The node ends the actor, unless that is to go on regardless. It then does so without its script.

        Raw input comes in other rounds each time, which matters only if a reply shows it, or if some is lost.
        """
        with self.mutex:
            if not self._may_differ and (is_loss or not self.script.has_raw_input):
                self.task_context.report_divergence(f"{logical_thread.label} {how}" if logical_thread else how)
            self._abandon_script()

    def go_another_way(self) -> None:
        """As after a marker or raw input. A loop could not tell whose mail and timers it is given next."""
        with self.mutex:
            self._may_differ = True
            if (
                (logical_thread := here.logical_thread)
                and logical_thread.loop
                and (logical_thread.part.turns or logical_thread.part.readings)
            ):
                self._abandon_script()

    def leave_out(self, logical_thread: LogicalThread) -> None:
        """The calling thread's, which takes no more turns. The others keep theirs."""
        escapes.note("a thread has left the turns", lasts=True)
        with self.mutex:
            self.script.turns = collections.deque(
                it for it in self.script.turns if it.logical_thread != logical_thread.name
            )
            logical_thread.part.turns.clear()
            logical_thread.part.readings.clear()
            logical_thread.trap.clear()
            self.loose.add(logical_thread)
            here.logical_thread, logical_thread.is_outside = None, True
            self.release(logical_thread)
            self._wake_next()

    def _abandon_script(self) -> None:
        with self.mutex:
            self.script.abandon([each.part for each in self.logical_threads.values()])
            for each in self.logical_threads.values():
                each.is_finished = False
                each.wake()

    def warn(self, topic: str, text: str) -> None:
        if topic not in self._warned_of and self.is_recorded:
            self._warned_of.add(topic)
            self._session.warn_once(self._driver, f"{topic}:{self._actor}", f"The actor {self._actor} {text}")

    def warn_of_conversation(self, channel: str) -> None:
        self.warn(
            "conversation",
            f"may not be recovered exactly: it reads {channel} beside other calls or threads, which is not recorded. "
            'Have a task or a plain actor do the reading, or give it recovery="restart".',
        )

    def _monitor(self) -> None:
        """Watches for as long as any logical thread waits for a turn, or a replayed one lasts."""
        seen, since, clock, stopped_s = None, 0.0, WakingClock(), 0.0
        with contextlib.suppress(SessionLost):
            while True:
                if not (self._queue or self.script.turns or self.script.collector_pause.is_on()):
                    lock_for_real(self._alarm)
                with self.mutex:
                    holder, now, awake = self.holder, time.monotonic(), clock.elapsed_s()
                    self.script.collector_pause.review(is_replay_over=not (holder or self.script.turns))
                    if seen != (seen := (self._taken, holder and holder.point)):
                        is_new_turn = holder and holder.point == self._taken_point
                        since = clock.reading_at(self._taken_at) if is_new_turn else awake
                    since = min(since - stopped_s + (stopped_s := process.stopped_s), awake)
                    is_in_store = maps.paths and holder and holder.ident in CoveredChanges.threads()
                    if self.is_restoring or (self._is_frozen and not holder) or is_in_store:
                        since = awake
                    elif self.script.turns or (holder and (holder.part.turns or holder.is_finished)):
                        self._watch_replay(holder, awake - since)
                    elif self._queue and not self._is_frozen:
                        self.is_wanted = now - next(iter(self._queue.values())) > _FAIRNESS_S
                        if holder:
                            self._watch(holder, awake - since)
                        else:
                            self._wake_next()
                time.sleep(_POOLED_SLICE_S if now - self._preempted_at < _VIGILANCE_S else _TICK_S)

    def _watch(self, holder: LogicalThread, held_s: float) -> None:
        if holder.is_pinned or held_s < (_POOLED_SLICE_S if holder.is_pooled or len(self._queue) > 1 else _SLICE_S):
            return
        if escapes.would_bring_output_snapshots():
            if not self._has_lost_patience(held_s):
                return
            escapes.note("its threads queue behind one another")
        is_call, computed_s = self._is_call(holder), self._computed_s(holder)
        slice_s = _MAX_LIBRARY_CALL_S if holder.must_yield else _SLICE_S if holder.is_long else _COMPUTING_SLICE_S
        if computed_s is not None and computed_s < slice_s:
            return
        if holder.must_yield:
            holder.preempted_at.append(None)
            return self._preempt(holder)
        top = current_frames()[holder.ident]
        frames = users_frames(top)
        is_between_steps = holder.thread is None or holder.is_in_round
        is_busy = origins[top.f_code.co_filename] is Origin.WAITING if frames else is_between_steps
        if is_busy and held_s < _BUSY_SLICE_S:
            return
        was_at = top, top.f_lasti
        escapes.note("a thread has been preempted")
        position = position_of(frames) if frames else None
        places = holder.preempted_at
        is_free = not position or (
            holder.is_pooled and not is_call and (position[:3] in places or len(places) >= _MAX_POOLED_PREEMPTIONS)
        )
        if not is_free:
            holder.trap.set(frames[0])
        # It may have had the interpreter's lock meanwhile.
        top = current_frames()[holder.ident]
        if holder.is_pinned or was_at != (top, top.f_lasti):
            return holder.trap.clear()
        self._preempted_at = time.monotonic()
        self.script.record(PREEMPTION, holder.name, holder.point, (position, is_free))
        if position and computed_s is not None:
            holder.must_yield = holder.is_long = True
        else:
            if (place := position and position[:3]) not in places:
                places.append(place)
            self._preempt(holder)

    def _has_lost_patience(self, held_s: float) -> bool:
        now = time.monotonic()
        gap_s, self._watched_at = now - self._watched_at, now
        lost_s = min(gap_s, held_s, _SLICE_S) if held_s > _TICK_S else 0.0
        self._lost_s = max(self._lost_s + lost_s - _TOLERABLE_LOSS * gap_s, 0.0)
        return max(held_s, self._lost_s) > _PATIENCE_S

    def _is_call(self, logical_thread: LogicalThread) -> bool:
        return self.is_recorded and logical_thread.is_pooled and not logical_thread.thread

    def _computed_s(self, holder: LogicalThread) -> float | None:
        """None unless it is a call that is computing, and so may race with the next."""
        if not self._is_call(holder) or None in holder.preempted_at:
            return None
        if not self.script.turns and escapes.are_covered():  # No race is run twice.
            return None
        return self._activity.computed_s(holder.native_id, (self._taken, holder.point))

    def set_free(self, logical_thread: LogicalThread) -> None:
        """Lets it run up to its next synchronisation point without a turn."""
        escapes.note("a thread runs without turns", lasts=True)
        with self.mutex:
            if self.holder is logical_thread and not (
                self.script.turns or logical_thread.part.turns or logical_thread.is_finished
            ):
                self.script.record(PREEMPTION, logical_thread.name, logical_thread.point, (None, True))
                logical_thread.preempted_at.append(None)
                self._preempt(logical_thread)

    def make_way(self, logical_thread: LogicalThread) -> bool:
        """For a replay that waits where it had not. A thread's own loop may be doing the same work in another order.

        That one is then given its next turn early. Returns whether there was one.
        """
        with self.mutex:
            others = {it.name for it in self._queue if it in self.loose and it.thread and not it.is_pooled}
            place = (
                next((n for n, it in enumerate(self.script.turns) if it.logical_thread in others), None)
                if others
                else None
            )
            if place is None or self.holder is not logical_thread:
                return False
            early = self.script.turns[place]
            back = Entry(
                RETURN,
                logical_thread.name,
                logical_thread.point,
                logical_thread.turn_at,
                None,
                self.script.turns[0].place,
            )
            del self.script.turns[place]
            self._early = self.logical_threads[early.logical_thread], self._taken + 1
            self.script.turns.extendleft([back, early])
            logical_thread.part.turns.appendleft(back)
        self.release(logical_thread)
        self.take(logical_thread, RETURN)
        return True

    def end_early_turn(self, logical_thread: LogicalThread) -> None:
        """As its loop is about to wait. What is left of that turn may be for work that it has yet to be given."""
        with self.mutex:
            due, turns = logical_thread.part.turns, self.script.turns
            if (
                self.holder is logical_thread
                and self._early == (logical_thread, self._taken)
                and due
                and due[0].point > logical_thread.point
            ):
                place = next((n for n, it in enumerate(turns) if it.logical_thread == logical_thread.name), len(turns))
                rest = Entry(
                    RETURN, logical_thread.name, logical_thread.point, logical_thread.turn_at, None, due[0].place
                )
                turns.insert(place, rest)
                due.appendleft(rest)
                self._preempt(logical_thread)

    def _preempt(self, holder: LogicalThread) -> None:
        holder.record_inputs()
        holder.is_outside, holder.must_yield, self.holder = True, False, None
        self._wake_next()

    def _watch_replay(self, holder: LogicalThread | None, held_s: float) -> None:
        if holder is None:
            return self._look_for_stall(held_s)
        preemption = None if holder.is_pinned else holder.due_preemption()
        ended = preemption or next(iter(self.script.turns), None)
        took_s = max(ended.at - holder.turn_at, 0.0) if ended else 0.0
        is_due = held_s > max(_TICK_S, took_s if preemption and not preemption.detail[0] else 0)
        if preemption and (self._has_searched(holder, held_s, took_s) if holder.trap.sought else is_due):
            if holder.trap.is_set and self._is_finishing(holder, held_s):
                return
            frames = users_frames(current_frames()[holder.ident])
            if preemption.detail[1] or not frames:
                holder.trap.clear()
            elif not holder.trap.is_set:
                holder.trap.set(frames[0])
            holder.part.turns.popleft()
            self._preempt(holder)
        elif not holder.is_pinned and held_s > _turn_max_wait_s() + _SEARCH_SLOWDOWN * took_s:
            self.diverge(holder, "did not come to the place where it had let others run")

    def _is_finishing(self, holder: LogicalThread, held_s: float) -> bool:
        """It has come to its place, and is computing there. The first run let that library call return."""
        took_s = max(self.script.turns[0].at - holder.turn_at, 0.0) if self.script.turns else 0.0
        return held_s < _TURN_TIMEOUT_S + _SEARCH_SLOWDOWN * took_s and self._computed_s(holder) is not None

    def _has_searched(self, holder: LogicalThread, held_s: float, took_s: float) -> bool:
        """Whether to give up on the exact place. A replay may have to import what the first run had at hand."""
        if held_s < _SEARCH_S + _SEARCH_SLOWDOWN * took_s:
            return False
        frame: FrameType | None = current_frames()[holder.ident]
        while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
            frame = frame.f_back
        if frame:
            self._imported_at = time.monotonic()
        return time.monotonic() - self._imported_at > _SEARCH_S

    def _look_for_stall(self, idle_s: float) -> None:
        name = self.script.turns[0].logical_thread
        due = self.logical_threads.get(name)
        if due.is_outside if due else len(name) == _STEP_ID_BYTES:
            return  # It waits for the engine, or the node has yet to send it.
        if due is None and not self._taken and not self._queue:
            return  # The engine is still making the actor's loops, or bringing back its threads.
        if due is None and self.script.has_gaps:  # A call that is left out would have started it.
            self.script.parts.pop(name, None)
            self.script.turns = collections.deque(each for each in self.script.turns if each.logical_thread != name)
            self._wake_next()
        elif due is None and idle_s > TIMEOUT_S:
            self.diverge(None, "one of its threads was not started")
        elif due and idle_s > TIMEOUT_S:
            self.diverge(due, "did not take its turn")
