"""The order in which a task's threads took the user's locks, and put items in a `SimpleQueue`.

It is recorded from when the task starts its first thread. A replay that cannot keep to it lets its threads race again.

Their waits are followed too, so that they can begin to take turns: see `checkpoint/image/task_turns.py`.
"""

from __future__ import annotations

import _queue
import _thread
import functools
import itertools
import os
import sys
import time
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._native import LockOrder, Recorder, WaitMethod
from upwell._worker.patching import sites
from upwell._worker.patching.native_types import set_attributes
from upwell._worker.replay.timeouts import WakingClock

if TYPE_CHECKING:
    from upwell._native import InputStream

_ORDER = site_of("order of locks")
_ORDERED = {
    _thread.LockType: ("acquire", "__enter__"),
    _thread.RLock: ("acquire", "__enter__"),
    _queue.SimpleQueue: ("put", "put_nowait"),
}
_REAL = {kind: dict(vars(kind)) for kind in _ORDERED}
_PASSING_ON = tuple(f"upwell._worker.replay.{it}" for it in ("input_streams", "queues", "completions"))
"""These stand between the program and the standard library."""
_MAX_ENTRIES = 100_000
"""Of one task, so that a lock in a hot loop neither fills its input log nor slows it for long."""
_TIMEOUT_S = 10.0
_POLLS_S = 1e-5, 1e-3


class _Order:
    """It has no lock of its own, since a finalizer or a signal's handler may wait for the user's at any point here."""

    def __init__(self, input_stream: InputStream) -> None:
        self.step, self._input_stream = input_stream.step, input_stream.sibling(_ORDER)
        self.turns = LockOrder(input_stream, _ORDER, _MAX_ENTRIES, _is_users, _in_past_order)
        self._due: list[bytes | None] = []
        """The input streams that came next in an earlier attempt. None is where that ended."""

    def await_turn(self, input_stream: InputStream) -> bool:
        """False once no earlier attempt has come this far."""
        clock, room, poll_s = None, self.turns.room, _POLLS_S[0]
        while True:
            if not self._due:  # In one native call, so that no other thread comes between.
                self._on_input_log(input_stream, self._due.extend, map(Recorder.recall, [_ORDER]))
            if (due := self._due[:1]) == [None]:
                self._due.clear()
                self.turns.catch_up()
                return False
            if due == [input_stream.id.to_bytes(8, "little")]:
                return True
            if clock is None or room != self.turns.room:
                clock, room = WakingClock(), self.turns.room
            elif clock.elapsed_s() > _TIMEOUT_S:
                self._on_input_log(input_stream, Recorder.discard, _ORDER)
                self._due = []
                self.turns.give_up()
            if due:
                time.sleep(poll_s := min(2 * poll_s, _POLLS_S[1]))

    def end_turn(self, *, was_due: bool) -> None:
        self.turns.end_turn(was_due)
        if was_due:
            del self._due[:1]

    def _on_input_log(self, own: InputStream, use: Any, *args: Any) -> None:
        try:
            Recorder.enter(self._input_stream)
            use(*args)
        finally:
            Recorder.enter(own)


current: _Order | None = None
waits: dict[type, WaitMethod] = {}


def _is_users(filename: str) -> bool:
    return sites.author_of(filename) is sites.Author.USER


def _in_past_order(method: Any, args: tuple[Any, ...], /, **keywords: Any) -> Any:
    order, input_stream = current, Recorder.input_stream()
    if not (order and input_stream and input_stream.step == order.step):
        return method(*args, **keywords)
    was_due, results = order.await_turn(input_stream), list[Any]()
    try:
        # A signal's handler may raise after any call, so the one that takes the lock also notes that it has.
        results.extend(itertools.starmap(functools.partial(method, **keywords), [args]))
        order.end_turn(was_due=was_due)
        return results[0]
    except BaseException:
        if results and not isinstance(method.__self__, _queue.SimpleQueue):
            method.__self__.release()
        raise


def begin(frame: FrameType | None) -> None:
    """It is giving work to a thread. A package's own does not count, since a warm worker may have that already."""
    global current
    if (
        process.actor
        or not (input_stream := Recorder.input_stream())
        or (current and current.step == input_stream.step)
    ):
        return
    while frame and sites.is_by(frame, sites.Author.STANDARD_LIBRARY):
        frame = frame.f_back
    if frame and sites.is_by(frame, sites.Author.USER):
        current = _Order(input_stream)
        _replace()


def follow_waits() -> None:
    """The task has a thread that may race."""
    if not (waits or process.actor) and Recorder.input_stream():
        lock, reentrant, items = (_REAL[kind] for kind in _ORDERED)
        waits[_thread.LockType] = WaitMethod(lock["acquire"], lock["locked"], None, _is_programs_wait)
        waits[_thread.RLock] = WaitMethod(reentrant["acquire"], reentrant["__repr__"], None, _is_programs_wait)
        waits[_queue.SimpleQueue] = WaitMethod(items["get"], items["empty"], _queue.Empty, _is_programs_wait)
        _replace()


def past_wrappers(frame: FrameType | None) -> FrameType | None:
    """The innermost frame that is neither the standard library's nor a stand-in's for that."""
    while frame and (
        sites.is_by(frame, sites.Author.STANDARD_LIBRARY) or frame.f_globals.get("__name__") in _PASSING_ON
    ):
        frame = frame.f_back
    return frame


def is_programs(frame: FrameType | None) -> bool:
    """The engine's own waits come at other moments in a replay."""
    return not (asker := past_wrappers(frame)) or not sites.is_by(asker, sites.Author.ENGINE)


def _is_programs_wait() -> bool:
    return is_programs(sys._getframe().f_back)


def end() -> None:
    global current
    if current or waits:
        current = None
        while waits:
            waits.popitem()[1].retire()
        _replace()


def _replace() -> None:
    for kind, names in _ORDERED.items():
        is_lock = kind is not _queue.SimpleQueue
        methods = {name: waits.get(kind) or _REAL[kind][name] for name in (names if is_lock else ["get"])}
        for name in names:
            method = methods.get(name, _REAL[kind][name])
            methods[name] = current.turns.follow(method, is_lock) if current else method
        set_attributes(kind, methods)


os.register_at_fork(after_in_child=end)
