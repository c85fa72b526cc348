"""`concurrent.futures.Executor`, on a cluster."""

from __future__ import annotations

import collections
import concurrent.futures
import contextlib
import enum
import functools
import itertools
import os
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from upwell._core import callbacks
from upwell._core.cluster import whole_cpus
from upwell._core.code import name_of
from upwell._core.process import attached, process
from upwell._core.recording import recall, record, site_of
from upwell._decorator import remote
from upwell._driver import ending
from upwell._native import Recorder, SessionLost

if TYPE_CHECKING:
    from upwell._native import InputStream, ObjectRef

T = TypeVar("T")

# More than one, so that a core has its next task while the last one's result travels.
_TASKS_PER_CPU = 2
_REMEMBERED_NAMES = 256
_CALL, _WAS_MADE = site_of("executor's call"), site_of("made or cancelled")


class _Call(NamedTuple):
    future: Future[Any]
    function: Callable[..., Any]
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    input_stream: InputStream | None
    """Its own, so that a replay finds it whichever thread made it, and when."""
    job: str | None = None
    """A driver's, which may have called `shutdown()` by the call's turn."""


class Executor(concurrent.futures.Executor):
    """Runs each call as a task with these `options`. It also serves as Dask's `scheduler=`, and for `run_in_executor`.

    At most `max_workers` calls are tasks at once: by default two for each CPU of the cluster. The others wait in this
    process, where they can be cancelled and are not yet saved. The program does not exit until all are done.
    An argument that is a ref is replaced by its value.

    Inside a task or an actor, its calls hold no CPU by default. A plain actor should leave none waiting when its
    method returns, or it may die in a replay. A `with` inside the method sees to that.
    """

    _delays_exit = True
    _is_fed_by_daemon = False
    _backlog = 0
    """How many of a driver's calls have been accepted, and are not yet tasks."""

    def __init__(self, max_workers: int | None = None, **options: Any) -> None:
        if max_workers is not None and max_workers <= 0:
            raise ValueError("max_workers must be greater than 0")
        if options.get("num_returns", 1) != 1:
            raise ValueError("A future has one result, so num_returns cannot be set.")
        if process.is_worker:
            # A task that waits on a plain future keeps its CPU, so such tasks could hold every one between them.
            options = {"num_cpus": 0, "scheduling_strategy": "SPREAD"} | options
        task: Any = remote(_apply).options(**options)
        self._task_named = functools.lru_cache(_REMEMBERED_NAMES)(
            lambda name: task.options(name=options.get("name", name))
        )
        # Dask reads this attribute.
        self._max_workers = max_workers or max(1, whole_cpus() * _TASKS_PER_CPU)
        self._is_shut = False
        self._forget_calls()
        _all[self] = None

    def _forget_calls(self) -> None:
        """A forked child would never hear of its parent's."""
        self._backlog = 0
        self._changed = threading.Condition()
        self._waiting: collections.deque[_Call] = collections.deque()
        self._doomed: list[Future[Any]] = []
        """In a replay, those that are going to be cancelled before their turn."""
        self._running = 0

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        if _exit_stage and _is_users_daemon():
            self._note_late_call()
        logical_thread = None
        if process.actor and process.actor.overlap and process.begin_turns:
            logical_thread = process.begin_turns(
                sys._getframe(1)
            )  # It takes turns already, so their order is recorded.
        job = None if process.is_worker else attached().program.job
        call = _Call(Future(), fn, args, kwargs, None if logical_thread else self._start_input_stream(), job)
        if self._delays_exit and (job or process.is_script):
            _in_use[self] = None
        if logical_thread:
            vars(call.future)["_upwell_hash"] = logical_thread.next_hash()
        with _within(call.input_stream):
            (was_made,) = (call.input_stream and recall(_WAS_MADE)) or (None,)
        if call.input_stream and was_made is None:
            call.future.add_done_callback(functools.partial(_note_cancellation, call.input_stream))
        with self._changed:
            if self._is_shut:
                raise RuntimeError("cannot schedule new futures after shutdown")
            if was_made is False:
                call.future.add_done_callback(Future.set_running_or_notify_cancel)
                self._doomed.append(call.future)
                return call.future
            self._backlog += bool(job)
            if self._running >= self._max_workers and not was_made:
                self._waiting.append(call)
                return call.future
            self._running += 1
        self._fill_place(call, is_new=not was_made)
        return call.future

    def map(
        self,
        fn: Callable[..., T],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int = 1,
        **others: Any,
    ) -> Iterator[T]:
        """Each task makes `chunksize` calls."""
        if chunksize < 1:
            raise ValueError("chunksize must be >= 1.")
        if chunksize == 1:
            return super().map(fn, *iterables, timeout=timeout, **others)
        calls = zip(*iterables, strict=False)
        chunks = iter(lambda: list(itertools.islice(calls, chunksize)), [])
        lists = super().map(_apply_to_each, itertools.repeat(fn), chunks, timeout=timeout, **others)
        return itertools.chain.from_iterable(lists)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """The connection to the cluster stays."""
        with self._changed:
            self._is_shut = True
            doomed = [*self._doomed, *(call.future for call in self._waiting)] if cancel_futures else []
        for future in doomed:
            future.cancel()
        if wait:
            with self._changed:
                self._changed.wait_for(lambda: not self._running)

    def _note_late_call(self) -> None:
        """A daemon thread may never stop submitting. So it is not waited for until the last wait, which refuses it."""
        if _exit_stage is _ExitStage.LAST:
            raise RuntimeError("cannot schedule new futures after interpreter shutdown")
        with self._changed:
            self._is_fed_by_daemon = True
            self._changed.notify_all()

    def _start_input_stream(self) -> InputStream | None:
        return None if process.actor and process.actor.overlap else Recorder.start_input_stream(_CALL, False)

    def _fill_place(self, call: _Call | None, *, is_new: bool = True) -> None:
        while call:
            future, function, args, kwargs, input_stream, job = call
            try:
                if future.set_running_or_notify_cancel():
                    if job and not (process.attachment and process.attachment.program.job == job):
                        raise SessionLost("This call was still waiting in its Executor at upwell.shutdown().")
                    with _within(input_stream):
                        if input_stream and is_new:
                            record(_WAS_MADE, True)
                        ref: ObjectRef[Any] = self._task_named(name_of(function)).remote(function, *args, **kwargs)
                    return self._watch(ref, future)
            except Exception as error:
                future.set_exception(error)
            except KeyboardInterrupt as interruption:  # Its place must be given up, or the exit would wait for it.
                future.set_exception(interruption)
                self._fill_place(self._next_or_vacate())
                raise
            finally:
                if job:
                    with self._changed:
                        self._backlog -= 1
                        self._changed.notify_all()
            call, is_new = self._next_or_vacate(), True

    def _watch(self, ref: ObjectRef[Any], future: Future[Any]) -> None:
        callbacks.add(self, ref.future(), functools.partial(self._settle, future))

    def _next_or_vacate(self) -> _Call | None:
        with self._changed:
            if self._waiting and self._running <= self._max_workers:
                return self._waiting.popleft()
            self._running -= 1
            self._changed.notify_all()
            return None

    def _settle(self, future: Future[Any], task: Future[Any]) -> None:
        if (error := task.exception()) is None:
            future.set_result(task.result())
        else:
            future.set_exception(error)
        self._fill_place(self._next_or_vacate())


_all: weakref.WeakKeyDictionary[Executor, None] = weakref.WeakKeyDictionary()
_in_use: weakref.WeakKeyDictionary[Executor, None] = weakref.WeakKeyDictionary()


class _ExitStage(enum.Enum):
    BEFORE_THREADS_END = enum.auto()
    LAST = enum.auto()


_exit_stage: _ExitStage | None = None


def _is_users_daemon() -> bool:
    return (current := threading.current_thread()).daemon and not current.name.startswith("upwell-")


def _finish_before_threads_end() -> None:
    global _exit_stage
    _exit_stage = _ExitStage.BEFORE_THREADS_END
    try:
        for executor in list(_in_use):
            with executor._changed:
                while executor._running and not executor._is_fed_by_daemon:
                    executor._changed.wait()
    except KeyboardInterrupt:
        _in_use.clear()
        raise


def _finish_last() -> None:
    global _exit_stage
    _exit_stage = _ExitStage.LAST
    _finish()


def _finish(*, only_with_backlog: bool = False) -> None:
    """Each is waited for once, so that one Ctrl-C ends the wait. A callback cannot wait for its own executor."""
    while _in_use and not threading.current_thread().name.startswith("upwell-"):
        executor, _ = _in_use.popitem()
        with executor._changed:
            while executor._running and (executor._backlog or not only_with_backlog):
                executor._changed.wait()


def _forget_parent() -> None:
    global _exit_stage
    _exit_stage = None
    _in_use.clear()
    for executor in list(_all):
        executor._forget_calls()


ending.before_disconnect.append(functools.partial(_finish, only_with_backlog=True))
ending.before_exit.append(_finish_last)
os.register_at_fork(after_in_child=_forget_parent)
with contextlib.suppress(RuntimeError):  # An exit handler has imported this.
    threading._register_atexit(_finish_before_threads_end)  # type: ignore[attr-defined]


@contextlib.contextmanager
def _within(input_stream: InputStream | None) -> Iterator[None]:
    outer = Recorder.enter(input_stream or Recorder.input_stream())
    try:
        yield
    finally:
        Recorder.enter(outer)


def _note_cancellation(input_stream: InputStream, future: Future[Any]) -> None:
    if future.cancelled():
        with _within(input_stream):
            record(_WAS_MADE, False)


def _apply(*call: Any, **kwargs: Any) -> Any:
    """The function has no name here, since a keyword might have the same."""
    return call[0](*call[1:], **kwargs)


def _apply_to_each(function: Callable[..., T], calls: list[tuple[Any, ...]]) -> list[T]:
    return [function(*call) for call in calls]  # An iterator would take a `StopIteration` for its end.
