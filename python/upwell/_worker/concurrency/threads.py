"""A threaded actor has a pool of threads for each concurrency group, and each of its calls is a logical thread.

A replay runs each call on the thread that it had, since a thread may keep state of its own.
"""

from __future__ import annotations

import _thread
import collections
import functools
import queue
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._remote.interface import ActorExit
from upwell._worker.concurrency.calls import Call, Overlap, Stage
from upwell._worker.concurrency.schedule import Lane
from upwell._worker.replay import unwinding
from upwell._worker.replay.spawning import here
from upwell._worker.steps.task_context import TaskRun, complete

if TYPE_CHECKING:
    from upwell._native import Run, Session
    from upwell._remote.extras import Concurrency
    from upwell._worker.concurrency.turns import Turns

_Serve = Callable[[Lane], None]


class _Pool:
    """It has no executor, since all of those share one lock with the user's."""

    def __init__(self, group: str, size: int, turns: Turns) -> None:
        self._group, self._size, self._script = group, size, turns.script
        self._lock = _thread.allocate_lock()
        self._inboxes: dict[int, queue.SimpleQueue[_Serve]] = {}
        self._loads: collections.Counter[int] = collections.Counter()
        self._waiting: collections.deque[_Serve] = collections.deque()

    def submit(self, step: bytes, serve: _Serve) -> None:
        with self._lock:
            if lane := self._script.take_lane(step):
                self._start(lane[1], serve)
            else:
                self._waiting.append(serve)
            self._fill()

    def _fill(self) -> None:
        """A new call waits for the replay to end, so it must keep out of the way of those that are yet to come."""
        for number in range(self._size):
            if not self._waiting or len(self._loads) == self._size:
                return
            if number not in self._loads and not self._script.owed[self._group, number]:
                self._start(number, self._waiting.popleft())

    def _start(self, number: int, serve: _Serve) -> None:
        if number not in self._inboxes:
            self._inboxes[number] = queue.SimpleQueue()
            threading.Thread(target=self._work, args=[number], name=f"upwell-{self._group}-{number}_0").start()
        self._loads[number] += 1
        self._inboxes[number].put(serve)

    def _work(self, number: int) -> None:
        lane, inbox = (self._group, number), self._inboxes[number]
        while True:
            inbox.get()(lane)  # No variable holds a call's arguments once it is over.
            with self._lock:
                if not self._waiting or self._loads[number] > 1 or self._script.owed[lane]:
                    self._loads[number] -= 1
                    if not self._loads[number]:
                        del self._loads[number]
                    self._fill()
                else:
                    inbox.put(self._waiting.popleft())


class Threads(Overlap):
    def __init__(self, session: Session, stage: Stage, concurrency: Concurrency, turns: Turns) -> None:
        super().__init__(session, stage, concurrency, turns)
        self._pools = {name: _Pool(name, size, turns) for name, size in concurrency.limits.items()}
        self._queued: dict[bytes, Call] = {}

    def run_alone(self, run: Run | None, function: Callable[[], Any]) -> Any:
        return function()

    def cancel(self, step: bytes) -> None:
        """A thread cannot be interrupted, so this affects only a call that has never begun."""
        if not self._has_begun_before(step) and (call := self._queued.pop(step, None)):
            self._task_context.act_for(step)
            self._task_context.withdraw()
            self._forget(call)

    def _has_begun_before(self, step: bytes) -> bool:
        return step in self.turns.script.parts or step in self.turns.logical_threads

    def _begin(self, call: Call, task_run: TaskRun, find_method: Callable[[], Callable[..., Any]]) -> None:
        self._queued[call.id] = call
        self._pools[task_run.call_options.group].submit(
            call.id, functools.partial(self._serve, call, task_run, find_method)
        )

    def _serve(self, call: Call, task_run: TaskRun, find_method: Callable[[], Callable[..., Any]], lane: Lane) -> None:
        if self._queued.pop(call.id, None) is None:
            return
        try:
            call.enter(self._task_context)
            if self.turns.is_recorded:
                self.turns.begin_step(call.run, lane)
            if self._leaving:
                return self.leave(call.id)
            self._task_context.announce()
            self._end(call, complete(task_run.perform(functools.partial(_unless_halted, call, find_method))))
        except ActorExit:
            self.leave(call.id)
        except BaseException as error:
            self._stage.die_of(error)
        finally:
            call.leave(self._task_context, None)
            if here.logical_thread:
                here.logical_thread.end()


def _unless_halted(call: Call, find_method: Callable[[], Callable[..., Any]]) -> Callable[..., Any]:
    if (halt := unwinding.halts.get(call.id)) and here.logical_thread:
        here.logical_thread.begin_halt(halt)
    return find_method()
