"""What a worker does ahead of each task, and after it. A mechanism that is not in use costs one test."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from upwell._core import recording
from upwell._core.process import process, thread
from upwell._native import Nondeterminism, Races, Recorder, TaskContext, TaskTurns, Variables, watch_cache_fills
from upwell._worker.effects import nondeterminism, randomness, variables
from upwell._worker.effects.files import buffers
from upwell._worker.effects.files.left_open import LeftOpen
from upwell._worker.effects.processes import leftovers
from upwell._worker.replay import locks, owned, races, unwinding
from upwell._worker.run import cached_results, inherited_settings
from upwell._worker.steps import lineage

if TYPE_CHECKING:
    from upwell._native import Run, Session
    from upwell._worker.checkpoint.image.imaging import Snapshotter
    from upwell._worker.run.captures import Captures
    from upwell._worker.run.library import Library, Loaded
    from upwell._worker.run.output import Output

Begin = Callable[[Any, dict[str, Any]], None]
"""It is given a task's arguments, just before they are passed."""

_take_nondeterminism, _take_races, _written = Nondeterminism.take_at_reply, Races.take, Nondeterminism.written


class Tasks:
    def __init__(self, session: Session, library: Library, output: Output, snapshots: Snapshotter) -> None:
        self._session, self._library, self._output, self._snapshots = session, library, output, snapshots
        self._task_context = TaskContext(session)
        self.left_open: LeftOpen | None = None
        """Once a task has left a file unfinished."""
        self._minds_inheritance = False
        """The worker has run a task, and may have output snapshots."""
        self._captures: Captures | None = None

    def begin_first(self, run: Run) -> None:
        """No later task is evicted, nor is an actor."""
        if run.kind != "task":
            Recorder.note_unrecorded()
        elif self._snapshots.capturer.saves:
            watch_cache_fills(cached_results.note_fill)
            inherited_settings.watch()

    def end_first(self) -> None:
        Recorder.note_unrecorded()
        self._minds_inheritance = self._snapshots.capturer.saves

    def begin(self, run: Run, label: str) -> tuple[Any, Begin | None]:
        """Returns its function."""
        if run.is_rerun:
            lineage.require_base(self._session, run)
        loaded, is_replaying = self._library.for_run(run), run.replaying
        function = thread.function = loaded.code[0]
        thread.attachment, self._captures = loaded.attachment, loaded.captures
        self._output.driver = driver = run.driver
        process.task, process.task_run = (label, driver, run.max_retries), run
        self._snapshots.output_snapshots.task = run
        _take_races()
        Races.set_has_any(is_replaying and races.recall_inheritance())
        if is_replaying:
            if races.waiters:
                races.note_waiters()
            unwinding.begin(self._task_context, run)
        is_warm = self._minds_inheritance and not run.deterministic
        return function, functools.partial(self._begin_warm, run, loaded) if is_warm else None

    def _begin_warm(self, run: Run, loaded: Loaded, positional: Any, keywords: dict[str, Any]) -> None:
        """No replay could rest on what earlier tasks have left here, and so no replay may find any."""
        assert loaded.inheritance is not None
        function, definitions, _ = loaded.code
        has_inherited = loaded.inheritance.is_found_quickly(function, definitions, [*positional, *keywords.values()])
        if not run.replaying:
            Nondeterminism.before_first_output(functools.partial(self._cover_inheritance, loaded, has_inherited))
        elif has_inherited or self._library.inherits_deeper(loaded) or not _repeat_reads():
            self._library.give_up_worker()

    def _cover_inheritance(self, loaded: Loaded, has_inherited: bool) -> None:
        _repeat_reads()
        if self._snapshots.output_snapshots.task and (has_inherited or self._library.inherits_deeper(loaded)):
            nondeterminism.trace("Noise: what earlier tasks may have left in this worker")
            self._snapshots.output_snapshots.begin(is_needed=True, lasts=False)
            self._snapshots.output_snapshots.overhead.cause = (
                "it may use what an earlier task has left in a global or a cache"
            )
            races.note_inheritance()
            if not races.waiters:
                self._count_call()

    def _count_call(self) -> None:
        """A savepoint would hold what it has inherited, and is worth its cost once there have been many."""
        if self._snapshots.output_snapshots.task and not TaskTurns.are_on():
            Nondeterminism.before_first_output(self._count_call)
            if self._snapshots.gatherer.is_interested:
                locks.follow_waits()
            self._snapshots.gatherer.note_call()

    def end(self, run: Run) -> None:
        process.task_run = None
        if self.left_open or buffers.references or leftovers.has_started or _written() or "shelve" in sys.modules:
            self._note_open_files(run)
        if self._snapshots.gatherer.calls:
            self._snapshots.gatherer.end_task()
        self._snapshots.output_snapshots.end_task()
        randomness.end_task()
        _take_nondeterminism()
        if locks.current or locks.waits:
            locks.end()
        owned.end_task()
        if leftovers.has_started:
            leftovers.end_task()
        if self._snapshots.is_in_use:
            self._snapshots.end_task(run)
        recording.told.clear()
        if recording.has_told_former or (run.replaying and Variables.has_shown_former()):
            self._task_context.retire()  # A cache may have kept that, and it is not true for later tasks.
        if self._captures is not None:
            thread.function, captures, self._captures = None, self._captures, None
            self._library.hold_leaked(captures)

    def abandon(self) -> None:
        """A cancellation has come just before a task's own code, or just after."""
        thread.run = thread.attachment = thread.classes_named = self._captures = process.task_run = None
        unwinding.end()
        self._snapshots.gatherer.end_task()
        self._snapshots.output_snapshots.end_task()
        randomness.end_task()
        locks.end()
        owned.end_task()
        self._task_context.withdraw()

    def _note_open_files(self, run: Run) -> None:
        buffers.flush_all()
        if not self.left_open and buffers.is_any_unfinished(None):
            self._task_context.expect_shutdown_hook()
            self.left_open = LeftOpen()
        if self.left_open:
            self.left_open.end_task(is_rerun=run.is_rerun)


def _repeat_reads() -> bool:
    """Of what earlier tasks have been told of their process. Returns whether earlier attempts were shown the same."""
    return variables.repeat_reads() & recording.repeat_locations()
