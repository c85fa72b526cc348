"""Savepoints where the user has marked a place for them: an ordinary checkpoint, with the method's frames in it."""

from __future__ import annotations

import time
from collections.abc import Callable
from types import FrameType, FunctionType
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core.process import attached, process, thread
from upwell._core.recording import unrecorded
from upwell._core.serialization import forwarded, received
from upwell._native import Capturer, ObjectRef
from upwell._worker.checkpoint.image.pace import chosen_interval_s
from upwell._worker.checkpoint.image.writing import COPY_COST_S_PER_BYTE, NOT_KEPT
from upwell._worker.concurrency import frames
from upwell._worker.concurrency.frames import Frame, NotAtRestError
from upwell.actor import ActorHandle

if TYPE_CHECKING:
    from upwell._native import Outgoing, Run

_LEAST_INTERVAL_S = 2.0
_RETRY_S = 10.0
_QUIET_DROPS = 4
_SHARE = 0.025
_CALLERS = "_run", "perform", "call"
"""What calls a method for the first time, in a job that may pause, and after a restore."""
_HOOKS = "__upwell_save__", "__getstate__", "__reduce__", "__reduce_ex__"
_WITHOUT_PARTS = bool, int, float, complex, str, bytes, range, type(None), ObjectRef, ActorHandle


class _Instance:
    """Stands for the actor in a frame's variables, since it may be saved by its own hooks."""


class Midway(NamedTuple):
    """The rest of a call."""

    step: bytes
    cursor: bytes
    frames: list[Frame]
    counts: Any = None
    """Of its prints, and of its updates of metrics."""
    arguments: tuple[Any, ...] = ()
    """Their payloads, if it may pause and begin again. A call that is resumed is not sent them."""

    def run(self, instance: Any, method: str) -> Any:
        for frame in self.frames:
            frame.variables.update({name: instance for name, it in frame.variables.items() if it is _Instance})
        function, variables = getattr(type(instance), method), self.frames[0].variables
        frames.resume(self.frames)
        self.frames.clear()
        return frames.call(function, variables)


class Marks:
    def __init__(self, pickle: Callable[[Midway], Outgoing]) -> None:
        self._pickle = pickle
        self.arguments: tuple[Any, ...] = ()
        """Of the running call, as `Midway` has them."""
        self._run: Run | None = None
        self._due_s = 0.0
        self._is_working = False
        self._dropped = 0
        self._sent: Any = None
        """The refs in the one that is being copied."""

    def covers(self, run: Run) -> bool:
        return self._run is run and self._is_working

    def pass_by(self, frame: FrameType, instance: Any) -> None:
        run, now_s = thread.run, time.monotonic()
        if run is not self._run:
            self._run, self._due_s, self._is_working = run, now_s + _interval_s(0), True
        if run is None or now_s < self._due_s or run.finished:
            return
        session = attached().session
        capturer = Capturer(session)
        if not capturer.saves or capturer.is_under_way():
            return
        self._dropped = self._dropped + 1 if self._sent is not None and not capturer.was_kept() else 0
        self._sent = None
        try:
            if self._dropped >= _QUIET_DROPS:
                raise RuntimeError(NOT_KEPT)
            saved = _frames_from(frame, run, instance)
            if (cursor := capturer.cursor()) is None:  # It has yet to get past its history.
                return
            with unrecorded():
                arguments = tuple(received(forwarded(it)) for it in self.arguments)
                state: Any = self._pickle(Midway(run.id, cursor, saved, arguments=arguments))
        except Exception as error:
            self._due_s, self._is_working = time.monotonic() + _RETRY_S, False
            name = f"{type(instance).__name__}.{thread.label}"
            warning = f"upwell.savepoint() does nothing in {name}, since {error}. A snapshot is tried instead."
            return session.warn_once(run.driver, f"savepoint:{name}", warning)
        capturer.begin(is_in_step=True, is_unrepeatable=False)
        capturer.end(state, None)
        size_bytes = sum(memoryview(part).nbytes for part in (*state[1], *state[2]))
        cost_s = time.monotonic() - now_s + size_bytes * COPY_COST_S_PER_BYTE
        self._due_s, self._is_working, self._sent = now_s + _interval_s(cost_s), True, state[3]


def _interval_s(cost_s: float) -> float:
    chosen_s = chosen_interval_s()
    return (
        chosen_s if chosen_s is not None and chosen_s < _LEAST_INTERVAL_S else max(_LEAST_INTERVAL_S, cost_s / _SHARE)
    )


def _frames_from(top: FrameType, run: Run, instance: Any) -> list[Frame]:
    """The outermost is first."""
    method = getattr(type(instance), thread.label, None)
    if run.kind != "call" or run.call_options is not None or run.deterministic or type(method) is not FunctionType:
        raise NotAtRestError("only a plain method, which is not deterministic, retried or a generator, can be resumed")
    stack = [top]
    while (caller := stack[-1].f_back) and not caller.f_globals.get("__name__", "").startswith("upwell._worker."):
        stack.append(caller)
    if stack[-1].f_code is not method.__code__ or not caller or caller.f_code.co_name not in _CALLERS:
        raise NotAtRestError("it was reached from outside the method")
    if process.mender and any(process.mender.has_replaced(it.f_code) for it in stack):
        raise NotAtRestError("its file has been edited since the call began")
    try:
        saved = [Frame.of(frame) for frame in reversed(stack)]
    except NotAtRestError:
        raise NotAtRestError(
            "it, and each call that leads to it, must be a plain statement in no `for` or `with`"
        ) from None
    has_hooks = any(getattr(type(instance), name, None) is not getattr(object, name, None) for name in _HOOKS)
    for frame in saved:
        for name, value in frame.variables.items():
            if value is instance:
                frame.variables[name] = _Instance
            elif has_hooks and not isinstance(value, _WITHOUT_PARTS):
                raise NotAtRestError(f"its variable {name} may share parts with what the actor's own hooks save")
    return saved
