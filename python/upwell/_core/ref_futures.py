"""Refs as futures, which is what makes them awaitable. One thread waits for all of a process's, while it has any."""

from __future__ import annotations

import _thread
import contextlib
import functools
import logging
import operator
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, InvalidStateError
from typing import TYPE_CHECKING, Any, ClassVar, TypeVar

from upwell._core import upcalls
from upwell._core.errors import value_of
from upwell._core.process import attached, process
from upwell._core.recording import recall, record, site_of
from upwell._native import ChildMaps, ObjectRef, Recorder, SessionLost
from upwell.exceptions import NondeterminismError, TaskCancelledError

if TYPE_CHECKING:
    import asyncio
    from types import FrameType

    from upwell._native import Incoming, InputStream, Session

T = TypeVar("T")

_IDLE_LIFETIME_S = 1.0
_REPLAY_CHECK_S = 0.05
"""How often futures that are held back look whether the replay is over."""
_BLOCKED_TIMEOUT_S, _UNBEGUN_TIMEOUT_S = 10.0, 60.0
"""A replay that differs may never ask for the future that came next. The others are held back for so long, while it
waits for one of them and while it does not."""
_SLOWDOWN = 20
"""To those is added this multiple of the time that the first run took to complete it."""
_FUTURE = site_of("future")
_BY_LOOP = site_of("its loop orders the future")


def future_of(ref: ObjectRef[T]) -> Future[T]:
    return _resolver_of(attached().session).begin(ref, value_of)


def awaitable_of(ref: ObjectRef[T]) -> asyncio.Future[T]:
    import asyncio

    if hasattr(asyncio._get_running_loop(), "logical_thread"):
        return asyncio.wrap_future(_resolver_of(attached().session).begin(ref, _as_it_is, kind=_Unopened))
    # A loop that records its wake-ups needs no second order. The first release's logs have both, and lack this flag.
    is_loops = hasattr(asyncio._get_running_loop(), "upwell_order")
    is_loops = is_loops and Recorder.decide(_BY_LOOP, not Recorder.is_replaying())
    return asyncio.wrap_future(_resolver_of(attached().session).begin(ref, value_of, is_loops=is_loops))


class _Unopened(Future[Any]):
    """Its value is unpickled by the loop that asks for it, and so in a turn. That may run the user's code."""

    _result: Any

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if error := super().exception(timeout):
            return error
        try:
            self._result = value_of(self._result)
        except BaseException as error:
            return error
        return None


def _as_it_is(payload: Incoming) -> Incoming:
    return payload


def are_any_awaited() -> bool:
    return any(resolver.is_busy() for resolver in list(resolvers.values()))


class _Source:
    """Goes with a future while that is pending, so that one in an actor's pickle can be completed."""

    def __init__(self, future: Future[Any], convert: Callable[[Incoming], Any], ref: ObjectRef[Any]) -> None:
        self.parts = future, convert, ref

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle_source, self.parts


def _unpickle_source(*parts: Any) -> _Source:
    source = _Source(*parts)
    if _unpickled is not None:
        _unpickled.append(source)
    return source


_unpickled: list[_Source] | None = None
pending: weakref.WeakKeyDictionary[Future[Any], None] = weakref.WeakKeyDictionary()


def with_callbacks() -> list[Future[Any]]:
    """The pending futures that will do something, whether or not anybody has kept them."""
    futures: list[Any] = [reference() for reference in pending.keyrefs()]
    return [it for it in futures if it and not it.done() and not all(map(_is_asyncios, it._done_callbacks))]


def _is_asyncios(callback: object) -> bool:
    """It only wakes a coroutine, which has ended or else keeps its actor from being pickled."""
    return getattr(callback, "__module__", None) == "asyncio.futures"


@contextlib.contextmanager
def resuming() -> Iterator[None]:
    """The pending futures that are unpickled inside this are waited for again after it."""
    global _unpickled
    sources: list[_Source] = []
    _unpickled = sources
    try:
        yield
    finally:
        _unpickled = None
    for future, convert, ref in (source.parts for source in sources):
        future._condition, pending[future] = SureCondition(), None
        _resolver_of(attached().session).expect(ref, functools.partial(_settle, future, convert, ref))


def is_resolvers_rest(frame: FrameType) -> bool:
    return frame.f_code is _Resolver._has_work.__code__ and not are_any_awaited()


def payload_future_of(ref: ObjectRef[Any]) -> Future[Incoming]:
    return _resolver_of(attached().session).begin(ref, _as_it_is)


def on_completed(ref: ObjectRef[Any], callback: Callable[[Any], None]) -> None:
    """Calls back with the value, or with the exception."""
    future_of(ref).add_done_callback(lambda future: callback(future.exception() or future.result()))


class SureCondition(threading.Condition):
    """`with` runs no Python code of its own, in which a `KeyboardInterrupt` could land and leave the lock held."""

    __enter__: Any = property(operator.attrgetter("_lock.__enter__"))
    __exit__: Any = property(operator.attrgetter("_lock.__exit__"))


class _Resolver:
    """`begin` may be interrupted anywhere. That may cost it its own future, but never another."""

    def __init__(self, session: Session) -> None:
        self._caller = process.engine.Caller(session)
        self._changed = SureCondition()
        self._open: dict[int, Callable[[Incoming | BaseException], None]] = {}
        self._starter: int | None = None
        """While there is a thread to serve, the one that started it."""

    def begin(
        self, ref: ObjectRef[Any], convert: Callable[[Incoming], Any], *, is_loops: bool = False, kind: type = Future
    ) -> Future[Any]:
        if convert is not _as_it_is:  # Even if the turns have yet to begin.
            upcalls.note_escape("the future of a ref is settled outside the turns")
        future: Future[Any] = kind()
        future._condition = SureCondition()
        vars(future)["upwell_source"] = _Source(future, convert, ref)
        if process.actor:
            pending[future] = None
        settle: Callable[[Any], None] = functools.partial(_settle, future, convert, ref)
        # An actor whose calls overlap records the order of its turns instead.
        if not (process.actor and process.actor.overlap) and (
            input_stream := Recorder.start_input_stream(_FUTURE, False)
        ):
            future.upwell_rank = input_stream.id  # type: ignore[attr-defined]
            future.upwell_is_loops = is_loops  # type: ignore[attr-defined]
            if not is_loops:
                sequence = _Sequence.of(input_stream)
                sequence.begin(input_stream.id, future)
                settle = functools.partial(sequence.arrive, input_stream.id, settle)
        self.expect(ref, settle)
        return future

    def expect(self, ref: ObjectRef[Any], settle: Callable[[Any], None]) -> None:
        with self._changed:
            self._open[self._caller.begin_get(ref)] = settle
            self._changed.notify()
            if self._starter is None:
                self._starter = _thread.start_new_thread(self._start, ())

    def is_busy(self) -> bool:
        return bool(self._open)

    def _start(self) -> None:
        """On a thread of its own, since `threading` can lose a `KeyboardInterrupt`, or turn it into another error."""
        with self._changed:
            if self._starter == _thread.get_ident():
                self._starter = None
                threading.Thread(target=self._serve, name="upwell-futures", daemon=True).start()
                self._starter = _thread.get_ident()

    def _serve(self) -> None:
        # While nothing is awaited this thread keeps off the socket, so that a plain get reads its own answer.
        while self._has_work():
            try:
                self._settle_all(self._caller.next_arrivals())
            except SessionLost as error:
                with self._changed:
                    tickets = list(self._open)
                self._settle_all([(ticket, error) for ticket in tickets])

    def _has_work(self) -> bool:
        with self._changed:
            if not self._changed.wait_for(lambda: self._open, _IDLE_LIFETIME_S):
                self._starter = None
            return self._starter is not None

    def _settle_all(self, arrivals: list[tuple[int, Incoming | BaseException]]) -> None:
        for ticket, payload in arrivals:
            with self._changed:
                settle = self._open.pop(ticket, None)
            if settle:
                settle(payload)


def _settle(future: Future[T], convert: Callable[[Incoming], T], ref: ObjectRef[Any], payload: Any) -> None:
    try:
        try:
            ChildMaps.pass_input()
            if isinstance(payload, BaseException):
                raise TaskCancelledError() if isinstance(payload, KeyboardInterrupt) else payload
            if type(payload) is tuple and payload[3]:
                ref._note_contents(payload[3])
            value = convert(payload)
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(value)
    except InvalidStateError:  # Its owner has cancelled the future.
        pass
    except BaseException:  # A future catches only an `Exception` of its callbacks, and others still need this thread.
        logging.getLogger("concurrent.futures").exception("exception calling callback for %r", future)
    vars(future).pop("upwell_source", None)
    pending.pop(future, None)


class _Sequence:
    """Completes one step's futures in the order in which they completed before, for as long as it is being replayed."""

    _of_steps: ClassVar[weakref.WeakValueDictionary[bytes, _Sequence]] = weakref.WeakValueDictionary()

    def __init__(self, input_stream: InputStream) -> None:
        self._input_stream = input_stream
        self._arrived: dict[int, Callable[[], None]] = {}
        self._lock = threading.RLock()
        self._awaited: int | None = None
        self._took_s, self._completed_at = 0, time.monotonic()
        self._is_watched = False
        self._looks_in_vain = 0
        self._passed_over: set[int] = set()
        """The ranks that others have overtaken, though the replay may only have been slow."""
        self._begun: dict[int, Future[Any]] = {}
        """By rank, those that are yet to be completed."""

    @classmethod
    def of(cls, input_stream: InputStream) -> _Sequence:
        return cls._of_steps.setdefault(input_stream.step, _Sequence(input_stream.sibling(_FUTURE)))

    def begin(self, rank: int, future: Future[Any]) -> None:
        if rank in self._passed_over:
            raise NondeterminismError(
                "This is a re-run after a failure, and has asked for a future over a minute later than the first run. "
                "Others that had completed after it have now done so before."
            )
        self._begun[rank] = future

    def arrive(self, rank: int, settle: Callable[[Any], None], payload: Any) -> None:
        with self._lock:
            self._arrived[rank] = functools.partial(settle, payload)
            self._release()

    def _release(self) -> None:
        while self._arrived and (rank := self._next()) is not None:
            self._begun.pop(rank, None)
            self._completed_at = time.monotonic()
            self._arrived.pop(rank)()
        if self._arrived and not self._is_watched:
            self._is_watched = True
            timer = threading.Timer(_REPLAY_CHECK_S, self._look_again)
            timer.name, timer.daemon = "upwell-sequence", True
            timer.start()

    def _look_again(self) -> None:
        with self._lock:
            self._is_watched = False
            self._looks_in_vain += self._awaited not in self._begun
            self._release()

    def _next(self) -> int | None:
        outer = Recorder.enter(self._input_stream)
        try:
            if self._awaited is None and (past := recall(_FUTURE)):
                self._awaited, self._took_s = past[0] if isinstance(past[0], tuple) else (past[0], 0)
            if self._awaited not in self._arrived and self._may_yet_arrive():
                return None
            awaited, self._awaited = self._awaited, None
            self._looks_in_vain *= awaited not in self._arrived
            if awaited in self._arrived:
                return awaited
            first, took_s = next(iter(self._arrived)), int(time.monotonic() - self._completed_at)
            record(_FUTURE, (first, took_s) if took_s > 0 else first)
            return first
        finally:
            Recorder.enter(outer)

    def _may_yet_arrive(self) -> bool:
        if self._awaited is None or not Recorder.is_replaying():
            return False
        waited_s = self._looks_in_vain * _REPLAY_CHECK_S - _SLOWDOWN * self._took_s
        if self._awaited in self._begun or waited_s < _BLOCKED_TIMEOUT_S:
            return True
        held: list[Any] = [self._begun[rank] for rank in self._arrived]
        if any(future._waiters or future._condition._waiters for future in held):
            return False
        if waited_s >= _UNBEGUN_TIMEOUT_S:
            self._passed_over.add(self._awaited)
        return waited_s < _UNBEGUN_TIMEOUT_S


resolvers: dict[Session, _Resolver] = {}


def _resolver_of(session: Session) -> _Resolver:
    if session not in resolvers:
        resolvers.setdefault(session, _Resolver(session))
        for earlier in resolvers.keys() - {session}:
            resolvers.pop(earlier, None)
    return resolvers[session]
