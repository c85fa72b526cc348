"""The pool, and its actors."""

from __future__ import annotations

import itertools
import logging
import math
import pickle
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any

from upwell._core.cluster import whole_cpus
from upwell._core.errors import user_traceback
from upwell._core.objects import get, put, wait
from upwell._core.submission import batch
from upwell._decorator import remote
from upwell._driver import connection
from upwell.actor import kill
from upwell.util.multiprocessing import scopes
from upwell.util.multiprocessing.feeds import Feed
from upwell.util.multiprocessing.labels import Labeller
from upwell.util.multiprocessing.results import AsyncResult, OrderedIMapIterator, UnorderedIMapIterator
from upwell.util.multiprocessing.results import PoolTaskError as PoolTaskError

if TYPE_CHECKING:
    from upwell._native import ObjectRef
    from upwell.util.multiprocessing.results import Callback, Chunk

    Function = Callable[..., Any]

_CHUNKS_PER_PROCESS = 4


class PoolActor:
    """One with an initialiser is restored from an image or by a replay, since what that sets up is in no instance."""

    def __init__(self, setup: list[ObjectRef[tuple[Function, tuple[Any, ...], dict[int, Any]]]]) -> None:
        self._is_set_up = bool(setup)
        scopes.share(follows_driver=not setup)
        if setup:
            initializer, initargs, labelled = get(setup[0])
            scopes.settle(initializer, labelled)(*initargs)
        scopes.await_chunk()

    def __getstate__(self) -> dict[str, Any]:
        if self._is_set_up:
            raise pickle.PicklingError("what a pool's initialiser sets up is in no instance")
        return dict(vars(self))

    def __setstate__(self, state: dict[str, Any]) -> None:
        PoolActor.__init__(self, [])

    def run(
        self, func: Function, calls: list[Iterable[Any]], kwargs: dict[str, Any], labelled: dict[int, Any]
    ) -> list[Any]:
        func, outcomes = scopes.settle(func, labelled), []
        for args in calls:
            try:
                outcomes.append(func(*args, **kwargs))
            except Exception as error:
                outcomes.append(PoolTaskError(error, user_traceback(error)))
        scopes.await_chunk()
        return outcomes


class Pool:
    """Has the methods of `multiprocessing.Pool`. Its processes are actors, which take chunks of calls in turn.

    Args:
        processes: by default, one for each of the cluster's CPUs. A cluster that is started for the pool gets as many.
        initializer, initargs: called in each process as it starts, and again if it has to be recovered.
        maxtasksperchild: how many chunks a process runs before it is replaced.
        ray_address: for `init()`, if that has not been called.
        ray_remote_args: the actors' options.
    """

    def __init__(
        self,
        processes: int | None = None,
        initializer: Function | None = None,
        initargs: Iterable[Any] | None = None,
        maxtasksperchild: int | None = None,
        context: Any = None,
        ray_address: str | None = None,
        ray_remote_args: dict[str, Any] | None = None,
    ) -> None:
        if context:
            logging.getLogger(__name__).warning("The 'context' argument is ignored: the cluster starts the processes.")
        size = _connect(processes, ray_address)
        # A finished call's reply is kept, whatever a replay of it gives.
        options = {"scheduling_strategy": "SPREAD", "on_divergence": "warn"} | (ray_remote_args or {})
        self._class: Any = remote(PoolActor).options(**options)
        self._labeller = Labeller()
        labelled, self._sent_first = self._labeller.label(initializer, frozenset())
        self._sent = [self._sent_first] * size
        """The names that each process has, if there is an initialiser."""
        self._setup = [put((initializer, tuple(initargs or ()), labelled))] if initializer else []
        self._chunks_per_life = maxtasksperchild or math.inf
        self._turns = itertools.cycle(range(size))
        self._lock = threading.RLock()
        self._closed = False
        self._retired: dict[ObjectRef[Any], Any] = {}
        """Actors that get no more work, each by a call that returns once it has run what it had."""
        self._with_callbacks: weakref.WeakSet[AsyncResult] = weakref.WeakSet()
        self._feeds: dict[Feed, None] = {}
        """Of each `imap` that has not ended."""
        with batch():
            self._actor_pool = [(self._class.remote(self._setup), 0) for _ in range(size)]
        get([actor.__ray_ready__.remote() for actor, _ in self._actor_pool])

    def apply(self, func: Function, args: Iterable[Any] | None = None, kwargs: Any = None, *, kwds: Any = None) -> Any:
        return self.apply_async(func, args, kwargs or kwds).get()

    def apply_async(
        self,
        func: Function,
        args: Iterable[Any] | None = None,
        kwargs: dict[str, Any] | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
        *,
        kwds: dict[str, Any] | None = None,
    ) -> AsyncResult:
        """`kwds` is the standard library's name for `kwargs`."""
        self._check_running()
        chunk = self._submit(func, [() if args is None else tuple(args)], kwargs or kwds or {})
        return self._result([chunk], callback, error_callback, is_single=True)

    def map(self, func: Function, iterable: Iterable[Any], chunksize: int | None = None) -> Any:
        return self.map_async(func, iterable, chunksize).get()

    def map_async(
        self,
        func: Function,
        iterable: Iterable[Any],
        chunksize: int | None = None,
        callback: Callback = None,
        error_callback: Callback = None,
    ) -> AsyncResult:
        return self.starmap_async(func, zip(iterable), callback, error_callback, chunksize=chunksize)

    def starmap(self, func: Function, iterable: Iterable[Iterable[Any]], chunksize: int | None = None) -> Any:
        return self.starmap_async(func, iterable, chunksize=chunksize).get()

    def starmap_async(
        self,
        func: Function,
        iterable: Iterable[Iterable[Any]],
        callback: Callback = None,
        error_callback: Callback = None,
        *,
        chunksize: int | None = None,
    ) -> AsyncResult:
        calls = list(iterable)
        if chunksize is None:
            chunksize = math.ceil(len(calls) / (len(self._actor_pool) * _CHUNKS_PER_PROCESS)) or 1
        with batch():
            chunks = [chunk for chunk, _ in list(self._submissions(func, iter(calls), chunksize))]
        return self._result(chunks, callback, error_callback)

    def imap(self, func: Function, iterable: Iterable[Any], chunksize: int | None = 1) -> OrderedIMapIterator:
        return OrderedIMapIterator(self._feed(func, iterable, chunksize))

    def imap_unordered(
        self, func: Function, iterable: Iterable[Any], chunksize: int | None = 1
    ) -> UnorderedIMapIterator:
        return UnorderedIMapIterator(self._feed(func, iterable, chunksize))

    def close(self) -> None:
        """Takes no more work. What has been asked for goes on."""
        with self._lock:
            if not self._closed:
                self._closed = True
                for actor, _ in self._actor_pool:
                    self._retire(actor)

    def terminate(self) -> None:
        """Takes no more work, and ends the processes at once."""
        with self._lock:
            self._closed = True
            feeds, self._feeds = self._feeds, {}
            for feed in list(feeds):
                feed.stop()
            for actor in {*self._retired.values(), *(actor for actor, _ in self._actor_pool)}:
                kill(actor)

    def join(self) -> None:
        """Waits for the work that has been submitted, and for its callbacks. Then ends the processes."""
        if not self._closed:
            raise ValueError("Pool is still running")
        feeds = list(self._feeds)
        for feed in feeds:
            feed.go_on_alone()
        for feed in feeds:
            feed.join()
        wait(list(self._retired), num_returns=len(self._retired))
        for result in list(self._with_callbacks):
            result.wait()
        self.terminate()

    def __enter__(self) -> Pool:
        self._check_running()
        return self

    def __exit__(self, *exception: object) -> None:
        self.terminate()

    def _check_running(self) -> None:
        if self._closed:
            raise ValueError("Pool not running")

    def _result(
        self, chunks: list[Chunk], callback: Callback, on_error: Callback, is_single: bool = False
    ) -> AsyncResult:
        result = AsyncResult(self, chunks, callback, on_error, is_single)
        if callback or on_error:
            self._with_callbacks.add(result)
        return result

    def _submissions(
        self, func: Function, calls: Iterator[Iterable[Any]], chunksize: int | None
    ) -> Iterator[tuple[Chunk, int]]:
        """Submits each chunk as it is asked for, and gives it with its number of calls."""
        self._check_running()
        if chunksize is not None and chunksize < 1:
            raise ValueError(f"Chunksize must be 1+, not {chunksize}")
        chunks = iter(lambda: list(itertools.islice(calls, chunksize or 1)), [])
        return ((self._submit(func, chunk, {}), len(chunk)) for chunk in chunks)

    def _feed(self, func: Function, iterable: Iterable[Any], chunksize: int | None) -> Feed:
        submissions = self._submissions(func, zip(iterable), chunksize)
        feed = Feed(submissions, len(self._actor_pool), lambda ended: self._feeds.pop(ended, None))
        self._feeds[feed] = None
        return feed

    def _submit(self, func: Function, calls: list[Any], kwargs: dict[str, Any]) -> Chunk:
        with self._lock:
            place = next(self._turns)
            (actor, count), sent = self._actor_pool[place], self._sent[place]
            if count >= self._chunks_per_life:
                self._retire(actor)
                actor, count, sent = self._class.remote(self._setup), 0, self._sent_first
            labelled, sent = self._labeller.label(func, sent) if self._setup else ({}, sent)
            chunk: Chunk = actor.run.remote(func, calls, kwargs, labelled)
            self._actor_pool[place], self._sent[place] = (actor, count + 1), sent
            return chunk

    def _retire(self, actor: Any) -> None:
        for over in wait(list(self._retired), num_returns=len(self._retired), timeout=0)[0]:
            del self._retired[over]
        self._retired[actor.__ray_ready__.remote()] = actor


def _connect(processes: int | None, address: str | None) -> int:
    """Returns the pool's size."""
    if processes is not None and processes <= 0:
        raise ValueError("Processes in the pool must be >0.")
    if not connection.is_initialized():
        connection.init(address, num_cpus=processes if connection.resolve(address) is None else None)
    cpus = whole_cpus()
    if (processes or 1) > cpus:
        raise ValueError(f"Tried to start a pool with {processes or 1} processes, but the cluster has {cpus} CPUs.")
    return processes or cpus
