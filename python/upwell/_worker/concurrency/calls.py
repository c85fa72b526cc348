"""What both kinds of concurrent actor do with a call, around running it."""

from __future__ import annotations

import abc
import threading
from collections import Counter
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Protocol

from upwell._core import measures
from upwell._core.process import process, thread
from upwell._native import TaskContext
from upwell._remote.interface import ActorExit
from upwell._worker.concurrency.quiescing import QuiesceTimer
from upwell._worker.effects.files import maps
from upwell._worker.replay import appends, markers, open_transactions, unwinding
from upwell._worker.replay.spawning import here
from upwell._worker.steps.task_context import TaskRun

if TYPE_CHECKING:
    from upwell._native import Outgoing, Run, Session
    from upwell._remote.extras import Concurrency
    from upwell._worker.checkpoint.image.imaging import Snapshotter
    from upwell._worker.checkpoint.policy import CheckpointPolicy
    from upwell._worker.concurrency.turns import Turns
    from upwell._worker.steps.task_context import Outcome

# How long an actor that ends itself gives its other calls to finish.
_EXIT_GRACE_S = 10.0


class Stage(Protocol):
    """The worker, as its actor and that one's other threads need it."""

    @property
    def snapshots(self) -> Snapshotter: ...
    @property
    def policy(self) -> CheckpointPolicy: ...
    def finish_lines(self) -> None: ...
    def finish_call(self, outcome: Outcome, checkpoint: Outgoing | None = None) -> None: ...
    def die_of(self, error: BaseException) -> None: ...


class Call:
    def __init__(self, run: Run, label: str) -> None:
        self.id = run.id
        self.run = run
        self.label = label
        self.is_over = False
        self.coroutine: Any = None
        """That of its own task, in an async actor."""
        self.gathered: dict[Any, Any] = {}
        """The tasks that `asyncio.gather` has made for it, by their coroutines."""
        self.halt: unwinding.Halt | None = None
        self._classes_named: Counter[str] = Counter()

    def enter(self, task_context: TaskContext) -> None:
        """Has the calling thread act for this call."""
        task_context.act_for(self.id)
        thread.run, thread.label, thread.classes_named = self.run, self.label, self._classes_named

    @staticmethod
    def leave(task_context: TaskContext, background: bytes | None) -> None:
        task_context.act_for(background)
        thread.run = thread.classes_named = None


class Overlap(abc.ABC):
    """The worker's own thread only hands out calls, and takes checkpoints."""

    def __init__(self, session: Session, stage: Stage, concurrency: Concurrency, turns: Turns) -> None:
        self.turns = turns
        self._session = session
        self._task_context = TaskContext(session)
        self._stage = stage
        self._is_async = concurrency.is_async
        self._open: dict[bytes, TaskRun] = {}
        self._leaving: set[bytes | None] = set()
        """The calls that have asked to end the actor, and those that had yet to begin. Its death is their answer."""
        self._held: tuple[Call, Outcome] | None = None
        """The last call to end, whose reply waits for the worker's own thread to take a checkpoint."""
        self._quiesce_timer = QuiesceTimer()
        self._changed = threading.Condition()
        self._is_awaited = False

    def start(self, run: Run, find_method: Callable[[str], Callable[..., Any]]) -> None:
        if self._leaving:
            return self._task_context.act_for(None)
        task_run = TaskRun(self._session, run, run.open(), is_async=self._is_async)
        if self._task_context.is_cancelled(run.id) and not self._has_begun_before(run.id):
            return self._task_context.withdraw()
        if process.actor and process.actor.recovered:
            unwinding.foresee(self._task_context, run)
        self._task_context.act_for(None)
        self._open[run.id] = task_run
        self._quiesce_timer.begin_call(run.id)
        self._begin(Call(run, task_run.label), task_run, lambda: find_method(task_run.label))
        if self._task_context.is_cancelled(run.id):
            self.cancel(run.id)

    def _end(self, call: Call, outcome: Outcome) -> None:
        if open_transactions.by_connection:
            open_transactions.end_step(call.id)
        if here.logical_thread:
            here.logical_thread.pin_reply()
        maps.end_call()
        measures.end_step(call.id)
        if call.id in self._leaving:
            return
        assert process.actor is not None
        if not self._stage.policy.is_due_when_alone(process.actor, call.run):
            return self._reply(call, outcome)
        with self._changed:  # Or two that end together might each leave it to the other.
            if len(self._open) > 1:
                return self._reply(call, outcome)
            self._stage.finish_lines()
            call.is_over, self._held = True, (call, outcome)
            self._task_context.wake()
            self._changed.notify_all()

    def _reply(self, call: Call, outcome: Outcome) -> None:
        self._stage.finish_call(outcome)
        self._forget(call)

    def release_reply(self, save: Callable[[], Outgoing | None]) -> None:
        """Sends the one that is held, with a checkpoint unless another call has got in after all."""
        assert self._held is not None
        with self._changed:
            (call, outcome), self._held = self._held, None
            self._forget(call)
            checkpoint = None if self._open else save()
            self._task_context.act_for(call.id)
            self._stage.finish_call(outcome, checkpoint)

    def leave(self, step: bytes | None) -> None:
        """Begins no more calls, and ends the actor once the others have finished."""
        with self._changed:
            if not self._leaving:
                threading.Thread(target=self._exit_when_still, name="upwell-exit", daemon=True).start()
            self._leaving.add(step)
            self._changed.notify_all()

    def _exit_when_still(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._leaving.issuperset(self._open.copy()), _EXIT_GRACE_S)
        self._stage.die_of(ActorExit())

    def _forget(self, call: Call) -> None:
        call.is_over = True
        self._quiesce_timer.end_call(call.id)
        markers.end_call(call.id)
        appends.end_step(call.id)
        del self._open[call.id]
        unwinding.halts.pop(call.id, None)
        if self._is_awaited or self._leaving:  # To take the lock for every call would halve their rate.
            with self._changed:
                self._changed.notify_all()

    def quiesce(self) -> bool:
        """Whether no call is running."""
        with self._changed:
            self._is_awaited = True
            self._quiesce_timer.begin_wait()
            while self._open and not self._held and self._changed.wait(self._quiesce_timer.wait_s()):
                pass
            self._is_awaited = False
        return not self._open and not self._leaving

    def start_afresh(self) -> None:
        """A checkpoint has been taken."""
        self._quiesce_timer.start_afresh()

    def unwind(self, step: bytes) -> None:
        self.turns.unwind(step)

    @abc.abstractmethod
    def run_alone(self, run: Run | None, function: Callable[[], Any]) -> Any:
        """Calls a constructor or a hook where the methods run, and waits for it."""

    @abc.abstractmethod
    def cancel(self, step: bytes) -> None: ...

    @abc.abstractmethod
    def _begin(self, call: Call, task_run: TaskRun, find_method: Callable[[], Callable[..., Any]]) -> None: ...

    @abc.abstractmethod
    def _has_begun_before(self, step: bytes) -> bool:
        """Then other calls may have seen what it did, so it is replayed even if it has been cancelled."""
