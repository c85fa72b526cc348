"""A queue that tasks, actors and drivers can share."""

from __future__ import annotations

import asyncio
import contextlib
import queue
from collections.abc import Iterable
from typing import Any

from upwell._decorator import remote
from upwell._objects import get, wait
from upwell.actor import kill


class Empty(queue.Empty):
    """There was no item, or none in time."""


class Full(queue.Full):
    """There was no room, or none in time."""


class Queue:
    """First in, first out, with the methods of `queue.Queue`. Pass it to tasks and actors like any value.

    Its items are kept by an actor, made with `actor_options`, so each is given out once through any failure. With a
    `maxsize` of 0 there is always room. An item that is a ref is replaced by its value.
    """

    def __init__(self, maxsize: int = 0, actor_options: dict[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor: Any = remote(_QueueActor).options(**(actor_options or {})).remote(maxsize)

    def qsize(self) -> int:
        return int(get(self.actor.qsize.remote()))

    size = __len__ = qsize

    def empty(self) -> bool:
        return self.qsize() == 0

    def full(self) -> bool:
        return 0 < self.maxsize <= self.qsize()

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """Waits for room, for at most `timeout` seconds or not at all, and then raises `Full`."""
        _check_room(get(self.actor.put.remote(item, _patience_s(block, timeout))))

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        _check_room(await self.actor.put.remote(item, _patience_s(block, timeout)))

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        """Waits for an item, for at most `timeout` seconds or not at all, and then raises `Empty`."""
        return _only(get(self.actor.get.remote(_patience_s(block, timeout))))

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        return _only(await self.actor.get.remote(_patience_s(block, timeout)))

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Puts them all, or puts none and raises `Full`."""
        if not isinstance(items, Iterable):
            raise TypeError("Argument 'items' must be an Iterable")
        get(self.actor.put_nowait_batch.remote(list(items)))

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Takes that many, or takes none and raises `Empty`."""
        if not isinstance(num_items, int):
            raise TypeError("Argument 'num_items' must be an int")
        if num_items < 0:
            raise ValueError("'num_items' must be nonnegative")
        return list(get(self.actor.get_nowait_batch.remote(num_items)))

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the actor: at once if forced, and otherwise after the calls made so far, if they take no longer."""
        actor, self.actor = self.actor, None
        if actor and (force or not wait([actor.__ray_terminate__.remote()], timeout=grace_period_s)[0]):
            kill(actor)


def _patience_s(block: bool, timeout: float | None) -> float | None:
    if block and timeout is not None and timeout < 0:
        raise ValueError("'timeout' must be a non-negative number")
    return timeout if block else 0


def _check_room(was_put: bool) -> None:
    if not was_put:
        raise Full


def _only(taken: list[Any]) -> Any:
    if not taken:
        raise Empty
    return taken[0]


class _QueueActor:
    def __init__(self, maxsize: int) -> None:
        self._items: asyncio.Queue[Any] = asyncio.Queue(maxsize)

    async def qsize(self) -> int:
        return self._items.qsize()

    async def put(self, item: Any, timeout: float | None = None) -> bool:
        with contextlib.suppress(asyncio.QueueFull, asyncio.TimeoutError):
            if self._items.full() and timeout != 0:
                await asyncio.wait_for(self._items.put(item), timeout)
            else:
                self._items.put_nowait(item)
            return True
        return False

    async def get(self, timeout: float | None = None) -> list[Any]:
        with contextlib.suppress(asyncio.QueueEmpty, asyncio.TimeoutError):
            if self._items.empty() and timeout != 0:
                return [await asyncio.wait_for(self._items.get(), timeout)]
            return [self._items.get_nowait()]
        return []

    async def put_nowait_batch(self, items: list[Any]) -> None:
        size, maxsize = self._items.qsize(), self._items.maxsize
        if 0 < maxsize < size + len(items):
            raise Full(f"Cannot add {len(items)} items to queue of size {size} and maxsize {maxsize}.")
        for item in items:
            self._items.put_nowait(item)

    async def get_nowait_batch(self, count: int) -> list[Any]:
        if count > self._items.qsize():
            raise Empty(f"Cannot get {count} items from queue of size {self._items.qsize()}.")
        return [self._items.get_nowait() for _ in range(count)]
