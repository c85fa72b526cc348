"""Makes synchronisation points of all the ways in which the user's code waits.

Locks and queues are changed by their types, so those that exist already are too, and all keep their class. Nothing is
changed until an actor takes turns, and a library's own waits stay as they are.
"""

from __future__ import annotations

import _queue
import _thread
import functools
import queue
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, _base
from types import BuiltinMethodType, FrameType, SimpleNamespace
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._core.recording import after_pause, pause, site_of
from upwell._native import hash_by_number
from upwell._worker.concurrency import own_loops, requests, strangers
from upwell._worker.effects import clocks
from upwell._worker.patching.native_types import set_attributes
from upwell._worker.patching.user_code import users_request
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread
    from upwell._worker.concurrency.turns import Turns

_AROUND_USERS_CODE = "wait_for", "as_completed", "map", "result_iterator"
"""The waits whose time also runs while a predicate does, or whoever takes their items."""
_WORK = site_of("time spent within a timeout")
_ENDING_TIMEOUT_S = 0.5
"""The finalizers of a thread's variables may be waiting for whoever asks whether it is alive."""


def intercept(turns: Turns) -> None:
    _intercept_lock(_thread.LockType, turns, lambda lock: not lock.locked())
    _intercept_lock(_thread.RLock, turns, lambda lock: repr(lock).startswith("<unlocked"))
    _intercept_conditions(turns)
    _intercept_simple_queues(turns)
    _intercept_threads()
    _order_futures()
    clocks.watch_timeouts()
    _keep_time()
    clocks.sleep_instead = _sleep
    after_pause.append(_end_pause)
    requests.intercept()
    own_loops.watch()


def _replace(kind: type, **methods: Any) -> None:
    set_attributes(kind, methods)


def _point_of(thing: object, logical_thread: LogicalThread | None, asker: FrameType | None) -> FrameType | bool:
    """The user's request, if this use of a lock or a queue is a synchronisation point."""
    if logical_thread is None:
        strangers.note_use_by_stranger(thing)
    elif not logical_thread.is_pinned:
        if request := users_request(asker):
            strangers.note_use_in_turn(thing)
            return request
        strangers.note_use_by_library(thing, asker)
    return False


def _telling(turns: Turns, free: Callable[..., Any]) -> Callable[..., Any]:
    waiters = turns.waiters

    def free_and_tell(thing: Any, *args: Any) -> Any:
        if here.logical_thread is None:
            strangers.note_use_by_stranger(thing)
        result = free(thing, *args)
        if id(thing) in waiters:
            turns.wake_waiter(thing)
        return result

    return free_and_tell


def _intercept_lock(kind: Any, turns: Turns, is_free: Callable[[Any], bool]) -> None:
    take = kind.acquire
    new_lock = _thread.allocate_lock if kind is _thread.LockType else kind

    def acquire(lock: Any, blocking: bool = True, timeout: float = -1) -> bool:
        logical_thread = here.logical_thread
        if not (request := _point_of(lock, logical_thread, sys._getframe().f_back)) or not logical_thread:
            return take(lock, blocking, timeout)  # type: ignore[no-any-return]
        if timeout != -1:
            take(new_lock(), blocking, timeout)  # Python refuses what it would.
        logical_thread.reach(request, may_yield=True)
        try:
            if not logical_thread.part.turns and take(lock, False):
                return True
            limit = 0 if not blocking else None if timeout < 0 else timeout
            return logical_thread.wait(lock, lambda: take(lock, False), lambda: is_free(lock), limit)
        finally:
            logical_thread.go_on()

    _replace(
        kind,
        acquire=acquire,
        __enter__=acquire,
        release=_telling(turns, kind.release),
        __exit__=_telling(turns, kind.__exit__),
    )


def _intercept_conditions(turns: Turns) -> None:
    reentrant: Any = _thread.RLock
    restore = reentrant._acquire_restore

    def acquire_restore(lock: Any, state: tuple[int, int]) -> None:
        logical_thread = here.logical_thread
        if not (request := _point_of(lock, logical_thread, sys._getframe().f_back)) or not logical_thread:
            return restore(lock, state)  # type: ignore[no-any-return]
        logical_thread.reach(request)
        logical_thread.wait(
            lock, lambda: lock.acquire(False), lambda: repr(lock).startswith("<unlocked"), None, may_halt=False
        )
        for _ in range(state[0] - 1):
            lock.acquire()
        logical_thread.go_on()

    _replace(reentrant, _acquire_restore=acquire_restore, _release_save=_telling(turns, reentrant._release_save))

    def of_lock(name: str, default: Any, condition: Any) -> Any:
        if (own := vars(condition).get(name)) is not None and not isinstance(own, BuiltinMethodType):
            return own
        return getattr(condition._lock, name, None) or default.__get__(condition)

    def assign(name: str, condition: Any, method: Any = None) -> None:
        vars(condition)[name] = method

    # Each condition has bound these to its lock as it was made, which may have been before they were replaced.
    for name in ("acquire", "release", "_acquire_restore", "_release_save"):
        getter = functools.partial(of_lock, name, vars(threading.Condition).get(name))
        setter = functools.partial(assign, name)
        setattr(threading.Condition, name, property(getter, setter, setter))


def _intercept_simple_queues(turns: Turns) -> None:
    kind: Any = _queue.SimpleQueue
    take, give = kind.get, _telling(turns, kind.put)

    def get(items: Any, block: bool = True, timeout: float | None = None) -> Any:
        logical_thread = here.logical_thread
        if not (request := _point_of(items, logical_thread, sys._getframe().f_back)) or not logical_thread:
            return take(items, block, timeout)
        if timeout is not None:
            give(scratch := kind(), None)
            take(scratch, block, timeout)  # Python refuses what it would.
        logical_thread.reach(request, may_yield=True)
        try:
            logical_thread.wait(items, lambda: not items.empty(), lambda: not items.empty(), timeout if block else 0)
            return take(items, False)
        finally:
            logical_thread.go_on()

    def put(items: Any, item: Any, block: bool = True, timeout: float | None = None) -> None:
        logical_thread = here.logical_thread
        request = _point_of(items, logical_thread, sys._getframe().f_back)
        # The garbage collector puts None in an executor's queue, at no fixed point.
        if item is None or not request or not logical_thread:
            return give(items, item)  # type: ignore[no-any-return]
        logical_thread.reach(request)
        give(items, item)
        logical_thread.go_on()

    _replace(kind, get=get, put=put, put_nowait=put)


def _intercept_threads() -> None:
    """A thread has ended when its logical thread has, which the operating system learns a little later."""
    join_for_real, is_alive_for_real = threading.Thread.join, threading.Thread.is_alive

    def finish(thread: threading.Thread) -> None:
        """It has only its own variables left to free. One from a pickle has never been started."""
        if here.logical_thread and thread.ident is not None:
            join_for_real(thread, _ENDING_TIMEOUT_S)

    def join(thread: threading.Thread, timeout: float | None = None) -> None:
        logical_thread, other = here.logical_thread, getattr(thread, "_upwell_logical_thread", None)
        if other is not None and other.is_over and logical_thread is None:
            return None
        if logical_thread is None or other is None or other is logical_thread or logical_thread.is_pinned:
            return join_for_real(thread, timeout)
        logical_thread.reach(users_request(sys._getframe(1)) or True)
        logical_thread.wait(other, lambda: other.is_over, lambda: other.is_over, timeout and max(timeout, 0))
        logical_thread.go_on()
        return finish(thread) if other.is_over else None

    def is_alive(thread: threading.Thread) -> bool:
        logical_thread = getattr(thread, "_upwell_logical_thread", None)
        if not (logical_thread and process.actor):  # A forked child has no actor, and none of its threads.
            return is_alive_for_real(thread)
        if is_over := logical_thread.is_over:
            finish(thread)
        return not is_over

    threading.Thread.join, threading.Thread.is_alive = join, is_alive  # type: ignore[assignment, method-assign]


def _order_futures() -> None:
    """`as_completed` and `wait` keep futures in sets. The user's own keep their places there through a pickle.

    Any other is hashed as a plain object is, and as it may have been already.
    """
    initialise = Future.__init__

    def number(future: Any) -> None:
        initialise(future)
        if (logical_thread := here.logical_thread) and users_request(sys._getframe(1)):
            future._upwell_hash = logical_thread.next_hash()

    _base.id = hash  # type: ignore[attr-defined]  # It takes the locks of futures in that order.
    Future.__init__ = number  # type: ignore[assignment, method-assign]
    Future.__hash__ = lambda self: vars(self).get("_upwell_hash") or hash_by_number(self)  # type: ignore[method-assign]


def _keep_time() -> None:
    threading._time = queue.time = _timeout_clock  # type: ignore[attr-defined]
    _base.time = SimpleNamespace(monotonic=_timeout_clock)  # type: ignore[attr-defined]


def _timeout_clock() -> float:
    logical_thread, asker = here.logical_thread, sys._getframe(1)
    if logical_thread and not logical_thread.is_pinned and users_request(asker):
        if asker.f_code.co_name in _AROUND_USERS_CODE:
            logical_thread.count_work(time.monotonic.at(_WORK))  # type: ignore[attr-defined]
        return logical_thread.waited_s
    clocks.note_timeout()
    return time.monotonic()


def _sleep(seconds: float) -> bool:
    logical_thread = here.logical_thread
    if logical_thread is None or logical_thread.is_pinned or not seconds >= 0 or not users_request(sys._getframe(1)):
        return False
    if pause.hides_nondeterminism and not logical_thread.is_background:
        return False  # The user has paused the recording, so a replay may sleep more often or less, as a library may.
    is_polling = pause.hides_nondeterminism and not logical_thread.loop
    logical_thread.reach_unrecorded(is_end=False) if is_polling else logical_thread.reach()
    try:
        if is_polling and logical_thread.has_gone_on_here():
            return False
        logical_thread.wait(logical_thread.name, _never, _never, max(seconds, 1e-9))
        return True
    finally:
        logical_thread.go_on()


def _end_pause() -> None:
    """A replay that has slept less takes the turns of the other sleeps here."""
    if (
        (logical_thread := here.logical_thread)
        and logical_thread.is_background
        and not logical_thread.loop
        and not logical_thread.is_pinned
    ):
        logical_thread.reach_unrecorded(is_end=True)
        logical_thread.go_on()


def _never() -> bool:
    return False
