"""The session of a driver in the debugging mode."""

from __future__ import annotations

import concurrent.futures
import contextlib
import itertools
import math
import queue
import threading
import time
import types
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future
from typing import Any

from upwell._core import errors
from upwell._core.code import Parcel
from upwell._core.generators import ObjectRefGenerator
from upwell._core.process import Attachment, Process, process, thread
from upwell._core.serialization import dumps
from upwell._driver.local.actors import LocalActor
from upwell._driver.local.running import TaskContext, perform
from upwell._driver.local.steps import Step, Template, Values, current, give_way, once_done
from upwell._native import ObjectRef, Session
from upwell._worker.steps.task_context import complete
from upwell.exceptions import ActorAlreadyExistsError, WorkerCrashedError

_LOOK_FOR_ERRORS_AFTER_S = 0.1


class LocalSession:
    """A real node stands behind it, for what is asked about nodes, resources and placement groups."""

    def __init__(self, real: Session) -> None:
        self.values = Values()
        self.steps: dict[ObjectRef[Any], Step] = {}
        self.put = self.put_code = self.values.put
        self._real = real
        self._loaded: dict[ObjectRef[Any], tuple[Any, Attachment]] = {}
        self._actors: dict[ObjectRef[Any], LocalActor] = {}
        self._names: dict[str, tuple[ObjectRef[Any], bytes]] = {}
        process.__class__ = _SharedProcess

    def __getattr__(self, name: str) -> Any:
        return getattr(self._real, name)

    def close(self) -> None:
        process.__class__ = Process
        for actor in list(self._actors.values()):
            actor.die("its driver has shut down")
        self._real.close()

    def submit(self, template: Any, args: Any, needs: list[ObjectRef[Any]], _reaches_actors: bool = False) -> Any:
        if not isinstance(template, Template):
            return self._real.submit(template, args, needs)
        if template.name and template.name[0] in self._living_names():
            raise ActorAlreadyExistsError(f"The name of this {template.label} is already taken.")
        self.futures_of(needs)
        step = Step(template, args, needs, self.values)
        self.steps.update(dict.fromkeys(step.results, step))
        stream = step.link and ObjectRefGenerator[Any](step.results[0], step.link, is_paced=False)
        if self._start(step):
            step.await_turn()
        if template.kind == "constructor":
            return step.results[0], None
        return stream or (step.results if template.returns > 1 else step.results[0] if template.returns else None)

    def futures_of(self, refs: list[ObjectRef[Any]]) -> list[Future[Any]]:
        for ref in refs:
            if type(ref) is not ObjectRef:
                raise TypeError(f"expected only ObjectRefs, but got {type(ref)}")
            if ref not in self.values.futures:
                future = self.values.futures[ref] = Future()
                future.set_result(self._real.get([ref], None)[0])
        return [self.values.futures[ref] for ref in refs]

    def get(self, refs: list[ObjectRef[Any]], timeout_s: float | None) -> list[Any] | None:
        futures = self.futures_of(refs)
        deadline = time.monotonic() + (math.inf if timeout_s is None else timeout_s)
        while True:
            _await(set(futures), len(set(futures)), min(deadline - time.monotonic(), _LOOK_FOR_ERRORS_AFTER_S))
            arrived = [future.result() for future in futures if future.done()]
            if len(arrived) == len(futures):
                return arrived
            if failed := next(filter(errors.is_error, arrived), None):
                return [failed]
            if time.monotonic() >= deadline:
                return None

    def get_one(self, ref: ObjectRef[Any]) -> Any:
        return (self.get([ref], None) or [])[0]

    def wait(self, refs: list[ObjectRef[Any]], count: int, timeout_s: float | None) -> tuple[list[Any], list[Any]]:
        futures = dict(zip(refs, self.futures_of(refs), strict=True))
        if len(futures) < len(refs):
            raise ValueError("wait() requires a list of unique refs.")
        _await(set(futures.values()), count, timeout_s)
        ready = dict.fromkeys(itertools.islice((ref for ref in refs if futures[ref].done()), count))
        return list(ready), [ref for ref in refs if ref not in ready]

    def kill(self, actor: ObjectRef[Any], restart: bool) -> ObjectRef[Any]:
        if actor not in self._actors:
            return self._real.kill(actor, restart)
        if not restart:
            self._actors[actor].die("it was killed")
        return self.put(dumps(None))

    def ping(self, actor: ObjectRef[Any]) -> Any:
        return None if actor in self._actors else self._real.ping(actor)

    def lookup(self, key: str) -> Any:
        return self._living_names().get(key) or self._real.lookup(key)

    def list_names(self, prefix: str) -> Any:
        return [key for key in self._living_names() if key.startswith(prefix)] or self._real.list_names(prefix)

    def _living_names(self) -> dict[str, tuple[ObjectRef[Any], bytes]]:
        return {key: found for key, found in list(self._names.items()) if not self._actors[found[0]].death}

    def _start(self, step: Step) -> bool:
        """Returns whether it has begun, or else has to wait."""
        if step.kind == "call":
            caller = current.get()
            step.actor = self._actors[step.template.match_key]
            return step.actor.admit(step, caller and (caller.actor or caller))
        target, attachment = self._load(step.template.match_key)
        if step.kind == "task":
            return _on_a_thread(step, lambda: _run_task(step, attachment, target))
        step.actor = self._actors[step.results[0]] = LocalActor(step, target, attachment)
        if step.template.name:
            self._names[step.template.name[0]] = step.results[0], step.template.name[1]
        return _on_a_thread(step, step.actor.live)

    def _load(self, code: ObjectRef[Any]) -> tuple[Any, Attachment]:
        if code not in self._loaded:
            session: Any = self
            parcel = Parcel.of(self.values.futures[code].result())
            self._loaded[code] = parcel.unpack()[0], Attachment(session, parcel.program)
        return self._loaded[code]


def _on_a_thread(step: Step, body: Callable[[], None]) -> bool:
    is_ready = all(need.done() for need in step.needs)
    once_done(step.needs, threading.Thread(target=body, name=step.template.label, daemon=True).start)
    return is_ready


def _run_task(step: Step, attachment: Attachment, function: Any) -> None:
    thread.function = function
    try:
        complete(perform(step, attachment, lambda: function))
    except SystemExit:
        step.fail(errors.payload_of(step.template.label, WorkerCrashedError("The task ended its worker.")))
    step.turn_over.set()


def _await(futures: set[Future[Any]], count: int, timeout_s: float | None) -> None:
    deadline = None if timeout_s is None else time.monotonic() + timeout_s
    spare = len(futures) - count
    while len(futures := {future for future in futures if not future.done()}) > spare:
        give_way()
        left_s = None if deadline is None else max(0, deadline - time.monotonic())
        if not concurrent.futures.wait(futures, left_s, FIRST_COMPLETED).done:
            return


class Caller:
    def __init__(self, session: LocalSession) -> None:
        self._session = session
        self._tickets: Iterator[int] = itertools.count()
        self._arrivals: queue.SimpleQueue[tuple[int, Any]] = queue.SimpleQueue()

    def cancel(self, ref: ObjectRef[Any], _force: bool, _recursive: bool) -> None:
        """A thread cannot be stopped, so code that has begun goes on, and its results are dropped."""
        with contextlib.suppress(KeyError):
            step = self._session.steps[ref]
            step.is_cancelled = not step.ended.done()
            step.fail(errors.cancellation_of(step.template.label, None))

    def is_call(self, ref: ObjectRef[Any]) -> bool:
        return ref in self._session.steps and self._session.steps[ref].kind == "call"

    def begin_get(self, ref: ObjectRef[Any]) -> int:
        ticket, (future,) = next(self._tickets), self._session.futures_of([ref])
        future.add_done_callback(lambda _: self._arrivals.put((ticket, future.result())))
        return ticket

    def next_arrivals(self) -> list[tuple[int, Any]]:
        return [self._arrivals.get()]


class _SharedProcess(Process):
    """What is true of a whole worker is here true of one step."""

    engine: Any = types.SimpleNamespace(Template=Template, Caller=Caller, TaskContext=TaskContext)

    @property
    def actor(self) -> Any:  # type: ignore[override]
        return (step := current.get()) and step.actor

    @property
    def is_worker(self) -> bool:  # type: ignore[override]
        return current.get() is not None

    def forget(self) -> None:
        process.__class__ = Process
        process.forget()
