"""Raises `KeyboardInterrupt` in a task that has been cancelled."""

from __future__ import annotations

import signal
import threading
from typing import TYPE_CHECKING

from upwell._process import process

if TYPE_CHECKING:
    from upwell._native import Performer

# Only a signal ends a sleep. It is not SIGINT, which should still end the process.
_SIGNAL = signal.SIGRTMIN + 3


def listen(performer: Performer) -> None:
    """For the main thread."""
    main_thread = threading.get_ident()

    def raise_if_cancelled(*_signal: object) -> None:
        if process.actor is None and performer.is_cancelled():  # By now the thread may have gone on to another task.
            raise KeyboardInterrupt

    def interrupt(step: bytes) -> None:
        if process.actor is None:
            performer.interrupt(step, main_thread, _SIGNAL)
        elif process.actor.overlap:
            process.actor.overlap.cancel(step)

    signal.signal(_SIGNAL, raise_if_cancelled)
    performer.on_cancel(interrupt)
