"""Puts an event loop's tasks and timers in a checkpoint, as `resting` does with threads."""

from __future__ import annotations

import asyncio
import gc
import heapq
import itertools
import sys
import types
from typing import Any, NamedTuple

from upwell._core.process import process
from upwell._worker.checkpoint.pickle.pickling import first_reducers
from upwell._worker.checkpoint.pickle.resting import Place, is_held_by
from upwell._worker.concurrency import awaited, frames
from upwell._worker.concurrency.eventloop import Acting, Future, Loop, Task
from upwell._worker.concurrency.frames import Frame, NotAtRestError
from upwell._worker.concurrency.turns import Turns
from upwell._worker.patching.frame_locals import locals_of, may_keep_its_locals
from upwell._worker.patching.user_code import Origin, origins

# These have had no effect for as long as they wait.
_WAITS = {each.__code__ for each in (asyncio.tasks.sleep, asyncio.Event.wait, asyncio.Queue.get)}
_PUT = asyncio.Queue.put.__code__


class RestingTask(NamedTuple):
    task: Any
    name: str
    function: Any
    frames: list[Frame]
    wakes_at: float | None
    callbacks: list[Any]

    @staticmethod
    def of(task: Any, timers: dict[int, Any]) -> RestingTask:
        """Takes the timer that will wake it, if any, out of `timers`."""
        outermost = coroutine = getattr(task.get_coro(), "coroutine", None)
        own: list[Any] = []
        while type(coroutine) is types.CoroutineType and origins[coroutine.cr_code.co_filename] is Origin.USER:
            own.append(coroutine.cr_frame)
            coroutine = coroutine.cr_await
        wait = getattr(coroutine, "cr_frame", None)
        is_put = own and wait and wait.f_code is _PUT and is_held_by(own[-1], locals_of(wait)["item"])
        if not own or not (is_put or (wait and wait.f_code in _WAITS)) or task._fut_waiter.done():
            raise NotAtRestError(f"its task {task.get_coro().__name__} waits where it cannot be resumed")
        timer = timers.pop(id(task._fut_waiter), None)
        callbacks = [callback for callback, _ in task._callbacks or ()]
        saved = [Frame.of(frame) for frame in own]
        if wait and wait.f_code is not asyncio.tasks.sleep.__code__:
            awaited.check_waits_again_for(own[-1], saved[-1].line, locals_of(wait)["self"])
        return RestingTask(task, task.get_name(), _function_of(outermost), saved, timer and timer.when(), callbacks)

    def restart(self, loop: Loop) -> None:
        coroutine = frames.call(self.function, self.frames[0].variables)
        loop.call_soon(frames.resume, self.frames)
        Task.__init__(self.task, Acting(loop, coroutine, None), loop=loop, name=self.name)
        for callback in self.callbacks:
            self.task.add_done_callback(callback)


class _Attribute(NamedTuple):
    """Is unpickled as this attribute of a class or a module."""

    owner: Any
    name: str

    def __reduce__(self) -> Any:
        return getattr, tuple(self)


def _function_of(coroutine: Any) -> Any:
    """By its name if it has one, so that it keeps its own globals."""
    code = coroutine.cr_code
    variables = {} if may_keep_its_locals(code) else locals_of(coroutine.cr_frame)
    owners = type(variables.get(code.co_varnames[0])).__mro__ if code.co_argcount else ()
    for owner in owners:
        if getattr(vars(owner).get(code.co_name), "__code__", None) == code:
            return _Attribute(owner, code.co_name)
    for each in gc.get_referents(coroutine):
        if type(each) is types.FunctionType and each.__code__ == code:
            return each
    raise NotAtRestError(f"its task {code.co_name} cannot be resumed in Python {sys.version.split()[0]}")


class RestingLoop(NamedTuple):
    place: Place
    loop: Loop
    frames: list[RestingTask]
    timers: list[Any]
    executor: Any
    counts: tuple[int, int]

    @staticmethod
    def of(loop: Loop) -> RestingLoop:
        if not loop.mailbox.is_idle or loop.mailbox or loop._ready:
            raise NotAtRestError("its event loop is always busy, or has connections open", may_pass=True)
        live = [timer for timer in loop._scheduled if not timer.cancelled()]
        timers = {id(it._args[0] if it._args and type(it._args[0]) is Future else it): it for it in live}
        # In the order in which they began to wait, which is how a queue serves them.
        tasks = sorted(asyncio.all_tasks(loop), key=lambda task: getattr(task._fut_waiter, "number", 0))  # type: ignore[attr-defined]
        resting = [RestingTask.of(task, timers) for task in tasks]
        strangers = next(loop.strangers)
        loop.strangers = itertools.count(strangers)
        counts = strangers, loop.mailbox.registered
        return RestingLoop(
            Place.of(loop.logical_thread), loop, resting, list(timers.values()), loop._default_executor, counts
        )

    def restore(self, _turns: Turns) -> None:
        loop = self.loop
        loop._default_executor = self.executor
        loop.strangers, loop.mailbox.registered = itertools.count(self.counts[0]), self.counts[1]
        for task in self.frames:
            task.restart(loop)
        self.place.take(loop.logical_thread, lambda: process.actor.overlap.spin(loop), self._set_timers)  # type: ignore[union-attr]

    def _set_timers(self) -> None:
        wakes_at = {id(each.task._fut_waiter): each.wakes_at for each in self.frames}
        for timer in self.loop._scheduled:
            timer._when = wakes_at[id(timer._args[0])]
        for timer in self.timers:
            timer._scheduled = True
        self.loop._scheduled += self.timers
        heapq.heapify(self.loop._scheduled)


def _reduce(thing: Any) -> Any:
    kind = type(thing)
    if kind is asyncio.TimerHandle:
        state = thing._callback, thing._args, thing.cancelled()
        return _blank_timer, (thing.when(), thing._loop), state, None, None, _fill_timer
    if kind is Task and not thing.done():
        return _blank, (Task, thing.number)
    if kind is not Future and kind is not Task:
        return NotImplemented
    # A future that is awaited belongs to a resting task, which will make another. Queues pass over cancelled ones.
    if thing.cancelled() or any(type(getattr(it, "__self__", None)) is Task for it, _ in thing._callbacks or ()):
        outcome: Any = "cancel", ()
    elif thing._callbacks:
        raise NotAtRestError("it has a future that something is yet to settle")
    elif thing.done():
        outcome = ("set_exception", (thing._exception,)) if thing._exception else ("set_result", (thing.result(),))
    else:
        outcome = "done", ()
    return _blank, (Future, thing.number, thing.get_loop()), outcome, None, None, _settle


def _blank(kind: Any, number: int, loop: Loop | None = None) -> Any:
    future = kind(loop=loop) if loop else kind.__new__(kind)
    future.number = number
    return future


def _settle(future: Future, outcome: tuple[str, tuple[Any, ...]]) -> None:
    getattr(future, outcome[0])(*outcome[1])


def _blank_timer(when: float, loop: Loop) -> asyncio.TimerHandle:
    return asyncio.TimerHandle(when, print, (), loop)


def _fill_timer(timer: Any, state: tuple[Any, Any, bool]) -> None:
    timer._callback, timer._args, timer._cancelled = state


first_reducers.append(_reduce)
