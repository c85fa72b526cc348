"""A threaded actor has a pool of threads for each concurrency group."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

from upwell._interface import ActorExit
from upwell._worker.overlap.calls import Call, Overlap, Stage
from upwell._worker.performance import Performance, complete

if TYPE_CHECKING:
    from upwell._extras import Concurrency
    from upwell._native import PastTurns, Run, Session


class Threads(Overlap):
    def __init__(self, session: Session, stage: Stage, concurrency: Concurrency, past: list[PastTurns]) -> None:
        super().__init__(session, stage, concurrency, past)
        self._pools = {name: ThreadPoolExecutor(size, f"upwell-{name}") for name, size in concurrency.limits.items()}
        self._queued: dict[bytes, Call] = {}
        self._running: set[bytes] = set()

    def run_alone(self, run: Run | None, function: Callable[[], Any]) -> Any:
        return function()

    def cancel(self, step: bytes) -> None:
        """A thread cannot be interrupted, so this affects only a call that has never begun."""
        if (step,) not in self.turns.scripted and (call := self._queued.pop(step, None)):
            self._performer.act_for(step)
            self._performer.withdraw()
            self._forget(call)

    def _begin(self, call: Call, performance: Performance, find_method: Callable[[], Callable[..., Any]]) -> None:
        self._queued[call.id] = call
        self._pools[performance.manner.group].submit(self._serve, call, performance, find_method)

    def _serve(self, call: Call, performance: Performance, find_method: Callable[[], Callable[..., Any]]) -> None:
        if self._queued.pop(call.id, None) is None:
            return
        try:
            call.enter(self._performer)
            self.turns.take((call.id,))
            self._running.add(call.id)
            if len(self._running) > 1:
                self.turns.doubt()
            outcome = complete(performance.perform(find_method))
            self.turns.take((call.id, "end"))
            self._running.remove(call.id)
            self._end(call, outcome)
        except ActorExit:
            self.leave(call.id)
        except BaseException as error:
            self._stage.die_of(error)
        finally:
            call.leave(self._performer)

    def _has_background_work(self) -> bool:
        return False
