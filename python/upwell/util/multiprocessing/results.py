"""What a pool's methods return. A *chunk* is some calls that one actor makes in a row, and gives their outcomes."""

from __future__ import annotations

import collections
import contextlib
import sys
import threading
import time
from collections.abc import Callable
from multiprocessing import TimeoutError
from typing import TYPE_CHECKING, Any

from upwell._core import callbacks
from upwell._core.objects import get, wait
from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._native import Recorder
from upwell.exceptions import RayError

if TYPE_CHECKING:
    from concurrent.futures import Future

    from upwell._native import ObjectRef
    from upwell.util.multiprocessing.feeds import Feed

    Chunk = ObjectRef[list[Any]]
    Callback = Callable[[Any], object] | None

_IS_OVER = site_of("callbacks are over")


class PoolTaskError(Exception):
    """The outcome of a call that raised `underlying`."""

    def __init__(self, underlying: BaseException, traceback_str: str = "") -> None:
        super().__init__(underlying)
        self.underlying = underlying
        self.traceback_str = traceback_str


class _RemoteTraceback(Exception):
    pass


def _outcomes(fetch: Callable[[], list[Any]]) -> list[Any]:
    try:
        return fetch()
    except RayError as error:
        return [PoolTaskError(error)]


def _first_error(outcomes: list[Any]) -> PoolTaskError | None:
    return next((outcome for outcome in outcomes if isinstance(outcome, PoolTaskError)), None)


class AsyncResult:
    """Ready once every call has ended and its callback has returned. `error_callback` hears of the first error."""

    def __init__(
        self, pool: object, chunks: list[Chunk], callback: Callback, error_callback: Callback, is_single: bool
    ) -> None:
        self._chunks = chunks
        self._is_single = is_single
        self._outcomes: list[Any] | None = None
        self._callbacks = _Callbacks(pool, self, callback, error_callback) if callback or error_callback else None

    def wait(self, timeout: float | None = None) -> None:
        self._await(timeout)

    def ready(self) -> bool:
        return self._await(0)

    def successful(self) -> bool:
        if not self.ready():
            raise ValueError(f"{self!r} not ready")
        return _first_error(self._collect()) is None

    def get(self, timeout: float | None = None) -> Any:
        if not self._await(timeout):
            raise TimeoutError
        if error := _first_error(self._collect()):
            raise error.underlying from _RemoteTraceback(f"\n{error.traceback_str}") if error.traceback_str else None
        return self._value()

    def _await(self, timeout: float | None) -> bool:
        timeout = None if timeout is None else max(timeout, 0)
        if self._callbacks:
            over = self._callbacks.over
            if timeout is None:
                return over.wait()
            return Recorder.decide(_IS_OVER, over.wait(timeout)) and over.wait()
        return not wait(self._chunks, num_returns=len(self._chunks), timeout=timeout)[1]

    def _collect(self) -> list[Any]:
        if self._outcomes is None:
            self._outcomes = [outcome for chunk in self._chunks for outcome in _outcomes_of(chunk)]
        return self._outcomes

    def _value(self) -> Any:
        return self._collect()[0] if self._is_single else self._collect()


def _outcomes_of(chunk: Chunk) -> list[Any]:
    return _outcomes(lambda: get(chunk))


class _Callbacks:
    """Those of one pool are called one at a time."""

    def __init__(self, pool: object, result: AsyncResult, on_value: Callback, on_error: Callback) -> None:
        self.over = threading.Event()
        self._result = result
        self._on_value, self._on_error = on_value, on_error
        self._has_failed = False
        self._left = len(result._chunks)
        self._lock = threading.Lock()
        for chunk in result._chunks:
            callbacks.add(pool, chunk.future(), self._note)
        if not result._chunks:
            self._finish()

    def _note(self, chunk: Future[list[Any]]) -> None:
        with self._lock:
            self._left -= 1
            try:
                if not self._has_failed and (error := _first_error(_outcomes(chunk.result))):
                    self._has_failed = True
                    if self._on_error:
                        self._on_error(error)
            finally:
                if not self._left:
                    self._finish()

    def _finish(self) -> None:
        try:
            if self._on_value and not self._has_failed:
                self._on_value(self._result._value())
        finally:
            self.over.set()


class IMapIterator:
    """Keeps a chunk under way for each process. As in Ray, a call that raised gives a `PoolTaskError`."""

    _has_warned = False

    def __init__(self, feed: Feed) -> None:
        self._feed, self._attachment = feed, process.attachment
        self._running: list[Chunk] = []
        self._finished: dict[Chunk, None] = {}
        self._unread: collections.deque[Chunk] = collections.deque()
        self._values: collections.deque[Any] = collections.deque()
        for _ in range(feed.width):
            self._add(feed.take())

    def __del__(self) -> None:
        # Not in a forked child, after a shutdown, or as Python ends.
        if sys.is_finalizing():
            return
        if process.attachment and self._attachment and process.attachment.session is self._attachment.session:
            with contextlib.suppress(RuntimeError):
                self._feed.lose_reader()

    def __iter__(self) -> IMapIterator:
        return self

    def next(self, timeout: float | None = None) -> Any:
        deadline = None if timeout is None else time.monotonic() + timeout
        while not self._values:
            left_s = None if deadline is None else max(0, deadline - time.monotonic())
            if not self._unread:
                self._add(self._feed.await_more(left_s))
            if not self._unread:
                raise StopIteration
            if chunk := self._readable():
                del self._finished[chunk]
                self._unread.remove(chunk)
                outcomes, call_count = _outcomes_of(chunk), self._feed.call_counts.pop(chunk, 1)
                self._values += outcomes * call_count if len(outcomes) == 1 else outcomes  # It may have failed whole.
            else:
                self._await_any(left_s)
        if type(value := self._values.popleft()) is PoolTaskError and not self._has_warned:
            self._has_warned = True
            print(f"upwell: a call of imap has raised, and as in Ray its result is {value!r}.", file=sys.stderr)
        return value

    __next__ = next

    def _readable(self) -> Chunk | None:
        raise NotImplementedError

    def _await_any(self, timeout_s: float | None) -> None:
        ready, self._running = wait(self._running, timeout=timeout_s)
        if not ready:
            raise TimeoutError
        self._finished[ready[0]] = None
        self._add(self._feed.take(ready[0]))

    def _add(self, chunks: list[Chunk]) -> None:
        self._running += chunks
        self._unread += chunks


class OrderedIMapIterator(IMapIterator):
    def _readable(self) -> Chunk | None:
        return self._unread[0] if self._unread[0] in self._finished else None


class UnorderedIMapIterator(IMapIterator):
    def _readable(self) -> Chunk | None:
        return next(iter(self._finished), None)
