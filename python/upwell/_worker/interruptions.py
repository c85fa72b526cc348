"""Raises `KeyboardInterrupt` in a task that has been cancelled."""

from __future__ import annotations

import _thread
import signal
import threading
import time
from typing import TYPE_CHECKING

from upwell._process import process

if TYPE_CHECKING:
    from types import FrameType

    from upwell._native import Performer

# Only a signal ends a sleep. It is not SIGINT, which should still end the process.
_SIGNAL = signal.SIGRTMIN + 3
_RETRY_S = 0.01


def listen(performer: Performer) -> None:
    """For the main thread."""
    main_thread = threading.get_ident()

    def raise_if_cancelled(_signal: int, frame: FrameType | None) -> None:
        if process.actor is None and performer.is_cancelled():  # By now the thread may have gone on to another task.
            if not _is_importing(frame):
                raise KeyboardInterrupt
            _thread.start_new_thread(signal_again, ())  # `threading` takes locks, which this thread may be holding.

    def signal_again() -> None:
        time.sleep(_RETRY_S)
        signal.pthread_kill(main_thread, _SIGNAL)

    def interrupt(step: bytes) -> None:
        if process.actor is None:
            performer.interrupt(step, main_thread, _SIGNAL)
        elif process.actor.overlap:
            process.actor.overlap.cancel(step)

    signal.signal(_SIGNAL, raise_if_cancelled)
    performer.on_cancel(interrupt)


def _is_importing(frame: FrameType | None) -> bool:
    """An import that is cut short can leave a package broken for the worker's later tasks, or swallow the exception."""
    while frame and not frame.f_code.co_filename.startswith("<frozen importlib."):
        frame = frame.f_back
    return frame is not None
