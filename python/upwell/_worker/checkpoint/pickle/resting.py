"""Puts an actor's threads in its checkpoint, if each is *at rest*: waiting, at a place where it can be resumed.

A restored thread runs up to that wait outside the script, and then takes the saved logical thread's place in the turns.
So it does not matter to a replay whether it begins at a checkpoint or passes one.
"""

from __future__ import annotations

import queue
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import thread as executors
from types import FrameType, SimpleNamespace
from typing import Any, NamedTuple

from upwell._native import current_frames
from upwell._worker.concurrency import awaited, frames
from upwell._worker.concurrency.frames import Frame, NotAtRestError
from upwell._worker.concurrency.logical_threads import LogicalThread
from upwell._worker.concurrency.schedule import Part, Point
from upwell._worker.concurrency.turns import Turns
from upwell._worker.patching.frame_locals import locals_of, may_keep_its_locals
from upwell._worker.patching.pool_threads import queue_and_initializer
from upwell._worker.patching.user_code import Origin, origins
from upwell._worker.replay.spawning import is_executors, run_as
from upwell._worker.replay.timeouts import WakingClock

# These have had no effect for as long as they wait.
_WAITS = {each.__code__ for each in (threading.Event.wait, threading.Semaphore.acquire, queue.Queue.get)}
_PUT = queue.Queue.put.__code__
_THREADS_OWN = vars(threading.Thread(name="")).keys() - {"_name", "_daemonic", "_target", "_args", "_kwargs"}
_HOOKS = "__upwell_save__", "__getstate__", "__reduce__", "__reduce_ex__"
_RESUME_TIMEOUT_S = 30.0
_RESUME_TICK_S = 0.0005


class Place(NamedTuple):
    """Where a logical thread stands in the turns."""

    name: bytes
    label: str
    is_pooled: bool
    point: Point
    waited_s: float
    deadline: float | None
    made: int

    @staticmethod
    def of(it: LogicalThread) -> Place:
        return Place(it.name, it.label, it.is_pooled, it.point, it.waited_s, it.deadline, it.made)

    def take(
        self, logical_thread: LogicalThread, start: Callable[[], object], on_arrival: Callable[[], None] | None = None
    ) -> None:
        """Starts the logical thread, and returns once that has come to its wait."""

        def arrive() -> None:
            if on_arrival:
                on_arrival()
            logical_thread.point, logical_thread.deadline, logical_thread.made, logical_thread.part = (
                self.point,
                self.deadline,
                self.made,
                part,
            )
            part.input_logs = {self.point: bytearray()} | part.input_logs
            logical_thread.resume = None

        part, logical_thread.part, logical_thread.waited_s, logical_thread.resume = (
            logical_thread.part,
            Part(),
            self.waited_s,
            arrive,
        )
        start()
        clock = WakingClock()
        while logical_thread.resume is not None or logical_thread.turns.holder is logical_thread:
            if logical_thread.is_over or clock.elapsed_s() > _RESUME_TIMEOUT_S:
                raise RuntimeError(f"{self.label} did not come back to where it had been waiting")
            time.sleep(_RESUME_TICK_S)


class RestingThread(NamedTuple):
    place: Place
    thread: Any
    frames: list[Frame]

    def restore(self, turns: Turns) -> None:
        def run() -> None:
            frames.resume(self.frames)
            self.thread.run()

        logical_thread = LogicalThread(turns, self.place.name, self.place.label, is_pooled=self.place.is_pooled)
        self.place.take(logical_thread, lambda: run_as(logical_thread, self.thread, run))


class Rest(NamedTuple):
    """All that goes on in an actor between its calls. It must be pickled together with the instance."""

    at: float
    logical_threads: list[Any]

    @staticmethod
    def of(turns: Turns, instance: Any, rest_of_loop: Callable[[Any], object]) -> Rest:
        """Freezes the turns."""
        if not turns.freeze():
            raise NotAtRestError("it is always busy")
        tops = current_frames()
        logical_threads: list[Any] = []
        resting = [each for each in turns.logical_threads.values() if each is not turns.frozen_by]
        for logical_thread in sorted(resting, key=lambda each: each.blocked_at):
            if logical_thread.loop:
                logical_threads.append(rest_of_loop(logical_thread.loop))
            else:
                logical_threads.append(
                    RestingThread(Place.of(logical_thread), logical_thread.thread, _frames_of(logical_thread, tops))
                )
        is_custom = any(getattr(type(instance), name, None) is not getattr(object, name, None) for name in _HOOKS)
        if is_custom and any(each.frames for each in logical_threads):
            raise NotAtRestError("its threads or tasks may refer to parts of it that its own pickling leaves out")
        return Rest(turns.script.now(), logical_threads)

    def restore(self, turns: Turns) -> None:
        turns.script.resume_clock(self.at)
        for logical_thread in self.logical_threads:
            logical_thread.restore(turns)


def _frames_of(logical_thread: LogicalThread, tops: dict[int, FrameType]) -> list[Frame]:
    if logical_thread.thread is None or logical_thread.is_ready is None or logical_thread.is_ready():
        raise NotAtRestError(f"{logical_thread.label} is always busy", may_pass=True)
    stack, frame = [], tops.get(logical_thread.ident)
    while frame:
        stack.append(frame)
        frame = frame.f_back
    places = [place for place, frame in enumerate(stack) if origins[frame.f_code.co_filename] is Origin.USER]
    own = stack[places[0] : places[-1] + 1] if places else []
    # These two begin with their wait, so they need only be started again, unless they are past it.
    is_standard = is_executors(logical_thread.thread) or type(logical_thread.thread).run is threading.Timer.run
    if (
        not own
        and is_standard
        and not (is_executors(logical_thread.thread) and queue_and_initializer(logical_thread.thread)[1])
    ):
        return []
    is_called_directly = bool(own) and stack[places[-1] + 1].f_code.co_name in ("run", "run_in_turns")
    if is_standard or not is_called_directly or len(own) != len(places) or not _can_wait_again(logical_thread, own[0]):
        raise NotAtRestError(f"{logical_thread.label} waits where it cannot be resumed")
    saved = [Frame.of(frame) for frame in reversed(own)]
    if isinstance(logical_thread.request, FrameType):
        awaited.check_waits_again_for(own[0], saved[-1].line, locals_of(logical_thread.request)["self"])
    return saved


def _can_wait_again(logical_thread: LogicalThread, caller: FrameType) -> bool:
    request = logical_thread.request
    if not isinstance(request, FrameType) or request.f_code in _WAITS:
        return True
    return request.f_code is _PUT and is_held_by(caller, locals_of(request)["item"])


def is_held_by(frame: FrameType, item: Any) -> bool:
    """Otherwise the statement that puts it in a queue might put something else if it were begun again."""
    held = [] if may_keep_its_locals(frame.f_code) else [*locals_of(frame).values(), *frame.f_code.co_consts]
    return any(item is each for each in held) or (type(item) is tuple and all(is_held_by(frame, it) for it in item))


def reduce_threads(turns: Turns, thing: Any) -> Any:
    if isinstance(thing, threading.local) and any(each.thread for each in turns.logical_threads.values()):
        raise NotAtRestError("its threads have variables of their own")
    if not isinstance(thing, threading.Thread) or not (thing.ident is None or hasattr(thing, "_upwell_logical_thread")):
        return NotImplemented
    state = {name: value for name, value in vars(thing).items() if name not in _THREADS_OWN}
    logical_thread = state.pop("_upwell_logical_thread", None)
    if is_executors(thing):
        state["_args"] = state["_args"][0](), *state["_args"][1:]
    return (
        _blank_thread,
        (type(thing), bool(logical_thread and logical_thread.is_over)),
        state,
        None,
        None,
        _fill_thread,
    )


def _blank_thread(kind: Any, is_over: bool) -> Any:
    thread = kind.__new__(kind)
    threading.Thread.__init__(thread)
    if is_over:
        thread._upwell_logical_thread = SimpleNamespace(is_over=True)
    return thread


def _fill_thread(thread: Any, state: dict[str, Any]) -> None:
    vars(thread).update(state)
    if getattr(thread, "_target", None) is executors._worker:
        (executor, *rest), (work, _) = thread._args, queue_and_initializer(thread)
        thread._args = weakref.ref(executor, lambda _: work.put(None)), *rest
