"""The order in which a task's threads took the user's locks, and put items in a `SimpleQueue`.

It is recorded from when the task starts its first thread. A replay that cannot keep to it lets its threads race again.
"""

from __future__ import annotations

import _queue
import _thread
import functools
import itertools
import os
import time
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._native import LockOrder, Recorder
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
        end()
        order = current = _Order(input_stream)
        _replace(lambda kind, method: order.turns.follow(method, kind is not _queue.SimpleQueue))


def end() -> None:
    global current
    if current:
        current = None
        _replace(lambda _, method: method.real)


def _replace(convert: Callable[[type, Any], Any]) -> None:
    for kind, names in _ORDERED.items():
        set_attributes(kind, {name: convert(kind, vars(kind)[name]) for name in names})


os.register_at_fork(after_in_child=end)
