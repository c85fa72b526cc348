"""An async actor has an event loop for each concurrency group, on which every coroutine waits for its turns."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import inspect
import threading
from collections.abc import Callable, Coroutine, Generator
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

from upwell._extras import DEFAULT_GROUP
from upwell._interface import ActorExit
from upwell._native import Performer
from upwell._process import process
from upwell._worker.overlap.calls import Call, Overlap, Stage

if TYPE_CHECKING:
    from upwell._extras import Concurrency
    from upwell._native import PastTurns, Run, Session
    from upwell._worker.overlap.turns import Key, Turns
    from upwell._worker.performance import Outcome, Performance


class Loops(Overlap):
    def __init__(self, session: Session, stage: Stage, concurrency: Concurrency, past: list[PastTurns]) -> None:
        super().__init__(session, stage, concurrency, past)
        self.loops = {name: _Loop(name, size, self.turns, self._performer) for name, size in concurrency.limits.items()}
        self._tasks: dict[bytes, asyncio.Task[None]] = {}
        self._cancelling: set[bytes] = set()
        if len(self.loops) > 1:
            self.turns.on_skip = self._wake_all
        for name, loop in self.loops.items():
            threading.Thread(target=self._spin, args=(loop,), name=f"upwell-loop-{name}", daemon=True).start()
        asyncio.set_event_loop(self.loops[DEFAULT_GROUP])

    def _spin(self, loop: _Loop) -> None:
        asyncio.set_event_loop(loop)
        while True:
            try:
                loop.run_forever()
            except ActorExit:  # From a task that a method started.
                self.leave(None)
            except BaseException as error:
                self._stage.die_of(error)

    def _wake_all(self) -> None:
        for loop in self.loops.values():
            loop.call_soon_threadsafe(lambda: None)

    def run_alone(self, run: Run | None, function: Callable[[], Any]) -> Any:
        done: Future[Any] = Future()
        call = run and Call(run, "__init__")

        async def serve() -> None:
            try:
                returned = function()
                done.set_result(await returned if inspect.iscoroutine(returned) else returned)
            except BaseException as error:
                done.set_exception(error)
            if call:
                call.is_over = True

        loop = self.loops[DEFAULT_GROUP]
        loop.call_soon_threadsafe(loop.begin, serve(), call, (call.id,) if call else None)
        if error := done.exception():
            raise error  # Here, so that the future's own frames stay out of the traceback.
        return done.result()

    def cancel(self, step: bytes) -> None:
        if performance := self._open.get(step):
            loop = self.loops[performance.manner.group]
            loop.call_soon_threadsafe(self._begin_cancelling, loop, step)

    def _begin_cancelling(self, loop: _Loop, step: bytes) -> None:
        """A cancellation takes a turn of its own, so that a replay has it at the same point."""

        async def interrupt() -> None:
            if step in self._tasks:
                self._open[step].is_cancelled = True
                self._tasks[step].cancel()

        if step in self._tasks and step not in self._cancelling:
            self._cancelling.add(step)
            loop.begin(interrupt(), None, (step, "cancel"))

    def _begin(self, call: Call, performance: Performance, find_method: Callable[[], Callable[..., Any]]) -> None:
        loop = self.loops[performance.manner.group]
        if len(self.loops) > 1:
            self.turns.doubt()

        async def serve() -> None:
            try:
                async with loop.room:
                    outcome = await performance.perform(find_method)
            except asyncio.CancelledError:
                outcome = performance.cancelled()
            except ActorExit:
                return self.leave(call.id)
            end(outcome)

        def end(outcome: Outcome) -> None:
            del self._tasks[call.id]
            self._cancelling.discard(call.id)
            self._end(call, outcome)

        def check(task: asyncio.Task[None]) -> None:
            """Nobody awaits the task, so whatever escaped from it would leave its call unanswered."""
            try:
                if not task.cancelled():
                    return task.result()
                # The actor's own code has cancelled it before its first line.
                call.enter(self._performer)
                end(performance.cancelled())
                call.leave(self._performer)
            except BaseException as error:
                self._stage.die_of(error)

        def begin() -> None:
            self._tasks[call.id] = loop.begin(serve(), call, (call.id,))
            self._tasks[call.id].add_done_callback(check)
            if (call.id, "cancel") in self.turns.scripted:
                self._begin_cancelling(loop, call.id)

        loop.call_soon_threadsafe(begin)

    def _has_background_work(self) -> bool:
        return any(loop.is_busy() for loop in self.loops.values())


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self, group: str, size: int, turns: Turns, performer: Performer) -> None:
        self.turns = turns
        self.performer = performer
        self.room = asyncio.Semaphore(size)
        self.strand: _Strand | None = None
        """The one whose turn it is."""
        self.held_back: collections.OrderedDict[_Strand, None] = collections.OrderedDict()
        """Those that have asked for a turn in vain. When a replay is over they go first, in that order."""
        self._group = group
        super().__init__()
        self.set_task_factory(_adopt)

    def time(self) -> float:
        strand = self.strand
        return strand.turn_at if strand and self.turns.is_replaying else self.turns.now()

    def begin(self, coroutine: Any, call: Call | None, key: Key | None, **options: Any) -> asyncio.Task[Any]:
        return asyncio.Task(_Strand(self, coroutine, call, key), loop=self, **options)

    def is_busy(self) -> bool:
        """For another thread: whether any task or timer is left."""
        answer: Future[bool] = Future()

        def look() -> None:
            timers = self._scheduled  # type: ignore[attr-defined]
            answer.set_result(bool(asyncio.all_tasks(self)) or any(not timer.cancelled() for timer in timers))

        self.call_soon_threadsafe(look)
        return answer.result()

    def __reduce__(self) -> tuple[Any, ...]:
        """Events, locks and queues remember their loop. In a checkpoint that stands for the restored actor's own."""
        return _loop_of, (self._group,)


def _loop_of(group: str) -> _Loop:
    assert process.actor is not None and isinstance(process.actor.overlap, Loops)
    return process.actor.overlap.loops[group]


def _adopt(loop: Any, coroutine: Any, **options: Any) -> asyncio.Task[Any]:
    """Makes the tasks that user code starts. One that no coroutine started has no name that a replay would know."""
    parent = loop.strand
    if parent is None or parent.key is None:
        loop.turns.doubt()
        return loop.begin(coroutine, parent and parent.call, None, **options)  # type: ignore[no-any-return]
    parent.children += 1
    return loop.begin(coroutine, parent.call, (*parent.key, parent.children), **options)  # type: ignore[no-any-return]


class _Strand(Coroutine[Any, Any, Any]):
    """A coroutine that is resumed only in its turn, and then acts for its call."""

    def __init__(self, loop: _Loop, coroutine: Any, call: Call | None, key: Key | None) -> None:
        self.call = call
        self.key = key
        self.children = 0
        self.turn_at = 0.0
        self._loop = loop
        self._coroutine = coroutine
        self._gate: asyncio.Future[None] | None = None
        self._error: Any = None
        """To be thrown in at its next turn."""

    def send(self, _value: None) -> Any:
        loop, call = self._loop, self.call
        is_next = not loop.held_back or next(iter(loop.held_back)) is self
        turn_at = loop.turns.now() if self.key is None else loop.turns.claim(self.key, self._wake, may_be_new=is_next)
        if turn_at is None:
            loop.held_back[self] = None
            self._gate = loop.create_future()
            # With None its task tries again in the loop's next round.
            return next(iter(self._gate)) if loop.turns.is_replaying else None
        loop.held_back.pop(self, None)
        error, self._error = self._error, None
        loop.strand, self.turn_at = self, turn_at
        named = loop.performer.named() if call and call.is_over else None
        if call:
            call.enter(loop.performer)
        try:
            return self._coroutine.send(None) if error is None else self._coroutine.throw(error)
        finally:
            loop.strand = None
            Call.leave(loop.performer)
            if named not in (None, loop.performer.named()):
                loop.turns.rule_out_replay(
                    "a coroutine that outlived its method has made calls, which would be repeated"
                )

    def throw(self, error: Any, *_details: Any) -> Any:
        self._error = error
        return self.send(None)

    def _wake(self) -> None:
        self._loop.call_soon_threadsafe(self._open_gate)

    def _open_gate(self) -> None:
        with contextlib.suppress(asyncio.InvalidStateError):  # Its task was cancelled while it waited.
            assert self._gate is not None
            self._gate.set_result(None)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, None, Any]:
        raise TypeError("A strand is run by its task.")

    def __getattr__(self, name: str) -> Any:
        """Its name and its frame, for asyncio's messages."""
        return getattr(self._coroutine, name)
