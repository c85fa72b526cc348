"""Keeps the user's signal handlers out of the code that interrupts a step, which would catch what they raise."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]
import contextlib
import signal
from collections.abc import Iterator
from types import FrameType

from upwell._native import Nondeterminism, replace_signal_handler

_SIGNALS = [int(number) for number in signal.valid_signals()]
_TIMERS = signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF


@contextlib.contextmanager
def deferred() -> Iterator[None]:
    """For the main thread. The handlers of the signals that come meanwhile are run at the end."""
    handlers = {number: handler for number in _SIGNALS if callable(handler := _signal.getsignal(number))}
    with contextlib.ExitStack() as due, contextlib.ExitStack() as replaced:

        def put_off(number: int, frame: FrameType | None) -> None:
            due.callback(handlers[number], number, frame)

        for number, handler in handlers.items():
            replaced.callback(replace_signal_handler, number, handler)
            replace_signal_handler(number, put_off)
        replaced.callback(Nondeterminism.hold_handlers, Nondeterminism.hold_handlers(True))
        yield


def save_timers() -> list[tuple[float, float]]:
    """The kernel has them, so no image does."""
    return [signal.getitimer(timer) for timer in _TIMERS]


def restore_timers(saved: list[tuple[float, float]]) -> None:
    for timer, (left_s, interval_s) in zip(_TIMERS, saved, strict=True):
        signal.setitimer(timer, left_s, interval_s)
