"""A worker's part in a drill: it dies where a recovery has most to do, and checks what its successor is given.

A task dies with its code run and its result unsent, so all of it is replayed. If it claims to be deterministic, the two
results are compared. An actor dies between two calls, and the plain data in it is compared before the next. That finds
a difference that no reply or outgoing call has shown yet.
"""

from __future__ import annotations

import contextlib
import os
import signal
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._core.serialization import loads, received
from upwell._core.structural_diff import Leaf, difference, leaves
from upwell._native import Run
from upwell._worker.checkpoint.image.machines import check_snapshot
from upwell._worker.drill.logbook import Entry, Logbook

if TYPE_CHECKING:
    from upwell._native import Session
    from upwell._worker.checkpoint.image.output_snapshots import OutputSnapshots
    from upwell._worker.run.actors import ActorInstance


class Round(NamedTuple):
    kills_node: bool
    calls: int = 0
    """How many new calls an actor first answers in one process."""
    is_checkpointed: bool = False
    """The last of them is made to take a checkpoint."""


_TASK_ROUNDS = Round(kills_node=False), Round(kills_node=True)
_ACTOR_ROUNDS = (
    Round(kills_node=False, calls=1),
    Round(kills_node=False, calls=2, is_checkpointed=True),
    Round(kills_node=True, calls=6),
    Round(kills_node=True, calls=30, is_checkpointed=True),
    Round(kills_node=False, calls=200),
)


class Probe:
    """Stands between a worker and two methods of its session."""

    output_snapshots: OutputSnapshots

    def __init__(self, session: Session, folder: str) -> None:
        self._session = session
        self._logbook = Logbook(Path(folder))
        self._seen: set[str] = set()
        self._next_round: dict[str, int] = {}
        self._calls = 0
        self._taken = threading.local()
        process.snapshot_hooks.append(self)

    def before_snapshot(self) -> list[int]:
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self._calls = 0

    def next_order(self) -> Any:
        order = self._session.next_order()
        self._taken.run = order if type(order) is Run else None
        if type(order) is Run and order.kind == "call" and not order.finished and process.actor:
            self._before_call(process.actor, order)
        return order

    def wants_checkpoint(self, actor: ActorInstance) -> bool:
        """Of the kind that the actor would have anyway, with the reply of the call that is ending."""
        return any(it.is_checkpointed and it.calls == self._calls for it in self._due(actor.cls.__name__))

    def finish(self, results: list[Any], checkpoint: Any, digest_of: Any) -> None:
        run, actor = getattr(self._taken, "run", None), process.actor
        self._taken.run = None
        if run and run.kind == "task" and run.label != check_snapshot.__name__:
            self._after_task(run, results)
        elif run and actor and not run.finished:
            self._note_actor(actor, run)
        self._session.finish(results, checkpoint, digest_of)

    @unrecorded()
    def _write(self, what: Any, subject: str, run: Run, detail: str = "") -> None:
        self._logbook.write(Entry(what, subject, run.driver, self._session.node_id, detail))

    def _note(self, what: Any, subject: str, run: Run) -> None:
        if subject not in self._seen:
            self._seen.add(subject)
            self._write(what, subject, run)

    def _note_actor(self, actor: ActorInstance, run: Run) -> None:
        self._note("spared" if actor.settings.keeps_no_history else "seen", actor.cls.__name__, run)

    def _due(self, subject: str) -> tuple[Round, ...]:
        """The next round of an actor's class, if there is one. Another process may have taken it."""
        return _ACTOR_ROUNDS[self._next_round.get(subject, 0) :][:1]

    @unrecorded()
    def _after_task(self, run: Run, results: list[Any]) -> None:
        self._note("seen", run.label, run)
        if (before := self._logbook.read(run.id)) is not None:
            self._logbook.discard(run.id)
            self._compare(run.label, run, before, _claimed(run, results))
        while (number := self._next_round.get(run.label, 0)) < len(_TASK_ROUNDS):
            if (kills_node := _TASK_ROUNDS[number].kills_node or not run.may_crash) and self._shelters_anyone():
                return
            self._next_round[run.label] = number + 1
            if self._claim(run.label, number):
                self._die(run.label, run, run.id, _claimed(run, results), kills_node)

    @unrecorded()
    def _before_call(self, actor: ActorInstance, run: Run) -> None:
        subject = actor.cls.__name__
        if actor.settings.keeps_no_history:
            return
        self._look_back(actor, run)
        while (due := self._due(subject)) and self._calls >= due[0].calls:
            if (kills_node := due[0].kills_node or not run.may_crash) and self._shelters_anyone():
                break
            number = self._next_round.get(subject, 0)
            self._next_round[subject] = number + 1
            if self._claim(subject, number):
                self._die(subject, run, actor.id, _look_into(actor), kills_node)
            self._look_back(actor, run)  # It may have come back from an output snapshot just now.
        self._calls += 1

    def _look_back(self, actor: ActorInstance, run: Run) -> None:
        if self._calls == 0 and (before := self._logbook.read(actor.id)) is not None:
            self._logbook.discard(actor.id)
            self._compare(actor.cls.__name__, run, before, _look_into(actor))

    def _claim(self, subject: str, number: int) -> bool:
        """No output snapshot follows one that succeeds, since a process that went on from there would die again."""
        self.output_snapshots.pause()
        if not (is_claimed := self._logbook.claim(subject, number)):
            self.output_snapshots.carry_on()
        return is_claimed

    def _compare(self, subject: str, run: Run, before: dict[str, Leaf], after: dict[str, Leaf]) -> None:
        if not before or not after:
            return self._write("uncompared", subject, run)
        found = difference(before, after)
        self._write("differed" if found else "exact", subject, run, found or "")

    def _shelters_anyone(self) -> bool:
        """Whether this node has had an actor that asked not to be recovered."""
        return any(it.what == "spared" and it.node == self._session.node_id for it in self._logbook.entries())

    def _die(self, subject: str, run: Run, job: bytes, state: dict[str, Leaf], kills_node: bool) -> None:
        """A job whose limits allow no crash loses its node instead, which counts against none."""
        self.output_snapshots.gate.open()  # Output snapshots are paused, and the flush would wait for one.
        self._session.flush()
        self._logbook.leave(job, state)
        self._write("killed", subject, run, "node" if kills_node else "worker")
        if kills_node:
            self._logbook.ask_to_kill(self._session.node_id)
        os.kill(os.getpid(), signal.SIGSTOP if kills_node else signal.SIGKILL)


def _claimed(run: Run, results: list[Any]) -> dict[str, Leaf]:
    """Nothing for an ordinary task, since nobody has seen the result that is lost."""
    with contextlib.suppress(Exception):  # A failure is no payload.
        values = [loads(received(result)) for result in results if run.deterministic]
        return leaves("result", values[0] if len(values) == 1 else values, set()) if values else {}
    return {}


def _look_into(actor: ActorInstance) -> dict[str, Leaf]:
    """Nothing, if its state may be changing at this moment."""
    threads = [it for it in threading.enumerate() if it is not threading.current_thread()]
    if not actor.overlap and all(it.name.startswith("upwell") or it is threading.main_thread() for it in threads):
        with contextlib.suppress(Exception):  # It runs the methods of any object that it meets.
            return actor.leaves()
    return {}
