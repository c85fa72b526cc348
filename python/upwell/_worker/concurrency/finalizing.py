"""Makes each call of a finalizer once, in an actor that takes turns, whenever the collector comes to its object.

That moment is not recorded. So such a call is no synchronisation point and enters no history. Its digest is noted
among the turns, and a replay leaves out one call for each note. Whatever else the user's code may learn from a
collection is an escape.
"""

from __future__ import annotations

import sys
import weakref
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core import ref_futures
from upwell._core.process import process, thread
from upwell._core.serialization import dumps
from upwell._native import Recorder, Session, digest
from upwell._worker.concurrency.schedule import FINALIZED
from upwell._worker.patching.user_code import Origin, origins
from upwell._worker.replay import escapes
from upwell._worker.replay.contents import NO_STEP
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread


_WEAK_FILES = weakref.WeakSet.add.__code__.co_filename, weakref.finalize.detach.__code__.co_filename


def note_phase(phase: str, info: dict[str, int]) -> None:
    """For `gc.callbacks`."""
    here.is_collecting = phase == "start"
    if sys.getprofile() in (None, _look_at_finalizer):
        sys.setprofile(_look_at_finalizer if here.is_collecting else None)
    elif info["collected"]:
        escapes.note("it is being profiled, which hides its finalizers")


def _look_at_finalizer(frame: FrameType, event: str, _argument: object) -> None:
    code = frame.f_code
    if event != "call":
        return
    if origins[code.co_filename] is Origin.USER or code.co_name == "_asyncgen_finalizer_hook":
        escapes.note("the collector runs its finalizers")
    elif code.co_name == "weakref_cb" and process.actor is None:
        escapes.note("the collector ends its executor")
    elif code.co_filename in _WEAK_FILES and "selfref" in code.co_varnames and _may_be_users(frame):
        escapes.note("the collector changes its weak containers")


def _may_be_users(removal: FrameType) -> bool:
    tasks, container = sys.modules.get("asyncio.tasks"), removal.f_locals["selfref"]()
    others = ref_futures.pending, getattr(tasks, "_all_tasks", None), getattr(tasks, "_scheduled_tasks", None)
    return all(container is not it for it in others)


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
