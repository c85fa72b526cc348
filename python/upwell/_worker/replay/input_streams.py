"""Makes each thread, piece of pooled work and asyncio task that a step starts an *input stream* of that step.

An input stream has the same name in every attempt, and its own inputs and history, so it does not matter how input
streams race.
"""

from __future__ import annotations

import _thread
import collections
import contextvars
import functools
import sys
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._native import Recorder, TaskTurns
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import appends, collector, locks, races, spawning, thread_names

if TYPE_CHECKING:
    from upwell._native import InputStream

_POOLED = site_of("pooled work")
_MAX_ENDED = 10_000

ended: collections.OrderedDict[tuple[bytes, int], None] = collections.OrderedDict()
"""The last threads and pieces of work to end, by step and input stream."""

_of_task: contextvars.ContextVar[InputStream | None] = contextvars.ContextVar("upwell_input_stream", default=None)


class _Running(threading.local):
    callbacks = 0
    """Of futures. Another run may have them in another thread."""


running = _Running()


def install() -> None:
    races.install()
    collector.install()
    _follow_threads()
    if sys.version_info >= (3, 13):
        _join_by_locks()
    when_imported("concurrent.futures", _follow_callbacks)
    when_imported("concurrent.futures.thread", _follow_executors)
    when_imported("multiprocessing.pool", _follow_thread_pools)
    when_imported("asyncio", _follow_tasks)


def run_as(input_stream: InputStream | None, function: Callable[..., Any], /, *args: Any, **keywords: Any) -> Any:
    outer = Recorder.enter(input_stream)
    try:
        return function(*args, **keywords)
    finally:
        Recorder.enter(outer)


def _run_thread(prelude: Callable[[], None] | None, function: Any, /, *args: Any, **keywords: Any) -> Any:
    if prelude is None:
        return function(*args, **keywords)
    prelude()
    try:
        return function(*args, **keywords)
    finally:
        races.end_thread()


def _run_piece(input_stream: InputStream, function: Callable[..., Any], /, *args: Any, **keywords: Any) -> Any:
    try:
        return run_as(input_stream, function, *args, **keywords)
    finally:
        thread_names.give_back()
        _note_end(input_stream)


def _run_callback(input_stream: InputStream, callback: Callable[[Any], object], future: Any) -> None:
    running.callbacks += 1
    try:
        run_as(input_stream, callback, future)
    finally:
        running.callbacks -= 1
        _note_end(input_stream)


def _note_end(input_stream: InputStream) -> None:
    ended[input_stream.step, input_stream.id] = None
    if len(ended) > _MAX_ENDED:
        ended.popitem(last=False)


def start(kind: str, *, shares_work: bool = False) -> InputStream | None:
    """For a shim, whose caller is starting it."""
    return Recorder.start_input_stream(sites.at(sys._getframe(1).f_back, kind), shares_work)


def _follow_threads() -> None:
    real_start, real_run = threading.Thread.start, threading.Thread._bootstrap_inner  # type: ignore[attr-defined]
    real_start_new = _thread.start_new_thread
    input_streams: dict[int, InputStream] = {}
    preludes: dict[int, Callable[[], None] | None] = {}

    def starting(self: threading.Thread) -> None:
        if not self.name.startswith("upwell") and (input_stream := start("thread", shares_work=True)):
            input_streams[id(self)], vars(self)["upwell_step"] = input_stream, input_stream.step
            locks.begin(sys._getframe(1))
            appends.note_thread()
        starter = sys._getframe(1)
        if isinstance(self, threading.Timer) and races.is_librarys(starter):  # Most are cancelled, as JAX's is.
            self.function = functools.partial(_run_thread, races.begin_late, self.function)
        elif not (races.is_harmless(self) or spawning.takes_turns(self)):
            preludes[id(self)] = races.prelude(starter, is_daemon=self.daemon, takes_turns=id(self) in input_streams)
        try:
            real_start(self)
        finally:
            preludes.pop(id(self), None)
            input_streams.pop(id(self), None)  # It has begun by now, or never will.

    def run(self: threading.Thread) -> None:
        Recorder.enter(input_stream := input_streams.get(id(self)))
        TaskTurns.take()
        _run_thread(preludes.get(id(self)), real_run, self)
        if input_stream:
            _note_end(input_stream)

    def start_new_thread(function: Any, *arguments: Any) -> int:
        starter = sys._getframe().f_back
        if callable(function) and not (starter and sites.is_by(starter, sites.Author.ENGINE)):
            function = functools.partial(_run_thread, races.prelude(starter, is_daemon=False), function)
        return real_start_new(function, *arguments)

    sites.replace(_thread, "start_new_thread", start_new_thread)
    sites.replace(threading.Thread, "start", starting)
    sites.replace(threading.Thread, "_bootstrap_inner", run)


def _join_by_locks() -> None:
    """As earlier versions of Python did, so that a task's thread can hand over its turn there."""
    real_join, real_run = threading.Thread.join, threading.Thread._bootstrap_inner  # type: ignore[attr-defined]
    running: dict[int, _thread.LockType] = {}

    def run(self: threading.Thread) -> None:
        with running.setdefault(id(self), _thread.allocate_lock()):
            try:
                real_run(self)
            finally:
                del running[id(self)]

    def join(self: threading.Thread, timeout: float | None = None) -> None:
        if locks.waits and (lock := running.get(id(self))) and self.ident != threading.get_ident():
            if not lock.acquire(timeout=-1 if timeout is None else max(timeout, 0)):
                return
            lock.release()
        real_join(self, timeout)

    sites.replace(threading.Thread, "_bootstrap_inner", run)
    sites.replace(threading.Thread, "join", join)


def _follow_executors(module: Any) -> None:
    real = module.ThreadPoolExecutor.submit

    def submit(self: Any, function: Any, /, *args: Any, **keywords: Any) -> Any:
        if not (input_stream := start("work")):
            return real(self, function, *args, **keywords)
        locks.begin(sys._getframe(1))
        future = real(self, _run_piece, input_stream, function, *args, **keywords)
        future.upwell_rank = input_stream.id
        return future

    sites.replace(module.ThreadPoolExecutor, "submit", submit)


def _follow_thread_pools(module: Any) -> None:
    pool = module.ThreadPool
    real_apply, real_generate = pool.apply_async, pool._guarded_task_generation

    def apply_async(self: Any, func: Any, *args: Any, **keywords: Any) -> Any:
        input_stream = start("work")
        return real_apply(
            self, functools.partial(_run_piece, input_stream, func) if input_stream else func, *args, **keywords
        )

    def generate(self: Any, *args: Any) -> Any:
        """The pool's own thread draws on this, so each piece is named by its place."""
        pieces, whole = real_generate(self, *args), Recorder.start_input_stream(_POOLED, False)
        if not whole:
            return pieces
        return (
            (work_item, place, functools.partial(_run_piece, whole.sibling(site_of(whole.id, place)), function), *rest)
            for work_item, place, function, *rest in pieces
        )

    sites.replace(pool, "apply_async", apply_async)
    sites.replace(pool, "_guarded_task_generation", generate)


def _follow_callbacks(futures: Any) -> None:
    """A callback runs in the thread that adds it or in the one that ends its future, whichever is later."""
    real = futures.Future.add_done_callback

    def add_done_callback(self: Any, fn: Any) -> None:
        frame = sites.caller()
        input_stream = start("callback") if frame and not sites.is_by(frame, sites.Author.STANDARD_LIBRARY) else None
        if input_stream:
            races.note()
        real(self, functools.partial(_run_callback, input_stream, fn) if input_stream else fn)

    sites.replace(futures.Future, "add_done_callback", add_done_callback)


def has_own_loop() -> bool:
    """Whether the running loop is one that user code started. An async actor's own records its turns instead."""
    loop = sys.modules["asyncio"]._get_running_loop()
    return not (process.actor and type(loop).__module__.startswith("upwell."))


def _follow_tasks(asyncio: Any) -> None:
    real_create = asyncio.BaseEventLoop.create_task

    def create_task(self: Any, coroutine: Any, **options: Any) -> Any:
        if type(self).__module__.startswith("upwell.") or not (input_stream := start("task")):
            return real_create(self, coroutine, **options)
        follow_handles()
        if options.get("context") is None:
            context = contextvars.copy_context()
            context.run(_of_task.set, input_stream)
            task = context.run(real_create, self, coroutine, **options)
        else:  # Other tasks may have that context too, and it may be running.
            task = real_create(self, coroutine, **options)
        task.upwell_input_stream = input_stream
        task.upwell_rank = input_stream.id
        return task

    sites.replace(asyncio.BaseEventLoop, "create_task", create_task)


@functools.cache
def follow_handles() -> Callable[[Any], None]:
    """Not before it is needed, since it slows every loop in the process. Returns what runs one for real."""
    handle = sys.modules["asyncio"].Handle
    real_run: Callable[[Any], None] = handle._run

    def run(self: Any) -> None:
        order = getattr(self._loop, "__dict__", {}).get("upwell_order")
        order.run(self) if order else run_handle(self)

    handle._run = run
    return real_run


def run_handle(handle: Any) -> None:
    task = getattr(handle._callback, "__self__", None)
    own = getattr(task, "upwell_input_stream", None) if isinstance(task, sys.modules["asyncio"].Task) else None
    input_stream = own or handle._context.get(_of_task)
    run_as(input_stream, follow_handles(), handle) if input_stream else follow_handles()(handle)
