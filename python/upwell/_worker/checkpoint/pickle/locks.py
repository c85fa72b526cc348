"""Locks, and with them the conditions, events, semaphores and queues that are built of locks.

Whoever waits for one is a thread, which is not this module's to save. So each comes back with nobody waiting.
"""

from __future__ import annotations

import _thread
import pickle
import queue
import threading
from collections.abc import Callable
from typing import Any

from upwell._core.ref_futures import SureCondition


def _reduce_lock(lock: Any) -> tuple[Any, ...]:
    """It has no owner: one call may take it, and leave it for another to release."""
    return _lock, (lock.locked(),)


def _lock(is_held: bool) -> Any:
    lock = threading.Lock()
    if is_held:
        lock.acquire()
    return lock


def _reduce_reentrant_lock(lock: Any) -> tuple[Any, ...]:
    shown = dict(word.split("=") for word in repr(lock).split() if "=" in word)  # Nothing else tells.
    if int(shown["count"]) and not lock._is_owned():
        raise pickle.PicklingError("another thread holds one of its locks")
    return _reentrant_lock, (int(shown["count"]),)


def _reentrant_lock(count: int) -> Any:
    lock = threading.RLock()
    for _ in range(count):
        lock.acquire()
    return lock


def _reduce_condition(condition: Any) -> tuple[Any, ...]:
    return threading.Condition, (condition._lock,)


def _reduce_simple_queue(items: Any) -> tuple[Any, ...]:
    """It cannot be looked into, so it is emptied and filled again."""
    waiting = [items.get_nowait() for _ in range(items.qsize())]
    _fill(items, waiting)
    return queue.SimpleQueue, (), waiting, None, None, _fill


def _fill(items: Any, waiting: list[Any]) -> None:
    for item in waiting:
        items.put(item)


def _reduce_local(local: Any) -> tuple[Any, ...]:
    """This thread's share. It is the one that runs a plain actor's calls."""
    return threading.local, (), dict(vars(local))


REDUCERS: dict[type, Callable[[Any], Any]] = {
    _thread.LockType: _reduce_lock,
    _thread.RLock: _reduce_reentrant_lock,
    threading.Condition: _reduce_condition,
    SureCondition: _reduce_condition,
    queue.SimpleQueue: _reduce_simple_queue,
    threading.local: _reduce_local,
}
