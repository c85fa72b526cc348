"""A threaded actor has a pool of threads for each concurrency group, and each of its calls is a strand."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

from upwell._interface import ActorExit
from upwell._worker.overlap.calls import Call, Overlap, Stage
from upwell._worker.overlap.spawning import here
from upwell._worker.performance import Performance, complete

if TYPE_CHECKING:
    from upwell._extras import Concurrency
    from upwell._native import Run, Session
    from upwell._worker.overlap.turns import Turns


class Threads(Overlap):
    def __init__(self, session: Session, stage: Stage, concurrency: Concurrency, turns: Turns) -> None:
        super().__init__(session, stage, concurrency, turns)
        self._pools = {name: ThreadPoolExecutor(size, f"upwell-{name}") for name, size in concurrency.limits.items()}
        self._queued: dict[bytes, Call] = {}

    def run_alone(self, run: Run | None, function: Callable[[], Any]) -> Any:
        return function()

    def cancel(self, step: bytes) -> None:
        """A thread cannot be interrupted, so this affects only a call that has never begun."""
        if not self._has_begun_before(step) and (call := self._queued.pop(step, None)):
            self._performer.act_for(step)
            self._performer.withdraw()
            self._forget(call)

    def _has_begun_before(self, step: bytes) -> bool:
        return step in self.turns.script.parts or step in self.turns.strands

    def _begin(self, call: Call, performance: Performance, find_method: Callable[[], Callable[..., Any]]) -> None:
        self._queued[call.id] = call
        self._pools[performance.manner.group].submit(self._serve, call, performance, find_method)

    def _serve(self, call: Call, performance: Performance, find_method: Callable[[], Callable[..., Any]]) -> None:
        if self._queued.pop(call.id, None) is None:
            return
        try:
            call.enter(self._performer)
            if self.turns.is_recorded:
                self.turns.begin_step(call.run, is_pooled=True)
            if self._leaving:
                return self.leave(call.id)
            self._performer.announce()
            self._end(call, complete(performance.perform(find_method)))
        except ActorExit:
            self.leave(call.id)
        except BaseException as error:
            self._stage.die_of(error)
        finally:
            call.leave(self._performer, None)
            if here.strand:
                here.strand.end()
