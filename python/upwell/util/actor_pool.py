"""Shares work out among a set of actors."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core.objects import get, wait

if TYPE_CHECKING:
    from upwell._native import ObjectRef
    from upwell.actor import ActorHandle

    _Submit = Callable[[ActorHandle, Any], Any]


class _Work(NamedTuple):
    actor: ActorHandle
    result: Any


class ActorPool:
    """Gives each actor one piece of work at a time.

    >>> list(ActorPool(actors).map(lambda actor, value: actor.double.remote(value), [1, 2, 3]))
    [2, 4, 6]
    """

    def __init__(self, actors: Iterable[ActorHandle]) -> None:
        self._idle = list(actors)
        self._running: dict[ObjectRef[Any], _Work] = {}  # In the order submitted, by the first of its refs.
        self._queued: deque[tuple[_Submit, Any]] = deque()

    def map(self, fn: _Submit, values: Iterable[Any]) -> Iterator[Any]:
        """Submits `fn(actor, value)` for each value now, and yields the results in the same order."""
        return self._map(fn, values, self.get_next)

    def map_unordered(self, fn: _Submit, values: Iterable[Any]) -> Iterator[Any]:
        """As `map`, but yields results as they come."""
        return self._map(fn, values, self.get_next_unordered)

    def submit(self, fn: _Submit, value: Any) -> None:
        """Calls `fn(actor, value)`, which must return a ref or a list of them, as soon as an actor is free."""
        if not self._idle:
            self._queued.append((fn, value))
            return
        result = fn(self._idle[-1], value)
        self._running[result[0] if isinstance(result, list) else result] = _Work(self._idle.pop(), result)

    def has_next(self) -> bool:
        """Whether any result has yet to be taken."""
        return bool(self._running)

    def get_next(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """The next result in the order submitted. After a `TimeoutError`, `ignore_if_timedout` skips that result."""
        oldest = self._oldest()
        if timeout is not None and not wait([oldest], timeout=timeout)[0]:
            raise self._timed_out(ignore_if_timedout)
        return get(self._retire(oldest))

    def get_next_unordered(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """Whichever result is ready first. After a `TimeoutError`, `ignore_if_timedout` skips the oldest."""
        self._oldest()
        ready, _ = wait(list(self._running), timeout=timeout)
        if not ready:
            raise self._timed_out(ignore_if_timedout)
        return get(self._retire(ready[0]))

    def has_free(self) -> bool:
        return bool(self._idle)

    def pop_idle(self) -> ActorHandle | None:
        """Takes an idle actor out of the pool, if there is one."""
        return self._idle.pop() if self._idle else None

    def push(self, actor: ActorHandle) -> None:
        """Adds an actor to the pool."""
        if actor in self._idle or any(actor == work.actor for work in self._running.values()):
            raise ValueError("Actor already belongs to current ActorPool")
        self._employ(actor)

    def _map(self, fn: _Submit, values: Iterable[Any], take: Callable[[], Any]) -> Iterator[Any]:
        while self._running:  # Earlier results would be taken for this map's.
            self._retire(self._oldest())
        for value in values:
            self.submit(fn, value)

        def results() -> Iterator[Any]:
            while self.has_next():
                yield take()

        return results()

    def _oldest(self) -> ObjectRef[Any]:
        if not self._running:
            raise StopIteration("No more results to get")
        return next(iter(self._running))

    def _timed_out(self, skip: bool) -> TimeoutError:
        if not skip:
            return TimeoutError("Timed out waiting for result")
        self._retire(self._oldest())
        return TimeoutError("Timed out waiting for result. The task has been ignored.")

    def _retire(self, ref: ObjectRef[Any]) -> Any:
        actor, result = self._running.pop(ref)
        self._employ(actor)
        return result

    def _employ(self, actor: ActorHandle) -> None:
        self._idle.append(actor)
        if self._queued:
            self.submit(*self._queued.popleft())
