"""Gives a pool's callbacks a thread of their own, as in Python's pools, so that they may wait for another's futures."""

from __future__ import annotations

import collections
import functools
import logging
import os
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from upwell._core.process import process


class _Runner:
    """Runs one at a time, in the order in which their futures ended. It lives only while it has any to run."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._due: collections.deque[Callable[[], object]] = collections.deque()
        """The first is running."""

    def queue(self, callback: Callable[[Future[Any]], object], future: Future[Any]) -> None:
        with self._lock:
            self._due.append(functools.partial(callback, future))
            if len(self._due) > 1:
                return
        try:
            threading.Thread(target=self._run, name="upwell-callbacks", daemon=True).start()
        except RuntimeError:  # The interpreter is exiting.
            self._run()

    def _run(self) -> None:
        while True:
            try:
                self._due[0]()
            except BaseException:
                logging.getLogger("concurrent.futures").exception("exception calling callback")
            with self._lock:
                _finished = self._due.popleft()  # Its finalizers must not run under the lock.
                if not self._due:
                    return
            del _finished


_runners: weakref.WeakKeyDictionary[object, _Runner] = weakref.WeakKeyDictionary()
os.register_at_fork(after_in_child=_runners.clear)


def add(pool: object, future: Future[Any], callback: Callable[[Future[Any]], object]) -> None:
    # A replay repeats the order of a step's callbacks only if they all run where its futures are completed.
    if not process.is_worker:
        callback = functools.partial(_runners.setdefault(pool, _Runner()).queue, callback)
    future.add_done_callback(callback)
