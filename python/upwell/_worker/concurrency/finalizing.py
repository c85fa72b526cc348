"""Makes each call of a finalizer once, in an actor that takes turns, whenever the collector comes to its object.

That moment is not recorded. So such a call is no synchronisation point and enters no history. Its digest is noted
among the turns, and a replay leaves out one call for each note. Whatever else the user's code may learn from a
collection is an escape.
"""

from __future__ import annotations

import gc
import sys
import threading
import weakref
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core import ref_futures
from upwell._core.process import thread
from upwell._core.serialization import dumps
from upwell._native import Recorder, Session, digest
from upwell._worker.concurrency.schedule import FINALIZED
from upwell._worker.patching import sites
from upwell._worker.patching.user_code import Origin, origins
from upwell._worker.replay import escapes
from upwell._worker.replay.contents import NO_STEP
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread


_WEAK_FILES = weakref.WeakSet.add.__code__.co_filename, weakref.finalize.detach.__code__.co_filename
_UNSEEN_CONTAINERS = (
    (ref_futures.__name__, "pending"),
    ("asyncio.tasks", "_all_tasks"),
    ("asyncio.tasks", "_scheduled_tasks"),
    ("concurrent.futures.thread", "_threads_queues"),
    ("threading", "_dangling"),
)


class _Collecting(threading.local):
    finalizer: FrameType | None = None
    """The outermost that is running."""


_collecting = _Collecting()


def note_phase(phase: str, info: dict[str, int]) -> None:
    """For `gc.callbacks`."""
    here.is_collecting, _collecting.finalizer = phase == "start", None
    if sys.getprofile() in (None, _look_at_finalizer):
        sys.setprofile(_look_at_finalizer if here.is_collecting else None)
    elif info["collected"]:
        escapes.note("it is being profiled, which hides its finalizers")


def _look_at_finalizer(frame: FrameType, event: str, _argument: object) -> None:
    """Whatever a harmless one calls is harmless too, unless that is the user's."""
    if event == "return" and frame is _collecting.finalizer:
        _collecting.finalizer = None
    elif event == "call" and origins[frame.f_code.co_filename] is Origin.USER:
        escapes.note("the collector runs its finalizers")
    elif event == "call" and _collecting.finalizer is None:
        _collecting.finalizer = frame
        if not _is_harmless(frame):
            escapes.note(f"the collector runs {frame.f_code.co_name} of {frame.f_globals.get('__name__')}")


def _is_harmless(finalizer: FrameType) -> bool:
    """The engine's own are, and so is an object's leaving a weak container that the program does not look into.

    A library's callback for each collection, as JAX has, is no finalizer.
    """
    code = finalizer.f_code
    if code.co_filename in _WEAK_FILES and "selfref" in code.co_varnames:
        container = finalizer.f_locals["selfref"]()
        others = (getattr(sys.modules.get(module), name, None) for module, name in _UNSEEN_CONTAINERS)
        return container is None or any(container is it for it in others)
    is_callback = any(code is getattr(it, "__code__", None) for it in gc.callbacks)
    return is_callback or sites.is_by(finalizer, sites.Author.ENGINE)


def request(logical_thread: LogicalThread, name: str, make: Callable[..., Any], *args: Any) -> Any:
    """A finalizer that waits for a call which is left out is given None."""
    turns = logical_thread.turns
    step = turns.background if logical_thread.is_background or not thread.run else thread.run.id
    here.logical_thread, logical_thread.is_pinned, input_stream = None, name in ("submit", "kill"), Recorder.enter(None)
    turns.task_context.act_for(NO_STEP)
    try:
        if logical_thread.is_pinned:
            call = _digest_of_submission(*args[1:]) if name == "submit" else args[1]._id
            if turns.script.finalized[call]:
                turns.script.finalized[call] -= 1
                return Session.put_code(args[0], dumps(None))
            turns.script.record(FINALIZED, b"", (0, 0), call)
        return make(*args)
    finally:
        turns.task_context.act_for(step)
        Recorder.enter(input_stream)
        here.logical_thread, logical_thread.is_pinned = logical_thread, False


def _digest_of_submission(template: Any, args: Any, needs: list[Any], _subject: object = None) -> bytes:
    return b"".join([template.digest, digest(args), *(need._id for need in needs)])
