"""A queue that tasks, actors and drivers can share."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import functools
import math
import os
import queue
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from upwell._core.cancel import cancel
from upwell._core.marks import Mark
from upwell._core.objects import get, wait
from upwell._core.process import process
from upwell._core.recording import exempted, replayed, site_of, unrecorded
from upwell._core.submission import batch
from upwell._decorator import remote
from upwell._native import JobNotes, Recorder
from upwell.actor import kill
from upwell.exceptions import RayError, SessionLost

_CLOCK = site_of("queue")
_PARKING = site_of("queue", "parking")
_MAX_CALLS = 1 << 30
"""With any real limit, calls that wait could keep out the one that they wait for."""

_owed_cancellation: set[asyncio.Task[Any]] = set()


class Empty(queue.Empty):
    """There was no item, or none in time."""


class Full(queue.Full):
    """There was no room, or none in time."""


class Queue:
    """First in, first out, like `queue.Queue` without `join`. Pass it to tasks and actors like any value.

    Its items are kept by an actor, made with `actor_options`, so each is given out once through any failure. With a
    `maxsize` of 0 there is always room. An item that is a ref is replaced by its value.
    """

    def __init__(self, maxsize: int = 0, actor_options: dict[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor: Any = remote(max_concurrency=_MAX_CALLS)(_QueueActor).options(**actor_options or {}).remote(maxsize)

    def qsize(self) -> int:
        return int(get(self.actor.qsize.remote()))

    size = __len__ = qsize

    def empty(self) -> bool:
        return self.qsize() == 0

    def full(self) -> bool:
        return 0 < self.maxsize <= self.qsize()

    # A call that waits in the actor may outlive its caller. So it only waits, and another call then puts or takes.
    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """Waits for room, for at most `timeout` seconds or not at all, and then raises `Full`."""
        timeout, deadline = _max_wait(block, timeout), None
        while not get(self.actor.offer.remote(item)):
            if timeout == 0 or not (deadline := get(self.actor.await_room.remote(timeout, deadline))):
                raise Full

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        """One that is cancelled has put nothing. If the item was in already, its caller's next `await` is cancelled."""
        timeout, deadline = _max_wait(block, timeout), None
        if asyncio.current_task() in _owed_cancellation:
            await asyncio.sleep(0)
        while not await _is_accepted(self.actor.offer.remote(item)):
            if timeout == 0 or not (deadline := await _or_cancel(self.actor.await_room.remote(timeout, deadline))):
                raise Full

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        """Waits for an item, for at most `timeout` seconds or not at all, and then raises `Empty`."""
        timeout, deadline = _max_wait(block, timeout), None
        while True:
            with self._taking() as (taking,):
                if taken := get(taking):
                    return taken[0]
            if timeout == 0 or not (deadline := get(self.actor.await_item.remote(timeout, deadline))):
                raise Empty

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        timeout, deadline = _max_wait(block, timeout), None
        while True:
            with self._taking() as (taking,):
                if taken := await taking:
                    return taken[0]
            if timeout == 0 or not (deadline := await _or_cancel(self.actor.await_item.remote(timeout, deadline))):
                raise Empty

    @contextlib.contextmanager
    def _taking(self, *, takes_first: bool = True) -> Iterator[list[Any]]:
        """Gives a place for a ref to a list of items. They go back if their reader is interrupted."""
        taking = []
        try:
            if takes_first:
                with batch():  # A call takes effect even if the wait for its save is interrupted.
                    taking.append(self.actor.take.remote())
            yield taking
        except (RayError, SessionLost):
            raise
        except (Exception, SystemExit, asyncio.CancelledError, KeyboardInterrupt):  # A signal's handler may raise any.
            # Even a coroutine blocks for this, since the reader's next call would otherwise overtake it.
            if taking:
                wait([self.actor.give_back.remote(*taking)])
            raise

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
        with self._taking(takes_first=False) as taking:
            with batch():
                taking.append(self.actor.get_nowait_batch.remote(num_items))
            return list(get(*taking))

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the actor: at once if forced, and otherwise after the calls made so far, if they take no longer."""
        actor, self.actor = self.actor, None
        if actor and (force or not wait([actor.__ray_terminate__.remote()], timeout=grace_period_s)[0]):
            kill(actor)


def _max_wait(block: bool, timeout: float | None) -> float | None:
    if block and timeout is not None and timeout < 0:
        raise ValueError("'timeout' must be a non-negative number")
    return timeout if block else 0


async def _or_cancel(waiting: Any) -> Any:
    """Waits that were given up would otherwise pile up in the actor."""
    try:
        return await waiting
    except asyncio.CancelledError:
        cancel(waiting)
        raise


async def _is_accepted(offer: Any) -> Any:
    try:
        return await offer
    except asyncio.CancelledError:
        # A reader may have the item by now, so it cannot be withdrawn. This blocks, so that nothing can cancel it.
        if not get(offer) or not (task := asyncio.current_task()):
            raise
    _owed_cancellation.add(task)
    task.get_loop().call_soon(_cancel_again, task)
    return True


def _cancel_again(task: asyncio.Task[Any]) -> None:
    """Unless the cancellation was a timeout's, which has taken it back."""
    _owed_cancellation.discard(task)
    if sys.version_info < (3, 11):
        task.cancel()
    elif task.cancelling():
        task.uncancel()
        task.cancel()


class _QueueActor:
    def __init__(self, maxsize: int) -> None:
        self._items: collections.deque[Any] = collections.deque()
        self._maxsize = maxsize
        self._has_item, self._has_room = asyncio.Event(), asyncio.Event()
        self._announce()

    def _fits(self, count: int) -> bool:
        return not 0 < self._maxsize < len(self._items) + count

    def _announce(self) -> None:
        for event, is_so in (self._has_item, bool(self._items)), (self._has_room, self._fits(1)):
            event.set() if is_so else event.clear()

    async def qsize(self) -> int:
        return len(self._items)

    async def empty(self) -> bool:
        return not self._items

    async def full(self) -> bool:
        return not self._fits(1)

    async def await_item(self, timeout: float | None, deadline: float | None) -> float | None:
        return await _comes(self._has_item, timeout, deadline)

    async def await_room(self, timeout: float | None, deadline: float | None) -> float | None:
        return await _comes(self._has_room, timeout, deadline)

    async def offer(self, item: Any) -> bool:
        if fits := self._fits(1):
            await self.put_nowait_batch([item])
        return fits

    async def take(self) -> list[Any]:
        return await self.get_nowait_batch(1 if self._items else 0)

    async def get(self) -> Any:
        """Ray's libraries call this and the next directly."""
        while not self._items:
            await self._has_item.wait()
        return (await self.take())[0]

    async def put(self, item: Any) -> None:
        while not await self.offer(item):
            await self._has_room.wait()

    async def give_back(self, taken: list[Any]) -> None:
        self._items.extendleft(reversed(taken))
        self._announce()

    async def put_nowait_batch(self, items: list[Any]) -> None:
        if not self._fits(len(items)):
            size = len(self._items)
            raise Full(f"Cannot add {len(items)} items to queue of size {size} and maxsize {self._maxsize}.")
        self._items.extend(items)
        self._announce()

    async def get_nowait_batch(self, count: int) -> list[Any]:
        if count > len(self._items):
            raise Empty(f"Cannot get {count} items from queue of size {len(self._items)}.")
        taken = [self._items.popleft() for _ in range(count)]
        self._announce()
        return taken


async def _comes(event: asyncio.Event, timeout: float | None, deadline: float | None) -> float | None:
    """If it came in time, the deadline for the next wait. A caller reads no clock, so its re-run is the same."""
    if timeout is None:
        await event.wait()
        return math.inf
    now = replayed(_CLOCK, time.time)
    deadline = deadline or now + timeout
    while True:
        was_paused = process.mender.watch_for_pause() if process.mender else bool
        with contextlib.suppress(asyncio.TimeoutError):
            if now <= deadline and (event.is_set() or await asyncio.wait_for(event.wait(), deadline - now)):
                return deadline
        if not Mark.notes or (left_s := replayed(_PARKING, functools.partial(_time_left_s, timeout, was_paused))) <= 0:
            return None
        deadline = (now := replayed(_CLOCK, time.time)) + left_s


@exempted
def _time_left_s(timeout: float, was_paused: Callable[[], bool]) -> float:
    """A timeout counts from when its job goes on, as that of a `get` does. A log of format 38 has no such question."""
    if Recorder.is_replaying() or not process.actor:
        return 0
    if was_paused():
        return timeout
    with unrecorded():
        begins_in_s = JobNotes.timeouts_begin_in_s(os.environ["UPWELL_SOCKET"], process.actor.driver)
    return 0 if begins_in_s is None else begins_in_s + timeout
