"""A task or a call, and how it takes its turn: whoever submits it waits until it ends, or has to wait itself."""

from __future__ import annotations

import contextlib
import contextvars
import dataclasses
import os
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from typing import TYPE_CHECKING, Any

from upwell._core.serialization import VALUE_TAG, dumps, received
from upwell._native import ObjectRef, adopt, current_frames

if TYPE_CHECKING:
    from upwell._driver.local.actors import LocalActor

# After this a step is taken to be one that goes on for good, and its submitter runs beside it.
_TURN_S = 0.5
_ID_BYTES = 24

current: contextvars.ContextVar[Step | None] = contextvars.ContextVar("upwell_step", default=None)


class Values:
    """Every payload so far. The refs are made up, and mean nothing to a node."""

    def __init__(self) -> None:
        self.futures: dict[ObjectRef[Any], Future[Any]] = {}

    def promise(self) -> ObjectRef[Any]:
        ref = adopt(os.urandom(_ID_BYTES))
        self.futures[ref] = Future()
        return ref

    def settle(self, ref: ObjectRef[Any], payload: Any) -> ObjectRef[Any]:
        """The first answer stands."""
        with contextlib.suppress(InvalidStateError):
            self.futures[ref].set_result(received(payload))
        return ref

    def put(self, payload: Any) -> ObjectRef[Any]:
        return self.settle(self.promise(), payload)


@dataclasses.dataclass(frozen=True)
class Template:
    kind: str
    label: str
    match_key: ObjectRef[Any]
    """Its code or, for a call, its actor."""
    returns: int = 1
    resources: dict[str, float] = dataclasses.field(default_factory=dict)
    name: tuple[str, bytes] | None = None
    call_options: bytes = b""
    is_stream: bool = False

    @staticmethod
    def task(label: str, code: ObjectRef[Any], _fingerprint: bytes, resources: Any, *rest: Any) -> Template:
        *_, returns = rest
        return Template("task", label, code, returns, resources)

    @staticmethod
    def actor(label: str, code: ObjectRef[Any], _fingerprint: bytes, resources: Any, *rest: Any) -> Template:
        *_, name, _detached = rest
        return Template("constructor", label, code, 1, resources, name)

    @staticmethod
    def call(label: str, actor: ObjectRef[Any], _deterministic: bool, returns: int) -> Template:
        return Template("call", label, actor, returns)

    def with_extra_options(
        self, *, call_options: bytes = b"", is_paced: bool | None = None, **_limits: Any
    ) -> Template:
        return dataclasses.replace(self, call_options=call_options, is_stream=is_paced is not None)


class Step:
    """It has what the runtime context and a `TaskRun` read of a `Run`."""

    finished = replaying = False
    deterministic = True
    """As for a deterministic step, nothing is recorded."""

    def __init__(self, template: Template, args: Any, needs: list[ObjectRef[Any]], values: Values) -> None:
        self.template, self.kind, self.call_options, self.resources = (
            template,
            template.kind,
            template.call_options,
            template.resources,
        )
        self.args = received(args)
        self.needs = [values.futures[ref] for ref in needs]
        self.results = [values.promise() for _ in range(template.returns or 1)]
        self.id = self.results[0]._id
        self.ended = values.futures[self.results[-1]]
        self.link = values.promise() if template.is_stream else None
        self.actor: LocalActor | None = None
        self.is_cancelled = False
        self.turn_over = threading.Event()
        self._values = values
        self._yielded = 0

    def add_item(self, index: int, item: Any) -> None:
        if self.link and index == self._yielded:  # A retry begins again from the first.
            link, self.link, self._yielded = self.link, self._values.promise(), index + 1
            self._values.settle(link, (VALUE_TAG, [], [], [self._values.put(item), self.link]))

    def finish(self, results: list[Any]) -> None:
        if self.link:
            self._values.settle(self.link, dumps(None))
        for ref, result in zip(self.results, results or [dumps(None)], strict=True):
            self._values.settle(ref, result)

    def fail(self, error: Any) -> None:
        self.finish([error] * len(self.results))
        self.turn_over.set()

    def await_turn(self) -> None:
        while not self.turn_over.wait(_TURN_S) and _is_anyone_debugging():
            pass


def give_way() -> None:
    """The calling step is about to wait."""
    if step := current.get():
        step.turn_over.set()


def once_done(futures: list[Future[Any]], action: Callable[[], None]) -> None:
    if waiting := [future for future in futures if not future.done()]:
        waiting[0].add_done_callback(lambda _: once_done(waiting, action))
    else:
        action()


def _is_anyone_debugging() -> bool:
    frames = (frame for top in current_frames().values() for frame, _ in traceback.walk_stack(top))
    return any(frame.f_globals.get("__name__") in ("bdb", "pdb", "pydevd") for frame in frames)
