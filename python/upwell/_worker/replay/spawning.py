"""Makes a logical thread of each thread that an actor's own code starts. A plain actor takes no turns before the
first."""

from __future__ import annotations

import contextlib
import functools
import os
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from types import FrameType
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._core.process import thread as current
from upwell._native import Races, current_frames
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.user_code import count_as_users, users_frames, users_request
from upwell._worker.replay import escapes

if TYPE_CHECKING:
    from upwell._worker.concurrency.logical_threads import LogicalThread
    from upwell._worker.concurrency.turns import Turns


class _Here(threading.local):
    logical_thread: LogicalThread | None = None
    is_collecting = was_pinned = False


here = _Here()
_strangers: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
"""The threads that steps have started, and that take no turns."""


def adopt_threads(cls: type, get_turns: Callable[[], Turns] | None) -> None:
    """For the thread that takes the actor's orders. Without turns, its threads are only noted."""
    count_as_users(cls)
    start_for_real, main = threading.Thread.start, threading.get_ident()

    def starter(frame: FrameType) -> LogicalThread | None:
        if (
            here.logical_thread.is_pinned if here.logical_thread else threading.get_ident() != main
        ) or not users_request(frame):
            return None
        if get_turns is None or _is_in_own_loop():
            return None
        if here.logical_thread is None and current.run:
            get_turns().begin_step(current.run)
        return here.logical_thread

    @functools.wraps(start_for_real)
    def start(thread: Any) -> None:
        if not (parent := starter(sys._getframe(1))) or thread.ident is not None:
            if (here.logical_thread or current.run) and not thread.name.startswith("upwell"):
                _strangers.add(thread)
            return start_for_real(thread)
        logical_thread = parent.child(_label_of(thread), is_pooled=is_executors(thread))
        try:
            run_as(logical_thread, thread, thread.run)
        finally:
            parent.go_on()

    def watch_executors(module: Any) -> None:
        submit_for_real = module.ThreadPoolExecutor.submit

        @functools.wraps(submit_for_real)
        def submit(*args: Any, **kwargs: Any) -> Any:
            if here.logical_thread is None:
                starter(sys._getframe(1))  # Its first future is made before its first thread.
            return submit_for_real(*args, **kwargs)

        module.ThreadPoolExecutor.submit = submit

    process.begin_turns = starter
    threading.Thread.start = start  # type: ignore[assignment, method-assign]
    when_imported("concurrent.futures.thread", watch_executors)


def refuse_strangers() -> None:
    """For a checkpoint. It would not hold such a thread, and nothing would start that again."""
    tops = current_frames() if _strangers else {}
    for thread in list(_strangers):
        if thread.is_alive() and (frames := users_frames(tops.get(thread.ident or 0))):
            raise RuntimeError(f"a thread that takes no turns is running its {frames[-1].f_code.co_name}")


def _is_in_own_loop() -> bool:
    """A loop that a step runs for itself takes no turns, so its threads are left to be input streams of that step."""
    return (
        "asyncio" in sys.modules
        and (loop := sys.modules["asyncio"]._get_running_loop())
        and not hasattr(loop, "logical_thread")
    )


def run_as(logical_thread: LogicalThread, thread: Any, run: Callable[[], None]) -> None:
    """Starts a thread, which does `run` as this logical thread."""

    def run_in_turns() -> None:
        del thread.run
        logical_thread.begin_in_background()
        try:
            run()
        except BaseException:  # Python would report it only after a `join` had returned.
            thread._invoke_excepthook(thread)
        finally:
            logical_thread.end()

    logical_thread.thread, thread.run = thread, run_in_turns
    Races.set_has_any(True)
    try:
        threading.Thread.start.__wrapped__(thread)  # type: ignore[attr-defined]
    except BaseException:
        del logical_thread.turns.logical_threads[logical_thread.name], thread.run
        raise
    thread._upwell_logical_thread = logical_thread


def takes_turns(thread: threading.Thread) -> bool:
    """For one that is being started."""
    return getattr(vars(thread).get("run"), "__globals__", None) is globals()


def is_executors(thread: Any) -> bool:
    return getattr(getattr(thread, "_target", None), "__module__", None) == "concurrent.futures.thread"


def _label_of(thread: Any) -> str:
    if is_executors(thread):
        return "a thread of its executor"
    function = getattr(thread, "function", None) or thread._target or type(thread)
    return f"its thread {getattr(function, '__name__', thread.name)}"


def without_turns(work: Callable[[], Any]) -> Any:
    """To the other logical threads it is one wait of this one's, whatever it does."""
    if not (logical_thread := here.logical_thread):
        return work()

    def work_as_no_logical_thread() -> Any:
        here.logical_thread = None
        try:
            return work()
        finally:
            here.logical_thread = logical_thread

    escapes.note("it works beside its own turns", lasts=True)
    logical_thread.reach()
    try:
        return logical_thread.step_out(work_as_no_logical_thread)
    finally:
        logical_thread.go_on()


@contextlib.contextmanager
def pinned() -> Iterator[None]:
    """The calling thread keeps any turn that it has. It is for a moment that a replay need not come to."""
    logical_thread = here.logical_thread
    if logical_thread is None or logical_thread.is_pinned:
        yield
        return
    with logical_thread.turns.mutex:
        logical_thread.is_pinned = True
    try:
        yield
    finally:
        logical_thread.go_on()


def leave_turns() -> None:
    if here.logical_thread:
        here.logical_thread.trap.clear()
        here.logical_thread = None


def _leave_turns_in_fork() -> None:
    if here.logical_thread:
        here.logical_thread.turns.waiters.clear()  # They are the parent's threads.
    leave_turns()


def _pin_for_fork() -> None:
    """The standard library's own handlers take locks in the child, ahead of `leave_turns`."""
    if logical_thread := here.logical_thread:
        here.was_pinned, logical_thread.is_pinned = logical_thread.is_pinned, True


def _unpin_after_fork() -> None:
    if here.logical_thread:
        here.logical_thread.is_pinned = here.was_pinned


os.register_at_fork(before=_pin_for_fork, after_in_parent=_unpin_after_fork, after_in_child=_leave_turns_in_fork)
