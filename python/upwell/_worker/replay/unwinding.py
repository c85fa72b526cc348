"""Raises an exception in a step at a chosen place, so that its `finally` and `with` blocks run.

That is how a call ends which has failed, but whose work others have seen: see `store::tables::Unwinding`. Every such
place is recorded, as is that of a task's interruption, and a later replay raises there again.
"""

from __future__ import annotations

import _thread
import contextlib
import sys
import time
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

from upwell._core.process import process, thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Nondeterminism, Recorder, SessionLost
from upwell._worker.patching.user_code import Origin, origins
from upwell._worker.replay import moments
from upwell._worker.replay.spawning import here
from upwell._worker.replay.timeouts import WakingClock

if TYPE_CHECKING:
    from types import FrameType

    from upwell._native import Run, TaskContext
    from upwell._worker.concurrency.logical_threads import LogicalThread

_PLACE = site_of("where it was unwound")
_WAS_LAST_TRY = site_of("it was unwound by the last worker")
_TIMEOUT_S = 5.0
"""Native code cannot be made to raise. Once it has had this long, another worker stops the call short of it."""
_TICK_S = 0.02
_EARLIER_LIFE = -1

halts: dict[bytes, Halt] = {}
"""By the ID of the step, for as long as that runs."""


class _Place(NamedTuple):
    """A replay raises as soon as it has come this far. That may be in an earlier round of a loop, but never later."""

    outputs: int
    lines: list[tuple[str, int]]
    point: tuple[int, int] | None
    turn_at: float


class Halt:
    """The exception that one step is to be given. A logical thread asks whether it is due, and other code is traced."""

    logical_thread: LogicalThread | None = None
    has_raised = is_forced = _is_timed = False
    stops_short = False
    """It does not begin the instruction in which it was last preempted."""
    is_last_output_snapshot = False
    """If this process crashes too, no other goes on from an output snapshot."""
    is_echo_due = False
    """Its node does not know that it was interrupted before a recovery, and will say once more that it is cancelled."""

    def __init__(self, task_context: TaskContext, step: bytes, place: _Place | None = None) -> None:
        self._task_context, self._step, self._place = task_context, step, place
        self._tasks_life = _EARLIER_LIFE if place else None
        """The `_Restorations.count` of the process in which the call's tasks were let go on."""

    def suspects_tasks(self) -> bool:
        """One of the call's tasks is about to run. Those may have been why it failed, so they get one more process."""
        if self._tasks_life is None:
            self._tasks_life = _restorations.count
            Recorder.save()  # So the output snapshot from which the next process goes on knows of this one.
        return self.has_crashed_again()

    def has_crashed_again(self) -> bool:
        return self.is_last_output_snapshot or self._tasks_life not in (None, _restorations.count)

    def is_due(self, logical_thread: LogicalThread | None) -> bool:
        if self.has_raised or self.is_forced:
            return not self.has_raised
        if logical_thread and self._place:
            return self.is_due_in_turn(logical_thread, logical_thread.turn_at)
        if logical_thread and (logical_thread.turns.script.turns or logical_thread.part.readings):
            return False
        # Other calls on a loop may have shown what this one did earlier in the same round.
        is_behind = (
            self._task_context.is_any_step_behind()
            if logical_thread and logical_thread.loop
            else Recorder.is_replaying()
        )
        return not is_behind and not self._task_context.holds_dropped_actors(self._step)

    def is_due_at_once(self) -> bool:
        """Whether it is not to begin at all, since it was an earlier call that had dropped those actors."""
        if self._place:
            return not self._place.lines
        return self._task_context.may_undo(self._step) and not self._task_context.holds_dropped_actors(self._step)

    def is_due_in_turn(self, logical_thread: LogicalThread, turn_at: float) -> bool:
        """For one of the turns of an earlier run."""
        if self.has_raised or self._place is None:
            return False
        is_there = logical_thread.point >= (self._place.point or (0, 0)) and turn_at >= self._place.turn_at
        return is_there or logical_thread.turns.script.is_abandoned

    def fix_place(self, frame: FrameType | None) -> None:
        """For the step's own thread. It is due from here on, in this run and in any later one."""
        if self._place is None:
            point, turn_at = (
                (here.logical_thread.point, here.logical_thread.turn_at) if here.logical_thread else (None, 0.0)
            )
            self._place = _Place(self._outputs(), _lines(frame), point, turn_at)
            was_paused = Recorder.set_paused(False)
            record(_PLACE, (self.stops_short, *self._place))
            Recorder.set_paused(was_paused)
            Nondeterminism.note()

    def error(self, frame: FrameType | None) -> BaseException:
        """For the step's own thread, which is about to raise it."""
        logical_thread = here.logical_thread
        self.fix_place(frame)
        self.has_raised = True
        self._task_context.note_cancelled(self._step)
        self._task_context.report_interruption(self._step)
        return (
            sys.modules["asyncio"].CancelledError() if logical_thread and logical_thread.loop else KeyboardInterrupt()
        )

    def throw(self) -> NoReturn:
        raise self.error(sys._getframe(1))

    def _outputs(self) -> int:
        return _restorations.outputs_before(self._step) + self._task_context.count_outputs(self._step)

    def follow(self, logical_thread: LogicalThread) -> None:
        """The step runs on this one."""
        self.logical_thread = logical_thread
        if self._place is None:
            self.limit_wait()

    def limit_wait(self) -> None:
        if not self._is_timed:
            self._is_timed = True
            with unrecorded():
                _thread.start_new_thread(self._give_way_if_stuck, ())

    def _give_way_if_stuck(self) -> None:
        with unrecorded(), contextlib.suppress(SessionLost):
            clock = WakingClock()
            while not self.has_raised and self._step in halts:
                if self.logical_thread and (
                    self.logical_thread.turns.script.turns or self.logical_thread.part.readings
                ):
                    clock = WakingClock()
                if clock.elapsed_s() > _TIMEOUT_S:
                    return self._task_context.report_outdated()
                time.sleep(_TICK_S)

    def trace(self, frame: FrameType | None) -> None:
        """For the main thread, which stands at this frame."""
        for each in moments.steps_own_frames(frame):
            each.f_trace = self._look
        sys.settrace(self._look)
        sys.setprofile(self._look)  # One line may make a call, and then wait for it.

    def _look(self, frame: FrameType, event: str, _argument: Any) -> Any:
        logical_thread = here.logical_thread
        if (
            self.has_raised
            or self._step not in halts
            or (logical_thread and not (self._place and not self._place.point))
        ):
            sys.settrace(None)
            sys.setprofile(None)
            if (
                logical_thread and not self.has_raised and self._step in halts
            ):  # It has just started its actor's first thread.
                logical_thread.halt = self
            return None
        top = frame.f_back if event == "return" else frame
        if not moments.is_in_steps_own_code(top):
            return None
        if self._place is None:
            is_due = self.is_due(None)
        else:
            is_due = _lines(top) == self._place.lines and self._outputs() >= self._place.outputs
        if is_due and event in ("line", "c_call", "return"):
            raise self.error(top)
        return self._look


class TaskHalt(Halt):
    """For a task of a failed call, which an output snapshot has found between two awaits."""

    is_forced = True

    def error(self, frame: FrameType | None) -> BaseException:
        self.has_raised = True
        Nondeterminism.note()
        return sys.modules["asyncio"].CancelledError()  # type: ignore[no-any-return]


def _lines(top: FrameType | None) -> list[tuple[str, int]]:
    """A library may not go the same way again, so the place is that of the user's call to it."""
    frames = moments.steps_own_frames(top)
    while len(frames) > 1 and origins[frames[-1].f_code.co_filename] is not Origin.USER:
        frames.pop()
    return [(frame.f_code.co_name, frame.f_lineno) for frame in frames]


def halt_of(task_context: TaskContext, step: bytes) -> Halt:
    return halts.setdefault(step, Halt(task_context, step))


def foresee(task_context: TaskContext, run: Run) -> Halt | None:
    """For a thread that acts for a step which may have run before, and is about to begin again."""
    if run.replaying and (past := recall(_PLACE)):
        halt = halts[run.id] = Halt(task_context, run.id, _Place(*past[0][1:]))
        halt.stops_short, halt.is_echo_due = past[0][0] or bool(recall(_WAS_LAST_TRY)), True
        if not halt.stops_short and task_context.is_last_unwinding(run.id):
            halt.stops_short = record(_WAS_LAST_TRY, True)
        return halt
    if not task_context.is_to_unwind(run.id):
        return None
    halt = halt_of(task_context, run.id)
    halt.stops_short = task_context.is_last_unwinding(run.id)
    return halt


def begin(task_context: TaskContext, run: Run) -> None:
    """The same for the main thread, which may raise at once."""
    if halt := foresee(task_context, run):
        if here.logical_thread:
            here.logical_thread.begin_halt(halt)
        elif halt.is_due_at_once():
            halt.throw()
        else:
            halt.trace(None)


def end() -> None:
    """The main thread's step is over."""
    halts.clear()
    if here.logical_thread:
        here.logical_thread.halt = None


def expect(calls: list[bytes]) -> None:
    """The process has come back from an output snapshot, and its node is about to have these calls unwound.

    Each is named once for every worker that has been given it.
    """
    for step in calls:
        halt = halt_of(_restorations.task_context, step)
        halt.is_forced, halt.is_last_output_snapshot = True, calls.count(step) > 1
        if (
            process.actor
            and process.actor.background
            and (logical_thread := process.actor.background.turns.logical_threads.get(step))
        ):
            logical_thread.halt = halt


def halt_suspects() -> None:
    """For the same process, before its threads go on. An output snapshot may have found a coroutine on its way to a
    crash."""
    if process.actor and process.actor.background:
        for logical_thread in list(process.actor.background.turns.logical_threads.values()):
            if logical_thread.loop:
                logical_thread.loop.halt_suspect()


def resume(task_context: TaskContext, run: Run) -> None:
    """The main thread has come back from a savepoint."""
    if (halt := halts.get(run.id)) and halt.has_raised:
        task_context.note_cancelled(run.id)
    elif halt := foresee(task_context, run):
        halt.trace(sys._getframe())


class _Restorations:
    """A snapshot hook. A session that takes over from a savepoint counts its step's outputs afresh."""

    task_context: TaskContext
    count = 0
    _before = _in_snapshot = b"", 0

    def outputs_before(self, step: bytes) -> int:
        return self._before[1] if self._before[0] == step else 0

    def before_snapshot(self) -> list[int]:
        if run := thread.run:
            self._in_snapshot = run.id, self.outputs_before(run.id) + self.task_context.count_outputs(run.id)
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        self.count += is_restored
        if is_restored and (run := thread.run):
            self._before = run.id, max(self._in_snapshot[1] - self.task_context.count_outputs(run.id), 0)
            if halt := halts.get(run.id):
                halt.is_echo_due = halt.has_raised


_restorations = _Restorations()


def snapshot_hook(task_context: TaskContext) -> _Restorations:
    _restorations.task_context = task_context
    return _restorations
