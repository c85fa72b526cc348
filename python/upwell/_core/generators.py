"""What the caller of a generator gets."""

from __future__ import annotations

import collections
import contextlib
import threading
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any, Generic, NoReturn, TypeVar

from upwell._core.errors import error_behind, is_error
from upwell._core.process import attached, process
from upwell._native import Caller, Failure, ObjectRef

if TYPE_CHECKING:
    from upwell._native import Incoming, Session

T = TypeVar("T")


class ObjectRefGenerator(Generic[T]):
    """Gives a ref to each value as soon as it is yielded, with `for` or `async for`. It can be passed to `wait`.

    If the generator raises or its task fails, the last ref raises that error. Every ref keeps its value through any
    recovery, and none is given twice.
    """

    __module__ = "upwell"
    _is_paced = _is_over = False  # A cancellation may cut its constructor short.

    def __init__(self, completed: ObjectRef[None], link: ObjectRef[Any], is_paced: bool) -> None:
        self._first_session = attached().session
        self._completed = completed
        self._awaited = link
        """The next link of the stream; after the last of those, the task's own result."""
        self._taken = 0
        self._is_paced = is_paced
        self._lock = threading.Lock()

    @property
    def _session(self) -> Session:
        """A fork reads on by its own."""
        return attached().session if process.parents else self._first_session

    def __iter__(self) -> ObjectRefGenerator[T]:
        return self

    def __next__(self) -> ObjectRef[T]:
        while not self._is_over:
            awaited = self._awaited
            if ref := self._advance(awaited, *self._session.get([awaited], None)):
                return ref
        raise StopIteration

    def __aiter__(self) -> ObjectRefGenerator[T]:
        return self

    async def __anext__(self) -> ObjectRef[T]:
        import asyncio  # Both are slow to import, and most programs need neither.

        from upwell._core.ref_futures import payload_future_of

        while not self._is_over:
            awaited = self._awaited
            if ref := self._advance(awaited, await asyncio.wrap_future(payload_future_of(awaited))):
                return ref
        raise StopAsyncIteration

    def completed(self) -> ObjectRef[None]:
        """Ready once the task has ended. It raises after a cancellation or a crash, but not if the generator did."""
        return self._completed

    def next_ready(self) -> bool:
        """Whether `next` would give a ref without waiting."""
        return self._peek() is True

    def is_finished(self) -> bool:
        """Whether the task has ended, and every ref has been taken."""
        return self._peek() is False

    def _peek(self) -> bool | None:
        """Whether there is another ref, or None if it is too soon to say."""
        while not self._is_over:
            awaited = self._awaited
            if (payloads := self._session.get([awaited], 0)) is None:
                return None
            (payload,) = payloads
            if is_error(payload) or (error_behind(payload) if awaited == self._completed else type(payload) is tuple):
                return True
            self._advance(awaited, payload)
        return False

    def _advance(self, awaited: ObjectRef[Any], payload: Incoming) -> ObjectRef[T] | None:
        """Moves on past `awaited`, unless another reader has. Returns the ref that this brings, if any."""
        with self._lock:
            if self._is_over or awaited != self._awaited:
                return None
            if isinstance(payload, Failure) or awaited == self._completed:
                self._is_over = True
                raised = error_behind(payload)
                return self._session.put(raised) if raised else awaited if is_error(payload) else None
            if not isinstance(payload, tuple):
                self._awaited = self._completed
                return None
            item, self._awaited = payload[3]
            self._taken += 1
            if self._is_paced:
                Caller(self._session).consume(self._completed, self._taken)
            return item

    def __del__(self) -> None:
        if self._is_paced and not self._is_over:
            with contextlib.suppress(Exception):  # The session may have been closed.
                Caller(self._first_session).consume(self._completed, None)

    def __reduce__(self) -> NoReturn:
        raise TypeError("You cannot return or pass a generator to other task. Pass the refs that it gives instead")

    def send(self, *_arguments: object) -> NoReturn:
        raise NotImplementedError("A remote generator can only be iterated. To stop it, use cancel().")

    throw = close = send

    async def asend(self, *arguments: object) -> NoReturn:
        self.send(*arguments)

    athrow = aclose = asend


class DynamicObjectRefGenerator(Generic[T]):
    """The value of a task with `num_returns="dynamic"`. It lets go of each ref as it gives it."""

    __module__ = "upwell"

    def __init__(self, refs: Iterable[ObjectRef[T]]) -> None:
        self._refs = collections.deque(refs)

    def __iter__(self) -> Iterator[ObjectRef[T]]:
        while self._refs:
            yield self._refs.popleft()

    def __len__(self) -> int:
        return len(self._refs)
