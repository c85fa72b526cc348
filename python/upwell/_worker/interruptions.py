"""Raises `KeyboardInterrupt` in a task that has been cancelled."""

from __future__ import annotations

import _thread
import signal
import sys
import threading
import time
from typing import TYPE_CHECKING, Any

from upwell._process import process
from upwell._worker.library import ENTERING

if TYPE_CHECKING:
    from types import FrameType

    from upwell._native import Performer

# Only a signal ends a sleep. It is not SIGINT, which should still end the process.
_SIGNAL = signal.SIGRTMIN + 3
_RETRY_S = 0.01
# A signal that comes just before a sleep begins is not handled until that ends. This one does nothing but end it.
_NUDGE = signal.SIGRTMIN + 4
_NUDGE_DELAYS_S = 0.05, 0.5, 5.0


def listen(performer: Performer) -> None:
    """For the main thread."""
    main_thread, signals_handled = threading.get_ident(), 0

    def raise_if_cancelled(_signal: int, frame: FrameType | None) -> None:
        nonlocal signals_handled
        signals_handled += 1
        if process.actor is None and performer.is_cancelled():  # By now the thread may have gone on to another task.
            if not _is_importing(frame) and not (frame and frame.f_code is handle_unraisable.__code__):
                raise KeyboardInterrupt
            _thread.start_new_thread(signal_again, ())  # `threading` takes locks, which this thread may be holding.

    def signal_again() -> None:
        time.sleep(_RETRY_S)
        signal_until_handled()

    def signal_until_handled() -> None:
        before = signals_handled
        signal.pthread_kill(main_thread, _SIGNAL)
        for delay_s in _NUDGE_DELAYS_S:
            time.sleep(delay_s)
            if signals_handled != before:
                return
            signal.pthread_kill(main_thread, _NUDGE)

    def interrupt(step: bytes) -> None:
        if process.actor is None:
            signal_until_handled()
        elif process.actor.overlap:
            process.actor.overlap.cancel(step)

    def handle_unraisable(unraisable: Any) -> None:
        """Python drops what a finalizer raises."""
        if unraisable.exc_type is KeyboardInterrupt and process.actor is None and performer.is_cancelled():
            _thread.start_new_thread(signal_again, ())
        else:
            report_unraisable(unraisable)

    report_unraisable, sys.unraisablehook = sys.unraisablehook, handle_unraisable
    signal.signal(_SIGNAL, raise_if_cancelled)
    signal.signal(_NUDGE, lambda *_: None)
    performer.on_cancel(interrupt)


def _is_importing(frame: FrameType | None) -> bool:
    """An import that is cut short can leave a package broken for the worker's later tasks, or swallow the exception.

    So can the entering of a program's surroundings.
    """
    while frame and not (frame.f_code is ENTERING or frame.f_code.co_filename.startswith("<frozen importlib.")):
        frame = frame.f_back
    return frame is not None
