"""Ends the output snapshots of a task that keeps making calls beside its threads, or with what an earlier task has
left.

Its threads begin to take recorded turns (`crates/recorder/src/task_turns`), and it takes a savepoint once all wait.
A replay begins there, in the very same process, and follows the turns. From then on it is as an actor: it has snapshots
only from an escape until its next savepoint.
"""

from __future__ import annotations

import contextlib
import gc
import os
import queue
import sys
import threading
import time
import types
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from upwell._core import objects, ref_futures
from upwell._core.recording import site_of, unrecorded
from upwell._native import Recorder, TaskTurns, current_frames
from upwell._worker.checkpoint.image.pace import sleep_while
from upwell._worker.concurrency import finalizing
from upwell._worker.effects import clocks
from upwell._worker.replay import escapes, locks

if TYPE_CHECKING:
    from upwell._native import Capturer
    from upwell._worker.checkpoint.image.output_snapshots import OutputSnapshots

_LEAST_CALLS, _MAX_CALLS = 32, 4096
"""So many calls have output snapshots first, which cost about what a savepoint does. That doubles each time the turns
end."""
_REST_TIMEOUT_S = 0.3
"""For the threads' turns, and for their `get`s, to end."""
_BACKLOG_TIMEOUT_S = 3.0
"""For a `get` alone, if the last try has failed. Output snapshots slow the node, so its backlog may last for as long as
they do."""
_READS = objects.get.__code__, objects.wait.__code__
_TIMEOUTS = site_of("timeout of a thread that takes turns")

os.register_at_fork(after_in_child=TaskTurns.forget)


class Gatherer:
    def __init__(self, output_snapshots: OutputSnapshots, capturer: Capturer) -> None:
        self._output_snapshots, self._capturer = output_snapshots, capturer
        self.calls = self._eras = 0
        self._needed_calls = self._gap = _LEAST_CALLS
        self._in_use = threading.Lock()
        self._clocks: list[tuple[Any, str, Any]] = []
        """The standard library's, while others are in their place."""
        self.parked: list[int] = []
        """The threads that a savepoint can hold just now."""

    @property
    def is_interested(self) -> bool:
        return self.calls >= _LEAST_CALLS

    def note_call(self) -> None:
        """It needs an output snapshot, for the sake of the task's threads or of what it has inherited."""
        self.calls += 1
        if self.calls == _LEAST_CALLS:
            self._output_snapshots.await_escapes()
        is_due = self.calls >= self._needed_calls and locks.waits and Recorder.input_stream()
        if not (is_due and self._output_snapshots.is_calm() and self._output_snapshots.cover_outputs()):
            return
        if not (_has_futures() or Recorder.is_replaying()) and self._in_use.acquire(blocking=False):
            self._eras += 1
            self._record_timeouts()
            gc.callbacks.append(finalizing.note_phase)
            TaskTurns.begin(site_of("turns", self._eras), self._note_end)
            self._capturer.remind()

    def _record_timeouts(self) -> None:
        """Or else a replay's would run out after other waits."""
        clocks.watch_timeouts()
        self._clocks = [(threading, "_time", vars(threading)["_time"]), (queue, "time", vars(queue)["time"])]
        if futures := sys.modules.get("concurrent.futures._base"):
            self._clocks.append((futures, "time", time))
        for module, name, real in self._clocks:
            setattr(module, name, types.SimpleNamespace(monotonic=_timeout_clock) if real is time else _timeout_clock)

    def _note_end(self) -> None:
        self._gap = min(2 * self._gap, _MAX_CALLS)
        self._needed_calls = self.calls + self._gap
        if self.is_interested:
            escapes.note("its threads' turns have ended")
        gc.callbacks.remove(finalizing.note_phase)
        while self._clocks:
            setattr(*self._clocks.pop())
        self._in_use.release()

    def end_task(self) -> None:
        self.calls = 0
        TaskTurns.end()
        self._needed_calls = self._gap = _LEAST_CALLS

    @contextlib.contextmanager
    def frozen(self) -> Iterator[bool]:
        """For the main thread. Gives whether all the others have come to rest."""
        try:
            if is_frozen := TaskTurns.freeze():
                with unrecorded():
                    sleep_while(lambda: not self._is_at_rest(), _REST_TIMEOUT_S)
                    if self._gap > _LEAST_CALLS and self._output_snapshots.have_begun():
                        sleep_while(lambda: not self._is_at_rest() and self._has_only_readers(), _BACKLOG_TIMEOUT_S)
            yield is_frozen and self._is_at_rest()
        finally:
            self.parked = []
            TaskTurns.thaw()

    def _has_only_readers(self) -> bool:
        others = current_frames()
        for ident in threading.get_ident(), self._output_snapshots.ident, *self.parked:
            others.pop(ident, None)
        return all(top.f_code in _READS for top in others.values())

    def _is_at_rest(self) -> bool:
        """A thread that sleeps will ask for a turn as it wakes, if it is one of this task's input streams."""
        tops = current_frames()
        del tops[threading.get_ident()]
        if (waiting := TaskTurns.at_rest()) is None:
            return False
        step = self._output_snapshots.task and self._output_snapshots.task.id
        own = {it.ident for it in threading.enumerate() if vars(it).get("upwell_step", b"") == step}
        self.parked = waiting + [ident for ident, top in tops.items() if ident in own and clocks.is_programs_sleep(top)]
        return not _has_futures() and tops.keys() <= {*self.parked, self._output_snapshots.ident}


def _has_futures() -> bool:
    """The thread that completes those takes no turns."""
    return ref_futures.are_any_awaited()


def _timeout_clock() -> float:
    is_recorded = locks.is_programs(sys._getframe(1))
    return time.monotonic.at(_TIMEOUTS) if is_recorded else time.monotonic()  # type: ignore[attr-defined]
