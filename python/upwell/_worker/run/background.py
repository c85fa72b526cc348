"""What the thread that takes an actor's orders has to do with its turns: plain calls, checkpoints and restoring."""

from __future__ import annotations

import functools
import time
from typing import TYPE_CHECKING, Any

from upwell._core import ref_futures
from upwell._native import AppendRun
from upwell._worker.checkpoint.pickle.pickling import first_reducers
from upwell._worker.checkpoint.pickle.resting import Rest, reduce_threads
from upwell._worker.concurrency.frames import NotAtRestError
from upwell._worker.concurrency.turns import Turns
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._native import PastTurns, Run, Session

# A checkpoint gives busy threads a few chances to come to rest.
_TRIES = 8
_RETRY_S = 0.002
# The user is told of an actor that is never at rest once its replay would take this much work, or read this much.
_SLOW_REPLAY_CPU_S = 30.0
_SLOW_REPLAY_BYTES = 32 << 20


class Background:
    def __init__(self, session: Session, driver: str, actor: str, past: list[PastTurns], *, is_recorded: bool) -> None:
        AppendRun.revoke_permits()
        self.turns = Turns(session, driver, actor, past, is_recorded=is_recorded)
        self._saved_at_cpu_s = time.process_time()
        self._has_frames = False
        first_reducers.append(functools.partial(reduce_threads, self.turns))

    def begin_call(self, run: Run) -> None:
        self.turns.begin_step(run)

    def end_call(self) -> None:
        """Its turn goes on until its reply, and any checkpoint with that, have been sent."""
        if here.logical_thread:
            here.logical_thread.pin_reply()

    def end_order(self) -> None:
        self.turns.thaw()
        if here.logical_thread:
            here.logical_thread.end()

    def at_rest(self, instance: Any) -> Rest:
        """No turn begins from now until the order is over, since the node would take it to be in the checkpoint."""
        for _ in range(_TRIES - 1 if here.logical_thread is None else 0):
            try:
                return self._rest_of(instance)
            except NotAtRestError as error:
                if not error.may_pass:
                    raise
                self.turns.thaw()
                time.sleep(_RETRY_S)
        return self._rest_of(instance)

    def park(self) -> bool:
        """The same for an image, which can hold a logical thread at any line. Returns whether they all stand still."""
        for _ in range(_TRIES):
            if self.turns.freeze():
                time.sleep(_RETRY_S)  # The last to have had a turn is on its way to its wait.
                if self.turns.are_others_waiting() and not ref_futures.are_any_awaited():
                    return True
            self.turns.thaw()
            time.sleep(_RETRY_S)
        return False

    def park_others(self) -> bool:
        """For a savepoint. The calling thread is pinned, so if it has the turn no other that waits can go on."""
        own, script = here.logical_thread, self.turns.script
        has_turn = own and self.turns.holder is own and not (own.must_yield or own.part.turns or script.turns)
        for _ in range(_TRIES if has_turn else 0):
            if self.turns.are_others_waiting() and not ref_futures.are_any_awaited():
                return True
            time.sleep(_RETRY_S)
        return False

    def _rest_of(self, instance: Any) -> Rest:
        rest = Rest.of(self.turns, instance, _rest_of_loop)
        self._has_frames = any(logical_thread.frames for logical_thread in rest.logical_threads)
        return rest

    def excuses(self, error: Exception) -> bool:
        """Whether a checkpoint may have failed only for what was going on. The actor is then replayed, as exactly."""
        self.turns.thaw()
        if not isinstance(error, NotAtRestError) and not self._has_frames:
            return False
        is_slow = time.process_time() - self._saved_at_cpu_s > _SLOW_REPLAY_CPU_S
        if is_slow or self.turns.script.recorded_bytes > _SLOW_REPLAY_BYTES:
            self.turns.warn(
                "rest",
                f"has long had no checkpoint ({error}), so recovering it would be slow. It can have one while no call "
                "is running and its threads wait for the time, a lock or a queue. For a pickle they must do so outside "
                "any `for` or `with`.",
            )
        return True

    def start_afresh(self) -> None:
        """A checkpoint has been taken."""
        self._saved_at_cpu_s = time.process_time()
        self.turns.script.start_afresh()
        for logical_thread in self.turns.logical_threads.values():
            if logical_thread.input_log:
                logical_thread.part.input_logs = {logical_thread.point: bytearray()}

    def restore(self, rest: Rest) -> None:
        self.turns.is_restoring = True
        rest.restore(self.turns)


def _rest_of_loop(loop: Any) -> object:
    from upwell._worker.checkpoint.pickle.resting_tasks import RestingLoop  # No other actor needs asyncio.

    return RestingLoop.of(loop)
