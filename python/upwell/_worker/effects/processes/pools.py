"""Work that a step gives to a pool of processes. Each piece is logged with its result, which a replay is given.

One that has not changed the outside world is run again all the same, since it may have changed its process.
"""

from __future__ import annotations

import contextlib
import functools
import math
import os
import pickle
import sys
import weakref
from typing import Any, NamedTuple

from upwell._core.recording import exempted, recall, record, site_of
from upwell._native import ChildChanges, Recorder, read_without_yielding
from upwell._worker.effects.files import copies, maps
from upwell._worker.effects.processes import child_changes
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import disks, input_streams, made, notices, outside, owned
from upwell._worker.replay.outside import Request, Summary

_BY_FIRST_PATH = "os.remove", "os.rmdir", "os.mkdir", "os.truncate", "shutil.rmtree", "sqlite3.connect"
_BY_SECOND_PATH = "os.rename", "os.link", "os.symlink"
_ELSEWHERE = "subprocess.Popen", "os.system", "http.client.send"
_NO_FILES = "/dev/null", "/__pycache__", "/.cache/", ":memory:"
_SITE, _PRODUCTS = site_of("piece"), site_of("what a piece has left")
_MAX_STEPS = 1024
_MAX_RESULT_BYTES = 1 << 20
"""Of a piece that has changed nothing."""
_NOTE = "_upwell_note"
"""An attribute of a piece's error, which logs that as it is received."""


class _Products(NamedTuple):
    """The files that a piece has written whole on local disks, if no output snapshot has them."""

    checksums: dict[str, int]
    contents: bytes | Summary | None
    """None if they were too much to keep, or not all that it wrote."""


class _Deeds(NamedTuple):
    """Of a piece that has ended."""

    paths: dict[str, bool]
    """As `_changed`."""
    written_bytes: float
    """By the kernel's count, which has those of native code too."""


class _Use(NamedTuple):
    """One step's use of pools."""

    input_stream: Any
    written: set[str]
    """On local disks. What a second piece changes is neither's own."""
    expected: dict[int, dict[str, int]]
    """The checksums for each piece that is being run again."""


_lately: dict[bytes, _Use] = {}
_pools: weakref.WeakSet[Any] = weakref.WeakSet()
_have_changed_anything: bool | None = None
"""Of the pieces that have ended, if any has."""
_changed: dict[str, bool] | None = None
"""In a pool's process, by the piece that is running, with whether it owes nothing to what was there. The empty path
stands for a command or a request."""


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
    use = _lately.setdefault(input_stream.step, _Use(input_stream, set(), {}))
    if past := input_streams.run_as(input_stream, lambda: (it := Request(_SITE)).is_logged and it.outcome()):
        result, has_failed, changed = past
        if not changed:
            return functools.partial(_run_again, function, result)
        (products,) = input_streams.run_as(input_stream, recall, _PRODUCTS) or (_Products({}, None),)
        use.written.update(path for path, disk in changed if disk)
        lost = [path for path, disk in changed if path and owned.is_lost_to_child(path, disk)]
        if input_streams.run_as(input_stream, _put_back, products, lost) or len(lost) < len(changed):
            return functools.partial(_fail if has_failed else _give, result)
        for path in lost:
            child_changes.make_room(path)
        use.expected[input_stream.id] = products.checksums
    for step in list(_lately)[:-_MAX_STEPS]:
        _lately.pop(step, None)
    return functools.partial(_watch, (input_stream.step, input_stream.id), function)


def _put_back(products: _Products, lost: list[str]) -> bool:
    """Returns whether all that was lost had been kept."""
    is_kept = lost and products.contents and products.checksums.keys() >= set(lost)
    if whole := is_kept and products.contents and outside.fetch(products.contents):
        copies.put_back_products(whole, lost)
    return bool(whole)


def _keep(use: _Use, changed: list[tuple[str, disks.Disk]], deeds: _Deeds) -> None:
    local = [path for path, disk in changed if disk]
    own = [path for path in local if deeds.paths[path] and (path not in use.written or disks.is_folder(path))]
    use.written.update(local)
    if own:
        files = [path for path in own if disks.exists(path) and not disks.is_folder(path)]
        checksums = dict.fromkeys(own, 0) | {path: copies.checksum_of(path) for path in files}
        is_all = len(own) == len(changed) and deeds.written_bytes <= sum(map(exempted(os.path.getsize), files))
        record(_PRODUCTS, _Products(checksums, copies.keep_products(own, ()) if is_all else None))


def _compare(checksums: dict[str, int]) -> None:
    """The piece has been run again, for the sake of its lost files."""
    for path, checksum in checksums.items():
        if not disks.is_folder(path) and copies.checksum_of(owned.find(path)) != checksum:
            notices.diverge(f"{path} was lost with a disk, and its pool has now made another")


def _log(use: _Use, number: int, result: bytes, has_failed: bool, deeds: _Deeds) -> None:
    if Recorder.is_recording():
        changed = [(path, disks.disk_of(path) if path else ()) for path in sorted(deeds.paths)]
        if (checksums := use.expected.pop(number, None)) is not None:
            _compare(checksums)
        elif changed and Recorder.is_durable() and not maps.has_output_snapshots():
            _keep(use, changed, deeds)
        Request(_SITE).end((result, has_failed, changed))
        for path in deeds.paths:  # A savepoint may hold the pool, and only a replay would make them on another disk.
            made.note(path, step=use.input_stream.step)
        if changed:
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
    changed: dict[str, bool] = {}
    written_before, _changed = _written_bytes(), changed

    def deeds() -> _Deeds:
        return _Deeds(changed, _written_bytes() - written_before if changed else 0)

    try:
        result = function(*args, **keywords)
    except Exception as error:
        _changed = None
        vars(error).pop(_NOTE, None)
        with contextlib.suppress(Exception):  # The pool reports an error that cannot be pickled.
            if changed:
                vars(error)[_NOTE] = _Pickled(_note, *name, _settle(error, changed), True, deeds())
        raise
    finally:
        _changed = None
    try:
        pickled = _settle(result, changed)
    except Exception:
        return result
    is_logged = changed or len(pickled) <= _MAX_RESULT_BYTES
    return _Pickled(_arrive, *name, pickled, deeds()) if is_logged else _give(pickled)


def _written_bytes() -> float:
    """A kernel need not count them, and then no comparison holds."""
    with contextlib.suppress(OSError):
        return int(read_without_yielding("/proc/self/io").split()[3])
    return math.nan


def _settle(outcome: Any, changed: dict[str, bool]) -> bytes:
    from multiprocessing.reduction import ForkingPickler

    for path in changed.keys() | set(map(os.path.dirname, changed)):
        disks.flush(path)
    return bytes(ForkingPickler.dumps(outcome))


@functools.cache
def _listen() -> None:
    def hear(event: str, args: tuple[Any, ...]) -> None:
        if _changed is None:
            return
        if event in _ELSEWHERE:
            _changed[""] = False
        elif event in _BY_FIRST_PATH or event in _BY_SECOND_PATH or (event == "open" and args[2] & os.O_ACCMODE):
            path = outside.path_of(args[event in _BY_SECOND_PATH])
            if path and not any(part in path for part in _NO_FILES) and not sites.is_importing(sys._getframe(1)):
                _changed.setdefault(path, _is_afresh(event, args, _changed))

    sys.addaudithook(hear)


def _is_afresh(event: str, args: tuple[Any, ...], changed: dict[str, bool]) -> bool:
    if event == "os.rename":
        return changed.get(outside.path_of(args[0]) or "", False)
    return bool(args[2] & (os.O_TRUNC | os.O_EXCL)) if event == "open" else event == "os.mkdir"


def _arrive(step: bytes, number: int, result: bytes, deeds: _Deeds) -> Any:
    _note(step, number, result, False, deeds)
    return pickle.loads(result)


def _note(step: bytes, number: int, result: bytes, has_failed: bool, deeds: _Deeds) -> None:
    global _have_changed_anything
    _have_changed_anything = _have_changed_anything or bool(deeds.paths)
    # A result that holds a descriptor or shared memory can be received only once.
    if (use := _lately.get(step)) and b"multiprocessing" not in result:
        input_streams.run_as(use.input_stream.sibling(number), _log, use, number, result, has_failed, deeds)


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
