"""Reads an `imap`'s input, and submits it chunk by chunk.

While somebody reads the results, that reader asks for each chunk, so a slow one holds the input back. Once it has gone,
or the pool is being joined, a thread reads on, as in Python's own pool. An input may wait for anything, even for the
reader, so neither `join` nor a finalizer can read it.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterator
from multiprocessing import TimeoutError
from typing import TYPE_CHECKING

from upwell._core import upcalls
from upwell._core.objects import wait

if TYPE_CHECKING:
    from upwell.util.multiprocessing.results import Chunk


class Feed:
    def __init__(self, submissions: Iterator[tuple[Chunk, int]], width: int, on_end: Callable[[Feed], object]) -> None:
        self.width = width
        self.call_counts: dict[Chunk, int] = {}
        """Of the chunks that have not been read."""
        self._submissions: Iterator[tuple[Chunk, int]] | None = submissions
        self._on_end = on_end
        self._changed = threading.Condition()
        self._under_way: dict[Chunk, None] = {}
        self._untaken: list[Chunk] | None = []
        """None once the reader has gone."""
        self._is_reading_input = self._is_stopped = False
        self._thread: threading.Thread | None = None
        self._error: Exception | None = None

    def __setstate__(self, state: dict[str, object]) -> None:
        vars(self).update({"call_counts": {}} | state)  # Format 36 lacks it.

    def take(self, finished: Chunk | None = None) -> list[Chunk]:
        """For the reader: the chunks that are new. Unless a thread does that, it submits one."""
        with self._changed:
            if finished is not None:
                self._under_way.pop(finished, None)
            is_readers_turn = self._thread is None and self._submissions is not None
            self._is_reading_input |= is_readers_turn
        if is_readers_turn:
            try:
                self._submit_next()
            finally:
                with self._changed:
                    self._is_reading_input = False
                    self._changed.notify_all()
        with self._changed:
            taken, self._untaken = self._untaken or [], []
            if self._submissions is None and not self._under_way:
                self._on_end(self)
            return taken

    def await_more(self, timeout_s: float | None) -> list[Chunk]:
        """For a reader that has read all that it took. Nothing is the end."""
        if taken := self.take():
            return taken
        with self._changed:
            if self._thread and not self._changed.wait_for(lambda: self._untaken or not self._submissions, timeout_s):
                raise TimeoutError
            if self._error and not self._untaken:
                error, self._error = self._error, None
                raise error
        return self.take()

    def lose_reader(self) -> None:
        self._untaken = None
        self.go_on_alone()
        if self._thread is None:
            self._on_end(self)

    def go_on_alone(self) -> None:
        with self._changed:
            if self._thread is None and self._submissions is not None and not self._is_stopped:
                upcalls.note_escape("a thread reads the input of an imap")
                self._thread = threading.Thread(target=self._feed, name="upwell-imap", daemon=True)
                self._thread.start()

    def join(self) -> None:
        if self._thread:
            self._thread.join()
        if chunks := list(self._under_way):
            wait(chunks, num_returns=len(chunks), fetch_local=False)

    def stop(self) -> None:
        """For a pool that has been terminated. A reader is still told of each call that it did not make."""
        with self._changed:
            self._is_stopped = True

    def _submit_next(self) -> None:
        chunk = None
        try:
            chunk, call_count = next(self._submissions or iter(()), (None, 0))
        except Exception as error:  # The reader gets it in its place, after the results before it.
            self._error = error
        finally:  # A generator that has raised is at its end.
            with self._changed:
                if chunk is None:
                    self._submissions = None
                else:
                    self._under_way[chunk] = None
                    if self._untaken is not None:
                        self._untaken.append(chunk)
                        self.call_counts[chunk] = call_count
                self._changed.notify_all()

    def _feed(self) -> None:
        with contextlib.suppress(Exception), contextlib.ExitStack() as ending:  # Its session may have been closed.
            ending.callback(self._end)
            while chunks := self._next_round():
                ready, _ = wait(chunks, fetch_local=False)
                with self._changed:
                    self._under_way.pop(ready[0], None)

    def _next_round(self) -> list[Chunk]:
        """Returns those that are under way, once there are enough or there will be no more."""
        while True:
            with self._changed:
                self._changed.wait_for(lambda: not self._is_reading_input)
                if self._is_stopped:
                    if self._submissions is not None:
                        self._error = ValueError("Pool not running")
                    return []
                if self._submissions is None or len(self._under_way) >= self.width:
                    return list(self._under_way)
            self._submit_next()

    def _end(self) -> None:
        with self._changed:
            self._submissions = None
            self._changed.notify_all()
            self._on_end(self)
