"""Raises `KeyboardInterrupt` in a task that has been cancelled, and passes on the order to unwind a call."""

from __future__ import annotations

import _thread
import signal
import sys
import threading
import time
from typing import TYPE_CHECKING, Any

from upwell._core.process import process, thread
from upwell._core.recording import PAUSING
from upwell._native import Nondeterminism
from upwell._worker.replay import moments, unwinding
from upwell._worker.run.library import ENTERING

if TYPE_CHECKING:
    from types import FrameType

    from upwell._native import TaskContext

# Only a signal ends a sleep. It is not SIGINT, which should still end the process.
_SIGNAL = signal.SIGRTMIN + 3
_RETRY_S = 0.01
# A signal that comes just before a sleep begins is not handled until that ends. This one only ends it,
# and gives native code's handlers a place to run.
_CANCEL_SIGNAL = signal.SIGRTMIN + 4
_CANCEL_SIGNAL_DELAYS_S = 0.05, 0.5, 5.0
_WHOLE = ENTERING, *PAUSING


def listen(task_context: TaskContext) -> None:
    """For the main thread."""
    main_thread = threading.get_ident()
    unhandled: list[_thread.LockType] = []
    process.snapshot_hooks.append(unwinding.snapshot_hook(task_context))

    def raise_if_cancelled(_signal: int, frame: FrameType | None) -> None:
        while unhandled:
            unhandled.pop().release()
        run = thread.run
        # By now the thread may have gone on to another step.
        if not (run and task_context.is_to_unwind(run.id) if process.actor else task_context.is_cancelled()):
            return
        if _must_finish(frame) or (frame and frame.f_code is handle_unraisable.__code__):
            _thread.start_new_thread(signal_again, ())  # `threading` takes locks, which this thread may be holding.
        elif run and process.actor:
            halt = unwinding.halt_of(task_context, run.id)
            if moments.steps_own_frames(frame) and halt.is_due(None):
                raise halt.error(frame)
            halt.trace(frame)
        elif not run or not moments.steps_own_frames(frame):
            if run:
                task_context.report_interruption(run.id)
            raise KeyboardInterrupt
        else:
            halt = unwinding.halt_of(task_context, run.id)
            is_echo, halt.is_echo_due = halt.is_echo_due and halt.has_raised, False
            if not is_echo:
                raise halt.error(frame)

    def signal_again() -> None:
        time.sleep(_RETRY_S)
        signal_until_handled()

    def signal_until_handled() -> None:
        """It ends as soon as it can, since no savepoint holds its thread."""
        (handled := _thread.allocate_lock()).acquire()
        unhandled.append(handled)
        signal.pthread_kill(main_thread, _SIGNAL)
        for delay_s in _CANCEL_SIGNAL_DELAYS_S:
            if handled.acquire(timeout=delay_s):
                return
            signal.pthread_kill(main_thread, _CANCEL_SIGNAL)

    def interrupt(step: bytes) -> None:
        if (actor := process.actor) is None:
            signal_until_handled()
        elif not task_context.is_to_unwind(step):
            if actor.overlap:
                actor.overlap.cancel(step)
        elif actor.overlap:
            actor.overlap.unwind(step)
        elif actor.background:
            actor.background.turns.unwind(step)
        else:
            unwinding.halt_of(task_context, step).limit_wait()
            signal_until_handled()

    def handle_unraisable(unraisable: Any) -> None:
        """Python drops what a finalizer raises."""
        if unraisable.exc_type is KeyboardInterrupt and process.actor is None and task_context.is_cancelled():
            _thread.start_new_thread(signal_again, ())
        else:
            report_unraisable(unraisable)

    report_unraisable, sys.unraisablehook = sys.unraisablehook, handle_unraisable
    signal.signal(_SIGNAL, raise_if_cancelled)
    signal.signal(_CANCEL_SIGNAL, lambda *_: Nondeterminism.admit_signals())
    Nondeterminism.postpone_handlers(_CANCEL_SIGNAL)
    task_context.on_cancel(interrupt)


def _must_finish(frame: FrameType | None) -> bool:
    """An import that is cut short can leave a package broken for the worker's later tasks, or swallow the exception.

    So can the entering of a program's surroundings, and `unrecorded` would leave their inputs out of the log.
    """
    while frame and not (frame.f_code in _WHOLE or frame.f_code.co_filename.startswith("<frozen importlib.")):
        frame = frame.f_back
    return frame is not None
