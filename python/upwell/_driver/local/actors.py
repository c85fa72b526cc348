"""An actor, with threads or an event loop of its own."""

from __future__ import annotations

import asyncio
import collections
import functools
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from upwell._core import errors
from upwell._core.process import Attachment
from upwell._core.serialization import dumps
from upwell._core.submission import unpack
from upwell._driver.local.running import enter, perform
from upwell._driver.local.steps import Step, once_done
from upwell._remote.extras import DEFAULT_GROUP, CallOptions, Concurrency, is_async
from upwell._remote.interface import ActorExit, ActorSettings, description_of, method_of
from upwell._worker.steps.task_context import complete
from upwell.exceptions import ActorDiedError

_ONE_AT_A_TIME = Concurrency(is_async=False, limits={DEFAULT_GROUP: 1})


class LocalActor:
    """It has what the runtime context reads of a `ActorInstance`."""

    settings: ActorSettings
    recovered = False

    def __init__(self, constructor: Step, cls: Any, attachment: Attachment) -> None:
        self.id, self.cls, self.resources = constructor.id, cls, constructor.resources
        self.death: Any = None
        self._constructor = constructor
        self._attachment = attachment
        self._instance: Any = None
        self._concurrency = _ONE_AT_A_TIME
        self._lock = threading.RLock()
        self._unfinished: set[Step] = set()
        self._last_calls: dict[object, Future[Any]] = {}
        self._ready: collections.deque[Step] = collections.deque()
        self._running: collections.Counter[str] = collections.Counter()
        self._work: queue.SimpleQueue[Step] = queue.SimpleQueue()
        self._loop: asyncio.AbstractEventLoop | None = None

    def live(self) -> None:
        """The body of its first thread."""
        enter(self._constructor, self._attachment)
        try:
            self._construct([need.result() for need in self._constructor.needs])
        except BaseException as error:
            self.die(f"{errors.CONSTRUCTOR_RAISED}:\n{errors.user_traceback(error)}")
            self._constructor.fail(self.death)
            return
        self._constructor.finish([dumps(None)])
        self._constructor.turn_over.set()
        if self._loop:
            self._loop.run_forever()
            return
        for _ in range(sum(self._concurrency.limits.values()) - 1):
            threading.Thread(target=self._serve, name=self.cls.__name__, daemon=True).start()
        self._serve()

    def admit(self, call: Step, caller: object) -> bool:
        """Returns whether it has begun."""
        with self._lock:
            if self.death:
                call.fail(self.death)
                return False
            self._unfinished.add(call)
            call.ended.add_done_callback(lambda _: self._unfinished.discard(call))
            queued: Future[None] = Future()
            earlier, self._last_calls[caller] = self._last_calls.get(caller, self._constructor.ended), queued
            once_done([earlier, *call.needs], functools.partial(self._queue, call, queued))
            return queued.done() and call not in self._ready

    def note_functions(self, _arguments: object) -> None:
        """It has no checkpoints."""

    def describe(self) -> str | None:
        return description_of(self._instance)

    def begin_exit(self) -> None:
        self.die(ActorExit.REASON)

    def die(self, reason: str) -> None:
        with self._lock:
            error = ActorDiedError(f"The actor {self.cls.__name__} is dead: {reason}")
            self.death = self.death or errors.payload_of(self.cls.__name__, error)
            calls = list(self._unfinished)
        for call in calls:
            call.fail(self.death)

    def _construct(self, needed: list[Any]) -> None:
        if failed := next(filter(errors.is_error, needed), None):
            raise errors.exception_of(failed)
        (self.settings, *args), kwargs = unpack(self._constructor.args, needed)
        self._concurrency = self.settings.concurrency or _ONE_AT_A_TIME

        async def construct() -> None:
            if is_async(self.cls.__init__):
                self._instance = self.cls.__new__(self.cls)
                await self._instance.__init__(*args, **kwargs)
            else:
                self._instance = self.cls(*args, **kwargs)

        self._loop = asyncio.new_event_loop() if self._concurrency.is_async else None
        (self._loop.run_until_complete if self._loop else complete)(construct())

    def _queue(self, call: Step, queued: Future[None]) -> None:
        with self._lock:
            self._ready.append(call)
            self._start_what_fits()
        queued.set_result(None)

    def _start_what_fits(self) -> None:
        for call in list(self._ready):
            if self._running[_group_of(call)] < self._concurrency.limits.get(_group_of(call), 1):
                self._running[_group_of(call)] += 1
                self._ready.remove(call)
                if self._loop:
                    self._loop.call_soon_threadsafe(self._begin_coroutine, self._loop, call)
                else:
                    self._work.put(call)

    def _begin_coroutine(self, loop: asyncio.AbstractEventLoop, call: Step) -> None:
        task = loop.create_task(self._run(call))
        call.ended.add_done_callback(lambda _: call.is_cancelled and loop.call_soon_threadsafe(task.cancel))
        loop.call_soon(call.turn_over.set)  # By then it has run as far as its first await.

    def _serve(self) -> None:
        while not self.death:
            complete(self._run(self._work.get()))

    async def _run(self, call: Step) -> None:
        try:
            find = functools.partial(self._method, call.template.label)
            await perform(call, self._attachment, find, is_async=self._concurrency.is_async)
        except SystemExit:
            self.begin_exit()
        with self._lock:
            self._running[_group_of(call)] -= 1
            self._start_what_fits()
        call.turn_over.set()

    def _method(self, name: str) -> Callable[..., Any]:
        return method_of(self._instance, self.cls, name)  # type: ignore[no-any-return]


def _group_of(call: Step) -> str:
    return CallOptions.decode(call.call_options).group
