"""The order in which a task's threads took the user's locks, and put items in a `SimpleQueue`.

It is recorded from when the task starts its first thread. A replay that cannot keep to it lets its threads race again.
"""

from __future__ import annotations

import _queue
import _thread
import functools
import itertools
import os
import sys
import time
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._native import Recorder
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
        self.count = 0
        self._due: list[bytes | None] = []
        """The input streams that came next in an earlier attempt. None is where that ended."""

    def await_turn(self, input_stream: InputStream) -> bool:
        """False once no earlier attempt has come this far."""
        clock, count, poll_s = None, self.count, _POLLS_S[0]
        while True:
            if not self._due:  # In one native call, so that no other thread comes between.
                self._on_input_log(input_stream, self._due.extend, map(Recorder.recall, [_ORDER]))
            if (due := self._due[:1]) == [None]:
                self._due.clear()
                return False
            if due == [_name_of(input_stream)]:
                return True
            if clock is None or count != self.count:
                clock, count = WakingClock(), self.count
            elif clock.elapsed_s() > _TIMEOUT_S:
                self._on_input_log(input_stream, Recorder.discard, _ORDER)
                self._due, self.count = [], _MAX_ENTRIES
            if due:
                time.sleep(poll_s := min(2 * poll_s, _POLLS_S[1]))

    def end_turn(self, input_stream: InputStream, *, was_due: bool) -> None:
        self.count += 1
        if was_due:
            del self._due[:1]
        elif self.count <= _MAX_ENTRIES:
            self._on_input_log(input_stream, Recorder.record, _ORDER, _name_of(input_stream))

    def _on_input_log(self, own: InputStream, use: Any, *args: Any) -> None:
        try:
            Recorder.enter(self._input_stream)
            use(*args)
        finally:
            Recorder.enter(own)


def _name_of(input_stream: InputStream) -> bytes:
    return input_stream.id.to_bytes(8, "little")


class _Method:
    """Gives any other code the real method, so that nothing can come between that and its caller."""

    def __init__(self, real: Any) -> None:
        self.real = real

    def __get__(self, thing: Any, kind: Any = None) -> Any:
        method = self.real.__get__(thing, kind)
        order, frame = _order, sys._getframe().f_back
        if order and order.count < _MAX_ENTRIES and thing is not None and frame and _is_users(frame.f_code.co_filename):
            return functools.partial(_in_order, order, method)
        return method


_order: _Order | None = None


@functools.cache
def _is_users(filename: str) -> bool:
    return sites.author_of(filename) is sites.Author.USER


def _in_order(order: _Order, method: Any, *args: Any, **keywords: Any) -> Any:
    """A try that may fail is left alone."""
    input_stream = Recorder.input_stream()
    is_lock = not isinstance(method.__self__, _queue.SimpleQueue)
    if not input_stream or input_stream.step != order.step or (is_lock and (args or keywords)):
        return method(*args, **keywords)
    was_due, results = order.await_turn(input_stream), list[Any]()
    try:
        # A signal's handler may raise after any call, so the one that takes the lock also notes that it has.
        results.extend(itertools.starmap(functools.partial(method, **keywords), [args]))
        order.end_turn(input_stream, was_due=was_due)
        return results[0]
    except BaseException:
        if results and is_lock:
            method.__self__.release()
        raise


def begin(frame: FrameType | None) -> None:
    """It is giving work to a thread. A package's own does not count, since a warm worker may have that already."""
    global _order
    if process.actor or not (input_stream := Recorder.input_stream()) or (_order and _order.step == input_stream.step):
        return
    while frame and sites.is_by(frame, sites.Author.STANDARD_LIBRARY):
        frame = frame.f_back
    if frame and sites.is_by(frame, sites.Author.USER):
        end()
        _order = _Order(input_stream)
        _replace(_Method)


def end() -> None:
    global _order
    if _order:
        _order = None
        _replace(lambda method: method.real)


def _replace(convert: Callable[[Any], Any]) -> None:
    for kind, names in _ORDERED.items():
        set_attributes(kind, {name: convert(vars(kind)[name]) for name in names})


os.register_at_fork(after_in_child=end)
