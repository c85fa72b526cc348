"""Refs as futures, which is what makes them awaitable. One thread waits for all of a process's, while it has any."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from typing import TYPE_CHECKING, Any, TypeVar

from upwell._native import ObjectRef, SessionLost
from upwell._objects import value_of
from upwell._process import attached, process
from upwell.exceptions import TaskCancelledError

if TYPE_CHECKING:
    from upwell._native import Incoming, Session

T = TypeVar("T")

_IDLE_LIFE_S = 1.0


def future_of(ref: ObjectRef[T]) -> Future[T]:
    return _resolver_of(attached().session).begin(ref, value_of)


def payload_future_of(ref: ObjectRef[Any]) -> Future[Incoming]:
    return _resolver_of(attached().session).begin(ref, lambda payload: payload)


def on_completed(ref: ObjectRef[Any], callback: Callable[[Any], None]) -> None:
    """Calls back with the value, or with the exception."""
    future_of(ref).add_done_callback(lambda future: callback(future.exception() or future.result()))


class _Resolver:
    def __init__(self, session: Session) -> None:
        self._caller = process.engine.Caller(session)
        self._changed = threading.Condition()
        # The ref is here so that it stays held.
        self._open: dict[int, tuple[Future[Any], Callable[[Incoming], Any], ObjectRef[Any]]] = {}
        self._has_thread = False

    def begin(self, ref: ObjectRef[Any], convert: Callable[[Incoming], T]) -> Future[T]:
        future: Future[T] = Future()
        with self._changed:
            self._open[self._caller.begin_get(ref)] = future, convert, ref
            self._changed.notify()
            if not self._has_thread:
                self._has_thread = True
                threading.Thread(target=self._serve, name="upwell-futures", daemon=True).start()
        return future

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
            self._has_thread = bool(self._changed.wait_for(lambda: self._open, _IDLE_LIFE_S))
            return self._has_thread

    def _settle_all(self, arrivals: list[tuple[int, Incoming | BaseException]]) -> None:
        for ticket, payload in arrivals:
            with self._changed:
                future, convert, _ref = self._open.pop(ticket)
            with contextlib.suppress(InvalidStateError):  # Its owner has cancelled the future.
                try:
                    if isinstance(payload, BaseException):
                        raise TaskCancelledError() if isinstance(payload, KeyboardInterrupt) else payload
                    value = convert(payload)
                except BaseException as error:
                    # An asyncio future refuses to carry a StopIteration, and would never be done.
                    future.set_exception(RuntimeError(error) if isinstance(error, StopIteration) else error)
                else:
                    future.set_result(value)


_resolvers: dict[Session, _Resolver] = {}


def _resolver_of(session: Session) -> _Resolver:
    if session not in _resolvers:
        _resolvers.setdefault(session, _Resolver(session))
        for earlier in _resolvers.keys() - {session}:
            _resolvers.pop(earlier, None)
    return _resolvers[session]
