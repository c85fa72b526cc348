"""The backend that `register_ray` registers."""

from __future__ import annotations

import copy
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any, NamedTuple

from joblib.parallel import TASK_PENDING, AutoBatchingMixin, ParallelBackendBase, parallel_config

from upwell._core.cluster import whole_cpus
from upwell._core.objects import get, put, wait
from upwell._core.process import process
from upwell._core.serialization import dumps
from upwell._native import digest
from upwell._remote import option_parsing
from upwell.util.executor import Executor

if TYPE_CHECKING:
    from upwell._native import ObjectRef

_SHARED_ARGUMENT_BYTES = 100 << 10
_TIMEOUT_CHECK_S = 0.1


class _Stored(NamedTuple):
    """Unpickles as the value."""

    digest: bytes
    ref: ObjectRef[Any]

    def __reduce__(self) -> tuple[Any, ...]:
        return get, (self.ref,)


class _BatchExecutor(Executor):
    _delays_exit = False  # joblib gives up the batches that nobody is waiting for.


class _CallersExecutor(_BatchExecutor):
    """Its futures end only in `advance`. So the caller's own thread makes each batch, and a replay makes the same."""

    def __init__(self, max_workers: int, **options: Any) -> None:
        super().__init__(max_workers, **options)
        self._futures: dict[ObjectRef[Any], Future[Any]] = {}

    def _start_input_stream(self) -> None:
        return None

    def _watch(self, ref: ObjectRef[Any], future: Future[Any]) -> None:
        self._futures[ref] = future

    def advance(self, parallel: Any) -> Any:
        """Takes the place of the question with which joblib begins each look for a result."""
        while self._futures and not parallel._aborting:
            has_result = parallel._jobs and parallel._jobs[0].status != TASK_PENDING
            max_wait_s = None if parallel.timeout is None else _TIMEOUT_CHECK_S
            if not (ready := wait(list(self._futures), timeout=0 if has_result else max_wait_s)[0]):
                break
            task: Future[Any] = Future()
            try:
                task.set_result(get(ready[0]))
            except Exception as error:
                task.set_exception(error)
            self._settle(self._futures.pop(ready[0]), task)
            if has_result or max_wait_s:
                break
        return type(parallel)._wait_retrieval(parallel)


class RayBackend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """Each batch is a task, with the options in `ray_remote_args`. A large array is sent once for all the batches."""

    default_n_jobs = -1
    supports_retrieve_callback = True
    parallel: Any

    def __init__(self, nesting_level: int | None = None, ray_remote_args: Any = None, **others: Any) -> None:
        super().__init__(nesting_level=nesting_level, **others)
        self.ray_remote_args: dict[str, Any] = ray_remote_args or {}
        self._executor: Executor | None = None
        self._stored: dict[int, _Stored] = {}

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 in Parallel has no meaning")
        if n_jobs is None or n_jobs > 0:
            return n_jobs or 1
        return max(1, whole_cpus() + 1 + n_jobs)

    def configure(self, n_jobs: int | None = 1, parallel: Any = None, **others: Any) -> int:
        if self._executor and parallel is not self.parallel:  # All under one `parallel_config` are given this backend.
            parallel._backend = own = copy.copy(self)
            own._executor, own._stored = None, {}
            return own.configure(n_jobs, parallel, **others)
        self.parallel, self._n_jobs = parallel, self.effective_n_jobs(n_jobs)
        # Ray's backend is made of actors, so its users may pass what only those can have.
        for_actors = option_parsing.ACTOR.checks.keys() - option_parsing.TASK.checks.keys()
        options = {name: value for name, value in self.ray_remote_args.items() if name not in for_actors}
        self._has_ended = threading.Event()
        if process.is_worker and hasattr(parallel, "_wait_retrieval"):
            self._executor = _CallersExecutor(self._n_jobs, **options)
            parallel._wait_retrieval = functools.partial(self._executor.advance, parallel)
        else:
            self._executor = _BatchExecutor(self._n_jobs, **options)
        return self._n_jobs

    def submit(self, func: Any, callback: Callable[[Future[Any]], None] | None = None) -> Future[Any]:
        assert self._executor is not None
        calls = [
            (function, [*map(self._share, args)], {name: self._share(value) for name, value in kwargs.items()})
            for function, args, kwargs in func.items
        ]
        future = self._executor.submit(joblib_batch, calls, *self.get_nested_backend())
        if callback:
            future.add_done_callback(functools.partial(_complete, callback, self._has_ended))
        return future

    apply_async = submit  # Its name before joblib 1.5.

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def start_call(self) -> None:
        # joblib (1.6) keeps the batches that a failed call had not sent, and would give their results to this one.
        unsent = getattr(self.parallel, "_ready_batches", None)
        while unsent is not None and not unsent.empty():
            unsent.get()

    def stop_call(self) -> None:
        self._stored.clear()

    def terminate(self) -> None:
        if self._executor:
            self._has_ended.set()
            self._executor.shutdown(wait=False, cancel_futures=True)
        self._executor = None
        self.reset_batch_stats()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        self.terminate()
        if ensure_ready:
            self.configure(self._n_jobs, self.parallel)

    def _share(self, value: Any) -> Any:
        size_bytes = getattr(value, "nbytes", None)
        if not isinstance(size_bytes, int) or size_bytes < _SHARED_ARGUMENT_BYTES:
            return value
        stored, contents = self._stored.get(id(value)), digest(dumps(value))  # The caller may have changed it.
        if stored is None or stored.digest != contents:
            stored = self._stored[id(value)] = _Stored(contents, put(value))
        return stored


def _complete(callback: Any, has_ended: threading.Event, future: Future[Any]) -> None:
    """joblib (1.6) may count a batch that has outlived a failed call towards the next, which then ends too soon."""
    with callback.parallel._lock:  # The next call takes it as it begins.
        if not has_ended.is_set():
            callback(future)


def joblib_batch(calls: list[tuple[Any, Any, Any]], nested_backend: Any, nested_jobs: int | None) -> list[Any]:
    with parallel_config(backend=nested_backend, n_jobs=nested_jobs):
        return [function(*args, **kwargs) for function, args, kwargs in calls]
