"""Makes each call of a finalizer once, in an actor that takes turns, whenever the collector comes to its object.

That moment is not recorded. So such a call is no synchronisation point and enters no history. Its digest is noted
among the turns, and a replay leaves out one call for each note.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._core.process import thread
from upwell._core.serialization import dumps
from upwell._native import Recorder, Session, digest
from upwell._worker.concurrency.schedule import FINALIZED
from upwell._worker.replay.contents import NO_STEP
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread


def note_phase(phase: str, _info: object) -> None:
    """For `gc.callbacks`."""
    here.is_collecting = phase == "start"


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


def _digest_of_submission(recipe: Any, args: Any, needs: list[Any], _subject: object = None) -> bytes:
    return b"".join([recipe.digest, digest(args), *(need._id for need in needs)])
