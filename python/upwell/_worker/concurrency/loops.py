"""An async actor has an event loop for each concurrency group, and each of its calls is a task on one."""

from __future__ import annotations

import asyncio
import inspect
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

from upwell._remote.extras import DEFAULT_GROUP
from upwell._remote.interface import ActorExit
from upwell._worker.concurrency.calls import Call, Overlap, Stage
from upwell._worker.concurrency.eventloop import Loop, Task, order_sets
from upwell._worker.concurrency.logical_threads import LogicalThread
from upwell._worker.concurrency.precedence import CANCELLATION, HOOK, UNWINDING
from upwell._worker.concurrency.schedule import READING
from upwell._worker.replay import unwinding

if TYPE_CHECKING:
    from upwell._native import Run, Session
    from upwell._remote.extras import Concurrency
    from upwell._worker.concurrency.turns import Turns
    from upwell._worker.steps.task_context import Outcome, TaskRun


class Loops(Overlap):
    def __init__(self, session: Session, stage: Stage, concurrency: Concurrency, turns: Turns) -> None:
        super().__init__(session, stage, concurrency, turns)
        self.loops = {}
        for group, size in concurrency.limits.items():
            logical_thread = LogicalThread(turns, b"loop " + group.encode(), "its event loop")
            self.loops[group] = logical_thread.loop = Loop(group, size, logical_thread)
        self._tasks: dict[bytes, Task] = {}
        self._cancellable: dict[bytes, Loop] = {}
        self._replayed: set[bytes] = set()
        """The open calls that an earlier worker had taken in, and so may have begun."""
        self._is_spinning = False
        order_sets()
        asyncio.set_event_loop(self.loops[DEFAULT_GROUP])

    def spin(self, loop: Loop) -> None:
        self._is_spinning = True
        threading.Thread(target=self._spin, args=(loop,), name=f"upwell-loop-{loop.group}", daemon=True).start()

    def _spin(self, loop: Loop) -> None:
        asyncio.set_event_loop(loop)
        loop.logical_thread.begin_in_background()
        while True:
            try:
                loop.run_forever()
            except ActorExit:  # From a task that a method started.
                self.leave(None)
            except BaseException as error:
                self._stage.die_of(error)

    def run_alone(self, run: Run | None, function: Callable[[], Any]) -> Any:
        done: Future[Any] = Future()
        call = run and Call(run, "__init__")

        async def serve() -> None:
            settle: Callable[[Any], None]
            try:
                returned = function()
                returned = await returned if inspect.iscoroutine(returned) else returned
                settle, outcome = done.set_result, returned
            except BaseException as error:
                settle, outcome = done.set_exception, error
            if call:
                call.is_over = True
            loop.logical_thread.pin()
            settle(outcome)
            loop.logical_thread.go_on()

        loop = self.loops[DEFAULT_GROUP]
        loop.post_call(call.id if call else HOOK, lambda: loop.begin(serve(), call))
        for each in () if self._is_spinning else self.loops.values():
            self.spin(each)
        if error := done.exception():
            raise error  # Here, so that the future's own frames stay out of the traceback.
        return done.result()

    def cancel(self, step: bytes) -> None:
        if loop := self._cancellable.pop(step, None):
            self._post_cancellation(loop, step)

    def _post_cancellation(self, loop: Loop, step: bytes) -> None:
        """It is mail, so a replay has it at the same point."""

        def interrupt() -> None:
            if step in self._tasks:
                self._open[step].is_cancelled = True
                self._task_context.report_interruption(step)
                self._tasks[step].cancel()

        loop.post_call(step + CANCELLATION, interrupt)

    def unwind(self, step: bytes) -> None:
        """This is mail too, unless the call wakes by itself first."""

        def interrupt() -> None:
            if step in self._tasks and not halt.has_raised:
                halt.is_forced = True
                self._tasks[step].cancel_alone()

        if (task_run := self._open.get(step)) and not (
            halt := unwinding.halt_of(self._task_context, step)
        ).logical_thread:
            loop = self.loops[task_run.call_options.group]
            halt.follow(loop.logical_thread)
            if self._task_context.is_to_unwind(step) or self.turns.script.precedence.has(step + UNWINDING):
                loop.post_call(step + UNWINDING, interrupt)

    def _has_begun_before(self, step: bytes) -> bool:
        return self.turns.script.precedence.has(step)

    def _is_withdrawn(self, step: bytes, logical_thread: LogicalThread) -> bool:
        """Ahead of a call's first line. Its cancellation is mail too, and comes behind it if the loop has been busy."""
        if readings := logical_thread.part.readings:
            return readings[0].detail == step and bool(readings.popleft())
        if not self._task_context.is_cancelled(step) or step in self._replayed:
            return False
        self.turns.script.record(READING, logical_thread.name, logical_thread.point, step)
        return True

    def _begin(self, call: Call, task_run: TaskRun, find_method: Callable[[], Callable[..., Any]]) -> None:
        loop, precedence = self.loops[task_run.call_options.group], self.turns.script.precedence

        async def serve() -> None:
            try:
                async with loop.room:
                    if self._leaving:
                        return self.leave(call.id)
                    if self._is_withdrawn(call.id, loop.logical_thread):
                        raise asyncio.CancelledError
                    loop.logical_thread.label = f"its event loop, which had last begun {call.label},"
                    self._task_context.announce()
                    outcome = await task_run.perform(find_method)
            except asyncio.CancelledError:
                outcome = task_run.cancelled()
            except ActorExit:
                return self.leave(call.id)
            end(outcome)

        def end(outcome: Outcome) -> None:
            del self._tasks[call.id]
            self._replayed.discard(call.id)
            call.coroutine = None
            for task in call.gathered.values() if call.halt else ():
                task.cancel_alone()
            precedence.end(call.id)
            self._end(call, outcome)
            self._cancellable.pop(call.id, None)
            loop.logical_thread.go_on()

        def check(task: asyncio.Task[None]) -> None:
            """Nobody awaits the task, so whatever escaped from it would leave its call unanswered."""
            try:
                if not task.cancelled():
                    return task.result()
                # It has been cancelled before its first line.
                call.enter(self._task_context)
                end(task_run.cancelled())
                call.leave(self._task_context, self.turns.background)
            except BaseException as error:
                self._stage.die_of(error)

        def begin() -> None:
            call.coroutine = serve()
            self._tasks[call.id] = loop.begin(call.coroutine, call)
            self._tasks[call.id].add_done_callback(check)

        if self._has_begun_before(call.id):
            self._replayed.add(call.id)
        precedence.expect(call.id, was_answered=call.run.finished)
        loop.post_call(call.id, begin)
        if call.id in unwinding.halts:
            self.unwind(call.id)
        if precedence.has(call.id + CANCELLATION):  # Even if the call is over by now, as it may have been then.
            return self._post_cancellation(loop, call.id)
        self._cancellable[call.id] = loop  # Only now, since its cancellation must not overtake it.
        if call.is_over:
            self._cancellable.pop(call.id, None)
