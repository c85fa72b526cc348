"""Work that a step gives to a pool of processes. Each piece is logged with its result, which a replay is given.

One that has not changed the outside world is run again all the same, since it may have changed its process.
"""

from __future__ import annotations

import contextlib
import functools
import os
import pickle
import sys
import weakref
from typing import Any

from upwell._core.recording import site_of
from upwell._native import ChildChanges, Recorder
from upwell._worker.effects.processes import child_changes
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import disks, input_streams, made, outside
from upwell._worker.replay.outside import Request

_BY_FIRST_PATH = "os.remove", "os.rmdir", "os.mkdir", "os.truncate", "shutil.rmtree", "sqlite3.connect"
_BY_SECOND_PATH = "os.rename", "os.link", "os.symlink"
_ELSEWHERE = "subprocess.Popen", "os.system", "http.client.send"
_NO_FILES = "/dev/null", "/__pycache__", "/.cache/", ":memory:"
_SITE = site_of("piece")
_MAX_STEPS = 1024
_MAX_RESULT_BYTES = 1 << 20
"""Of a piece that has changed nothing."""
_NOTE = "_upwell_note"
"""An attribute of a piece's error, which logs that as it is received."""

_lately: dict[bytes, Any] = {}
"""An input stream of each step that has used a pool."""
_pools: weakref.WeakSet[Any] = weakref.WeakSet()
_have_changed_anything: bool | None = None
"""Of the pieces that have ended, if any has."""
_changed: set[str] | None = None
"""In a pool's process, by the piece that is running. The empty path stands for a command or a request."""


def install() -> None:
    when_imported("multiprocessing.pool", _adapt_pools)
    when_imported("concurrent.futures.process", _adapt_executors)


def may_be_changing_outside() -> bool:
    """A snapshot would run such a piece again, even if its end had been logged by the time of the failure."""
    busy = (vars(pool).get("_cache") or vars(pool).get("_pending_work_items") for pool in _pools.copy())
    return _have_changed_anything is not False and any(busy)


def _note_pool(pool: Any) -> None:
    """Ahead of the start of its processes."""
    _pools.add(pool)
    if Recorder.is_recording() and Recorder.is_replaying() | Recorder.has_changes_ahead():
        ChildChanges.expect_displacement()


def _wrap(input_stream: Any, function: Any) -> Any:
    """Each piece has an input stream of its own, since the pool's threads hand it out and take its result."""
    if past := input_streams.run_as(input_stream, lambda: (it := Request(_SITE)).is_logged and it.outcome()):
        result, has_failed, changed = past
        if not changed:
            return functools.partial(_run_again, function, result)
        if not all(path and disks.is_lost(path, disk) for path, disk in changed):
            return functools.partial(_fail if has_failed else _give, result)
        for path, _ in changed:
            child_changes.make_room(path)
    _lately[input_stream.step] = input_stream
    for step in list(_lately)[:-_MAX_STEPS]:
        _lately.pop(step, None)
    return functools.partial(_watch, (input_stream.step, input_stream.id), function)


def _log(step: bytes, result: bytes, has_failed: bool, paths: list[str]) -> None:
    if Recorder.is_recording():
        Request(_SITE).end((result, has_failed, [(path, disks.disk_of(path) if path else ()) for path in paths]))
        for path in paths:  # A savepoint may hold the pool, and only a replay would make them on another disk.
            made.note(path, step=step)
        if paths:
            outside.save()


def _give(result: bytes, /, *_args: Any, **_keywords: Any) -> Any:
    return _Pickled(pickle.loads, result)


def _run_again(function: Any, result: bytes, /, *args: Any, **keywords: Any) -> Any:
    """It may read the time, or be given another of the pool's processes and so draw other numbers."""
    with contextlib.suppress(Exception):
        function(*args, **keywords)
    return _give(result)


def _fail(error: bytes, /, *_args: Any, **_keywords: Any) -> Any:
    raise pickle.loads(error)


class _Pickled:
    """Becomes what the function returns, as the step's process receives it."""

    def __init__(self, function: Any, *args: Any) -> None:
        self._call = function, args

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def _watch(name: tuple[bytes, int], function: Any, /, *args: Any, **keywords: Any) -> Any:
    global _changed
    _listen()
    changed: set[str] = set()
    _changed = changed
    try:
        result = function(*args, **keywords)
    except Exception as error:
        _changed = None
        vars(error).pop(_NOTE, None)
        with contextlib.suppress(Exception):  # The pool reports an error that cannot be pickled.
            if changed:
                vars(error)[_NOTE] = _Pickled(_note, *name, _settle(error, changed), True, sorted(changed))
        raise
    finally:
        _changed = None
    try:
        pickled = _settle(result, changed)
    except Exception:
        return result
    is_logged = changed or len(pickled) <= _MAX_RESULT_BYTES
    return _Pickled(_arrive, *name, pickled, sorted(changed)) if is_logged else _give(pickled)


def _settle(outcome: Any, changed: set[str]) -> bytes:
    from multiprocessing.reduction import ForkingPickler

    for path in changed | set(map(os.path.dirname, changed)):
        disks.flush(path)
    return bytes(ForkingPickler.dumps(outcome))


@functools.cache
def _listen() -> None:
    def hear(event: str, args: tuple[Any, ...]) -> None:
        if _changed is None:
            return
        if event in _ELSEWHERE:
            _changed.add("")
        elif event in _BY_FIRST_PATH or event in _BY_SECOND_PATH or (event == "open" and args[2] & os.O_ACCMODE):
            path = outside.path_of(args[event in _BY_SECOND_PATH])
            if path and not any(part in path for part in _NO_FILES) and not sites.is_importing(sys._getframe(1)):
                _changed.add(path)

    sys.addaudithook(hear)


def _arrive(step: bytes, number: int, result: bytes, paths: list[str]) -> Any:
    _note(step, number, result, False, paths)
    return pickle.loads(result)


def _note(step: bytes, number: int, result: bytes, has_failed: bool, paths: list[str]) -> None:
    global _have_changed_anything
    _have_changed_anything = _have_changed_anything or bool(paths)
    # A result that holds a descriptor or shared memory can be received only once.
    if (input_stream := _lately.get(step)) and b"multiprocessing" not in result:
        input_streams.run_as(input_stream.sibling(number), _log, step, result, has_failed, paths)


def _adapt_pools(module: Any) -> None:
    pool = module.Pool
    real_apply, real_generate = pool.apply_async, pool._guarded_task_generation
    real_start = pool.__init__

    @functools.wraps(real_start)
    def start(self: Any, *args: Any, **keywords: Any) -> None:
        if not isinstance(self, module.ThreadPool):
            _note_pool(self)
        real_start(self, *args, **keywords)

    def apply_async(self: Any, func: Any, *args: Any, **keywords: Any) -> Any:
        if isinstance(self, module.ThreadPool) or not (input_stream := input_streams.start("piece")):
            return real_apply(self, func, *args, **keywords)
        _pools.add(self)
        return real_apply(self, _wrap(input_stream, func), *args, **keywords)

    def generate(self: Any, *args: Any) -> Any:
        """The pool's own thread draws on this. How it cuts the work up depends on its size."""
        tasks = real_generate(self, *args)
        whole = None if isinstance(self, module.ThreadPool) else input_streams.start(f"pieces of {self._processes}")
        if not whole:
            return tasks
        _pools.add(self)
        return (
            (work_item, place, _wrap(whole.sibling(site_of(whole.id, place)), function), *rest)
            for work_item, place, function, *rest in tasks
        )

    sites.replace(pool, "__init__", start)
    sites.replace(pool, "apply_async", apply_async)
    sites.replace(pool, "_guarded_task_generation", generate)


def _adapt_executors(module: Any) -> None:
    real = module.ProcessPoolExecutor.submit

    def submit(self: Any, function: Any, /, *args: Any, **keywords: Any) -> Any:
        if not (input_stream := input_streams.start("piece")):
            return real(self, function, *args, **keywords)
        _note_pool(self)
        future = real(self, _wrap(input_stream, function), *args, **keywords)
        future.upwell_rank = input_stream.id
        return future

    sites.replace(module.ProcessPoolExecutor, "submit", submit)
