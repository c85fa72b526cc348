"""Threads that wait for calls, so that a rollout neither waits for each nor notices its result late.

A `ThreadPoolExecutor` for each episode would do, but its threads, futures and conditions cost more than the calls that
they time.
"""

import threading
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any


class Outcome:
    """What a watcher's work returns or raises."""

    __slots__ = ("_error", "_pending", "_value")

    def __init__(self):
        self._error: BaseException | None = None
        self._pending = threading.Lock()
        self._pending.acquire()

    def result(self) -> Any:
        with self._pending:
            if self._error:
                raise self._error
            return self._value

    def settle(self, work: Callable[..., Any], args: tuple) -> None:
        try:
            self._value = work(*args)
        except BaseException as error:
            self._error = error
        self._pending.release()


# The queue of each thread that has nothing to do. The last is the warmest.
_idle: list[SimpleQueue] = []


def start(work: Callable[..., Any], *args: Any) -> Outcome:
    """Has a thread do the work at once. Threads are kept for the life of the process."""
    try:
        queue = _idle.pop()
    except IndexError:
        queue = SimpleQueue()
        threading.Thread(target=_serve, args=(queue,), daemon=True).start()
    outcome = Outcome()
    queue.put((outcome, work, args))
    return outcome


def _serve(queue: SimpleQueue) -> None:
    while True:
        Outcome.settle(*queue.get())
        _idle.append(queue)
