"""Which futures were done, and in what order, whenever a step asked."""

from __future__ import annotations

import collections
import contextlib
import functools
import inspect
import math
import sys
import time
import weakref
from collections.abc import Iterable, Iterator
from typing import Any

from upwell._core.process import process
from upwell._core.recording import recall, record
from upwell._native import Nondeterminism, Recorder, TaskTurns
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.sites import Author
from upwell._worker.replay import input_streams, wakeups
from upwell._worker.replay.spawning import here

_astray: weakref.WeakSet[Any] = weakref.WeakSet()
"""The loops whose replays have gone another way."""


def install() -> None:
    when_imported("concurrent.futures", _record_futures)
    when_imported("asyncio", _record_asyncio)
    when_imported("asyncio", _record_deadlines)
    when_imported("multiprocessing.pool", _record_pools)
    when_imported("multiprocessing.pool", _record_results)


class _OrderedSet(set[Any]):
    """A plain set of futures goes by their addresses."""

    def __init__(self, futures: Iterable[Any] = ()) -> None:
        self._order = list(futures)
        super().__init__(self._order)

    def __iter__(self) -> Iterator[Any]:
        first = [future for future in self._order if future in self]
        return iter(first if len(first) == len(self) else first + _in_order(self.difference(first)))

    def pop(self) -> Any:
        future = next(iter(self)) if self else super().pop()
        self.remove(future)
        return future


def _in_order(futures: Iterable[Any]) -> list[Any]:
    """An order that every attempt agrees on."""
    distinct = list(dict.fromkeys(futures))
    return sorted(distinct, key=_rank) if isinstance(futures, set | frozenset) else distinct


def _rank(future: Any) -> tuple[int, bytes]:
    return getattr(future, "upwell_rank", 0), getattr(future, "_id", b"")


def _split(futures: list[Any], done: list[int]) -> tuple[_OrderedSet, _OrderedSet]:
    chosen = set(done)
    rest = (future for index, future in enumerate(futures) if index not in chosen)
    return _OrderedSet(futures[index] for index in done), _OrderedSet(rest)


def _site(frame: Any, *what: object) -> int | None:
    """The standard library's own waits, and those of threads that take turns, are left alone."""
    is_recorded = (
        frame
        and not sites.is_by(frame, Author.STANDARD_LIBRARY)
        and not (here.logical_thread or TaskTurns.are_on())
        and Recorder.input_stream()
    )
    return sites.at(frame, *what) if is_recorded else None


def _loops_site(frame: Any, name: str) -> int | None:
    """A loop that a step runs for itself takes no turns, even if the step does."""
    is_steps = (
        frame and input_streams.has_own_loop() and not (here.logical_thread and here.logical_thread.is_background)
    )
    is_recorded = is_steps and not sites.is_by(frame, Author.STANDARD_LIBRARY) and Recorder.input_stream()
    if _astray and sys.modules["asyncio"]._get_running_loop() in _astray:
        return None
    return sites.at(frame, name) if is_recorded else None


def _record_futures(module: Any) -> None:
    real_wait, real_as_completed, real_done = module.wait, module.as_completed, module.Future.done

    def wait(fs: Any, timeout: float | None = None, return_when: str = module.ALL_COMPLETED) -> Any:
        if not (site := _site(sites.caller(), "wait")):
            return real_wait(fs, timeout, return_when)
        futures = _in_order(fs)
        if past := recall(site):
            done = [index for index in past[0] if index < len(futures)]
            real_wait([futures[index] for index in done])
        else:
            finished = real_wait(futures, timeout, return_when).done
            done = record(site, [index for index, future in enumerate(futures) if future in finished])
        return module._base.DoneAndNotDoneFutures(*_split(futures, done))

    def as_completed(fs: Any, timeout: float | None = None) -> Any:
        site = _site(sites.caller(), "as_completed")
        return each_in_turn(site, dict(enumerate(_in_order(fs))), timeout) if site else real_as_completed(fs, timeout)

    def each_in_turn(site: int, left: dict[int, Any], timeout: float | None) -> Iterator[Any]:
        while left and (past := recall(site)):
            if past[0] is None:
                raise module.TimeoutError(f"{len(left)} futures unfinished")
            if past[0] in left:
                real_wait([left[past[0]]])
                yield left.pop(past[0])
        indices = {future: index for index, future in left.items()}
        try:
            for future in real_as_completed(indices, timeout):
                del left[record(site, indices.pop(future))]
                yield future
        except module.TimeoutError:
            record(site, None)
            raise

    def done(self: Any) -> bool:
        is_done: bool = real_done(self)
        if (site := _site(sites.caller(), "done")) and (is_done := Recorder.decide(site, is_done)):
            with contextlib.suppress(module.CancelledError):
                self.exception()
        return is_done

    def within_limit(real: Any) -> Any:
        def outcome(self: Any, timeout: float | None = None) -> Any:
            frame = None if timeout is None else sites.caller()
            while frame and frame.f_globals is vars(module._base):  # It is an executor's `map`.
                frame = frame.f_back
            if not (site := _site(frame, "outcome")):
                return real(self, timeout)
            with contextlib.suppress(module.TimeoutError, module.CancelledError):
                real_exception(self, timeout)
            if not Recorder.decide(site, real_done(self)):
                raise module.TimeoutError
            return real(self)

        return outcome

    real_exception = module.Future.exception
    for name in "result", "exception":
        sites.replace(module.Future, name, within_limit(getattr(module.Future, name)))
    sites.replace(module.Future, "done", done)
    module.wait = sites.replace(module._base, "wait", wait)
    module.as_completed = sites.replace(module._base, "as_completed", as_completed)


def _record_pools(module: Any) -> None:
    real_init, real_set, real_next = (getattr(module.IMapUnorderedIterator, it) for it in ("__init__", "_set", "next"))

    def begin(self: Any, *args: Any) -> None:
        input_stream = None if here.logical_thread or TaskTurns.are_on() else input_streams.start("imap_unordered")
        self.upwell_site, self.upwell_arrived = input_stream and input_stream.id, {}
        real_init(self, *args)

    def arrive(self: Any, place: int, outcome: Any) -> None:
        real_set(self, place, (True, (place, outcome)) if self.upwell_site else outcome)

    def take(self: Any, timeout: float | None = None) -> Any:
        site, arrived = self.upwell_site, self.upwell_arrived
        if not site:
            return real_next(self, timeout)
        if (past := recall(site)) == (None,):
            raise module.TimeoutError
        with contextlib.suppress(StopIteration):
            while past and past[0] not in arrived:
                arrived.update([real_next(self)])
        if not arrived:
            try:
                arrived.update([real_next(self, timeout)])
            except module.TimeoutError:
                record(site, None)
                raise
        is_success, value = arrived.pop(past[0] if past and past[0] in arrived else record(site, next(iter(arrived))))
        if is_success:
            return value
        raise value

    for name, method in ("__init__", begin), ("_set", arrive), ("next", take), ("__next__", take):
        sites.replace(module.IMapUnorderedIterator, name, method)


def _record_results(module: Any) -> None:
    """`get` and `successful` ask `ready`. No pool's thread takes turns, so this goes for an actor's threads too."""
    real = module.ApplyResult.ready

    def ready(self: Any) -> bool:
        frame, is_ready = sites.caller(), real(self)
        asker = frame.f_back if frame and frame.f_code.co_name in ("get", "successful") else frame
        if frame and sites.is_by(frame, Author.STANDARD_LIBRARY):
            frame = None if frame.f_locals.get("timeout", 0) is None else asker
        if not frame or sites.is_by(frame, Author.STANDARD_LIBRARY, Author.ENGINE):
            return bool(is_ready)
        if was_ready := Recorder.decide(sites.at(frame, "ready"), is_ready):
            self.wait()
        return was_ready

    sites.replace(module.ApplyResult, "ready", ready)


def _record_deadlines(asyncio: Any) -> None:
    """A loop goes by the present, and a replayed clock by the past. So a replay has as long as the first run had."""

    def as_before(when: Any, frame: Any, name: str) -> Any:
        loop = asyncio._get_running_loop()
        if loop and when is not None and (site := _loops_site(frame, name)):
            if past := recall(site):
                return loop.time() + past[0]
            record(site, when - loop.time())
        return when

    def record_method(owner: type, name: str) -> None:
        real = getattr(owner, name)

        def method(self: Any, when: Any, *args: Any, **keywords: Any) -> Any:
            # Libraries set their timers by the loop's own clock, and in no fixed order.
            if sites.is_by(sys._getframe(1), Author.USER):
                when = as_before(when, sites.caller(), name)
            return real(self, when, *args, **keywords)

        sites.replace(owner, name, method)

    def loop_time(self: Any, real: Any = asyncio.BaseEventLoop.time) -> Any:
        is_users = sites.is_by(frame := sys._getframe(1), Author.USER)
        return time.monotonic.at(sites.at(frame, "loop time", depth=1)) if is_users else real(self)  # type: ignore[attr-defined]

    sites.replace(asyncio.BaseEventLoop, "time", loop_time)
    record_method(asyncio.BaseEventLoop, "call_at")
    if not (real := getattr(asyncio, "timeout_at", None)):
        return

    def timeout_at(when: float | None) -> Any:
        return real(as_before(when, sites.caller(), "timeout_at"))

    record_method(asyncio.Timeout, "reschedule")
    asyncio.timeout_at = sites.replace(asyncio.timeouts, "timeout_at", timeout_at)


def _record_asyncio(asyncio: Any) -> None:
    real_wait, real_as_completed, real_wait_for = asyncio.wait, asyncio.as_completed, asyncio.wait_for

    def is_single(fs: Any) -> bool:
        """Python has an error of its own for that."""
        return bool(asyncio.isfuture(fs) or asyncio.iscoroutine(fs)) and not inspect.isgenerator(fs)

    def wait(fs: Any, **options: Any) -> Any:
        site = _loops_site(sites.caller(), "wait")
        return waiting(site, _in_order(fs), options) if site and not is_single(fs) else real_wait(fs, **options)

    async def waiting(site: int, futures: list[Any], options: Any) -> Any:
        if not futures or not all(map(asyncio.isfuture, futures)):
            return await real_wait(futures, **options)
        past = recall(site)
        finished, _ = await real_wait(futures, **options)  # In a replay too, so that its loop is woken alike.
        if past:
            done = [index for index in past[0] if index < len(futures)]
            if late := [futures[index] for index in done if not futures[index].done()]:
                await real_wait(late)
        else:
            done = record(site, [index for index, future in enumerate(futures) if future in finished])
        return _split(futures, done)

    def as_completed(fs: Any, *, timeout: float | None = None) -> Any:
        site = _loops_site(sites.caller(), "as_completed")
        if not site or is_single(fs):
            return real_as_completed(fs, timeout=timeout)
        return _Completions(asyncio, site, _in_order(fs), timeout)

    def wait_for(fut: Any, timeout: float | None) -> Any:
        site = _loops_site(sites.caller(), "wait_for")
        return waiting_for(site, fut, timeout) if site else real_wait_for(fut, timeout)

    async def waiting_for(site: int, awaitable: Any, timeout: float | None) -> Any:
        if (past := recall(site)) == (True,) and _is_take(asyncio, awaitable):
            awaitable.close()
            awaitable = asyncio.Event().wait()
        try:
            # Any other that timed out is begun all the same, since it may have made calls. With no timeout at all
            # it would not be a task of its own, and so would be another input stream than before.
            is_patient = past == (False,) and timeout is not None
            value = await real_wait_for(awaitable, math.inf if is_patient else timeout)
        except asyncio.TimeoutError:
            past or record(site, True)
            raise
        if (past or (record(site, False),))[0]:
            if process.actor or not Nondeterminism.is_noted():
                raise asyncio.TimeoutError
            # What is not recorded has come sooner this time. If anything was shown since, there is an output snapshot.
            _astray.add(loop := asyncio.get_running_loop())
            wakeups.abandon_script(loop)
        return value

    for name, replacement in ("wait", wait), ("as_completed", as_completed), ("wait_for", wait_for):
        setattr(asyncio, name, sites.replace(asyncio.tasks, name, replacement))


def _is_take(asyncio: Any, awaitable: Any) -> bool:
    """Whether it changes a queue or a lock if it succeeds, and does nothing if it is cancelled."""
    takes = asyncio.Queue.get, asyncio.Queue.put, asyncio.Lock.acquire, asyncio.Semaphore.acquire
    return any(getattr(awaitable, "cr_code", None) is getattr(take, "__code__", take) for take in takes)


class _Completions:
    """What `asyncio.as_completed` returns."""

    def __init__(self, asyncio: Any, site: int, awaitables: list[Any], timeout: float | None) -> None:
        self._asyncio, self._site = asyncio, site
        self._left = dict(enumerate(map(asyncio.ensure_future, awaitables)))
        self._promised = 0
        self._finished: collections.deque[int] = collections.deque()
        self._has_news = asyncio.Event()
        self._clock = asyncio.get_event_loop().time
        self._deadline = None if timeout is None else self._clock() + timeout
        self._count = len(self._left)
        for index, future in self._left.items():
            future.add_done_callback(functools.partial(self._note_finished, index))

    def _note_finished(self, index: int, _future: object) -> None:
        self._finished.append(index)
        self._has_news.set()

    def __iter__(self) -> _Completions:
        return self

    def __next__(self) -> Any:
        if self._promised == self._count:
            raise StopIteration
        self._promised += 1
        return self._next_result()

    def __aiter__(self) -> _Completions:
        return self

    async def __anext__(self) -> Any:
        if not self._left:
            raise StopAsyncIteration
        return await self._next_future()

    async def _next_result(self) -> Any:
        return (await self._next_future()).result()

    async def _next_future(self) -> Any:
        past = recall(self._site)
        is_known = past and (past[0] is None or past[0] in self._left)
        found = await self._next_finished()  # In a replay too, so that its loop is woken alike.
        index = past[0] if past and is_known else record(self._site, found)
        if found is not None and found != index:
            self._finished.appendleft(found)
        if index is None:
            raise self._asyncio.TimeoutError
        await self._asyncio.wait([future := self._left.pop(index)])
        return future

    async def _next_finished(self) -> int | None:
        while True:
            while self._finished:
                if (index := self._finished.popleft()) in self._left:
                    return index
            self._has_news.clear()
            try:
                timeout = None if self._deadline is None else self._deadline - self._clock()
                await self._asyncio.wait_for(self._has_news.wait(), timeout)
            except self._asyncio.TimeoutError:
                return None
