"""Takes images of this process: between an actor's calls, with a reply, and in the middle of a long step.

A capture returns twice: at once in this process, and again in each that is restored from the image.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import math
import os
import select
import sys
import threading
import time
from typing import TYPE_CHECKING

from upwell import _native
from upwell._core import recording
from upwell._core.process import attached, process, thread
from upwell._core.recording import exempted, unrecorded
from upwell._native import (
    Borrowing,
    Capturer,
    CoveredChanges,
    Nondeterminism,
    OwnFiles,
    Recorder,
    SessionLost,
    TaskContext,
    TaskTurns,
)
from upwell._worker.checkpoint import own_files
from upwell._worker.checkpoint.image import memory, restoring, scratch, signals, substitutes
from upwell._worker.checkpoint.image.headers import (
    exclusions,
    header_of,
    installed_files,
    is_task_or_script,
    note_streams,
)
from upwell._worker.checkpoint.image.limits import Limits
from upwell._worker.checkpoint.image.locked_files import LockedFiles
from upwell._worker.checkpoint.image.machines import Needs
from upwell._worker.checkpoint.image.open_files import OpenFiles
from upwell._worker.checkpoint.image.output_snapshots import OutputSnapshots
from upwell._worker.checkpoint.image.own_process import OwnProcess
from upwell._worker.checkpoint.image.pace import VARIABLE, Pace, chosen_interval_s, sleep_while
from upwell._worker.checkpoint.image.shared_files import SharedFiles
from upwell._worker.checkpoint.image.task_turns import Gatherer
from upwell._worker.checkpoint.image.writing import Declined, Forked, Header, Writing
from upwell._worker.concurrency.frames import NotAtRestError
from upwell._worker.effects import nondeterminism
from upwell._worker.effects.files import changes, handles, large_files
from upwell._worker.effects.identity import locations, thread_ids
from upwell._worker.effects.network import conversations, drawn_sends
from upwell._worker.effects.processes import child_maps, commands, leftovers, wandb_runs
from upwell._worker.replay import contents, locks, made, moments, native_races, native_reads
from upwell._worker.replay.children import has_children
from upwell._worker.replay.contents import NO_STEP
from upwell._worker.replay.spawning import pinned
from upwell.exceptions import RayError

if TYPE_CHECKING:
    from collections.abc import Iterator
    from types import FrameType

    from upwell._native import Checkpoint, Holdings, ImageWriter, Resumed, Run, Session
    from upwell._worker.checkpoint.image.deltas import Taken

_FIRST_BETWEEN_CALLS_S = 2.0
_FIRST_IN_A_STEP_S = 10.0
"""A step that has worked for less is simply run again."""
_PICKLE_GAP_S = 10.0
_THREADS_TIMEOUT_S = 0.5
_MAX_CLOSING_WAIT_S = 30.0
"""A finalizer may close a file on the very thread that writes the image."""
_TRIES = 3
"""What is in the way of so many images in a row is taken to last."""
_FIRST_AFTER_UPDATE_S = 0.1
"""A short task that writes one file and returns has no need of a savepoint."""
_FAILING_SHARE = 0.1
"""Of a nondeterministic step's time, which may go on savepoints that fail."""
_QUIET_TASK_S = 60.0
"""Nobody is told that a younger task can have no savepoint."""
_QUIET_MISHAPS = 4
"""A machine that was asked, or the process that was writing, may just have died."""
_MARK_IT = 'Call upwell.savepoint() in its loop and, unless it has a GPU, give it checkpoint="pickle".'
_TURNED_OFF = "snapshots are turned off"


class Snapshotter:
    def __init__(self, session: Session) -> None:
        self._has_borrowed_output_snapshotter = False
        self.is_in_use = False
        """It has met a long step, or an actor that cannot be pickled."""
        self.capturer = Capturer(session)
        self._session = contents.session = session
        self._task_context = TaskContext(session)
        self._writing = Writing(session, self.capturer)
        self._pace = Pace(self.capturer)
        self._has_no_pickle = False
        self._pickled_s = self._nondeterminism_waits_until_s = 0.0
        self._is_capturing = self._is_writing = self._is_for_nondeterminism = False
        self._step: tuple[bytes, float] | None = None
        """The last that was found to be long, and when."""
        self._update: tuple[bytes, float] | None = None
        """The last task whose native code has updated a file, and when it may next be saved for that."""
        self._made = 0
        """How many IDs the process had made when its history was last shortened."""
        note_streams()
        self.open_files = OpenFiles()
        self.locked_files = LockedFiles()
        self._scratch = scratch.Candidates()
        self._large_inputs = substitutes.LargeInputs()
        at_rest = self.open_files, SharedFiles(self.locked_files), self.locked_files, self._large_inputs
        process.snapshot_hooks += *at_rest, Limits(), OwnProcess()
        self.output_snapshots = OutputSnapshots(session, self.obstacle, at_rest)
        self.gatherer = Gatherer(self.output_snapshots, self.capturer)
        if self.capturer.saves:
            self.capturer.on_long_step(self._consider_step)
            large_files.take_savepoint = self._take_if_small
            changes.before_removal = self._take_before_removal
            conversations.after_unlogged = self._save_soon
            commands.after_exit = self._consider_lost_files
            commands.save_soon = thread_ids.save_soon = self._save_soon
            Nondeterminism.ahead_of_outputs(self._take_for_nondeterminism)
            Nondeterminism.after_threads(self._consider_threads)
            Nondeterminism.after_updates(self._consider_update)
            CoveredChanges.begin_output_snapshots_by(self.output_snapshots.begin_for_changes)

    def obstacle(self) -> str | None:
        """Why this process can have no snapshots, if that is known without trying one."""
        actor = process.actor
        has_only_pickles = actor and actor.settings.checkpoint == "pickle" and not actor.has_turned_to_output_snapshots
        if chosen_interval_s() == math.inf or has_only_pickles:
            return _TURNED_OFF
        if process.gpu_ids:
            return "no snapshot holds the memory of a GPU"
        if actor is None and wandb_runs.is_starting():
            return "it is in the middle of wandb.init"
        return None

    def end_task(self, run: Run) -> None:
        if self._step and self._step[0] == run.id:
            Nondeterminism.set_holds_lock(False)
            own_files.end_task()
            self.stand_down()

    def stand_down(self) -> None:
        """No image is needed any more, since an actor has been pickled or a task has ended."""
        if self.is_in_use:
            self._writing, self._pace, self._step = Writing(self._session, self.capturer), Pace(self.capturer), None
            self.is_in_use = self._has_no_pickle = False
            self._nondeterminism_waits_until_s = 0.0
            Nondeterminism.forget_images()
            # Otherwise the next task's output snapshots go on from this one's.
            if self._has_borrowed_output_snapshotter or process.actor:
                self._has_borrowed_output_snapshotter = False
                with self.output_snapshots.spare_cutter() as output_snapshotter:
                    if output_snapshotter:
                        output_snapshotter.end()
        self._pace.restart()

    def is_time_to_try_pickle(self) -> bool:
        """An actor that has images is asked for a checkpoint often, and even a pickle that fails costs something."""
        if self._writing.base is None or not self._has_no_pickle or time.monotonic() - self._pickled_s > _PICKLE_GAP_S:
            self._pickled_s = time.monotonic()
            return True
        return False

    @unrecorded()
    def between_calls(self, order: Checkpoint) -> bool:
        """For an actor that has been asked for a checkpoint, and has no pickle. True in a restored process."""
        assert process.actor is not None
        if process.actor.settings.keeps_no_history or self.obstacle():
            return False
        if not self.capturer.is_under_way():  # The last one's writer is about to end, and no other order may follow.
            self._await_writer()
        is_news, self.is_in_use, self._has_no_pickle = not self._has_no_pickle, True, True
        is_urgent = order.is_pressing or process.actor.settings.checkpoint == "snapshot"
        first_after_s = 0 if is_urgent else _FIRST_BETWEEN_CALLS_S
        if order.is_tied:
            return self._take_for_other_machines()
        # A replay from before it locked or closed a file would meet its own writes, or undo those of others.
        has_other_files = not self._pace.failures and self.locked_files.has_others(is_thorough=True)
        is_last_chance = (order.is_leaving or has_other_files) and not self._is_busy()
        is_due = is_last_chance or self._would_end_output_snapshots()
        if is_due or self._is_due(first_after_s, has_history=True, is_pressing=order.is_pressing):
            return (self._prepare_delta() or is_due) and self._quiesce() and self._take(None)
        # It may be long until one is worth its cost, but if it has no pickle either its owner should hear so now.
        is_news &= process.actor.uses_pickles() and not process.actor.background
        return is_news and not self._is_busy() and self._take(None, is_rehearsal=True)

    def _prepare_delta(self, *, is_awaited: bool = False) -> bool:
        """For an actor that runs alone. False if the snapshot is better put off, and is not awaited."""
        if (
            not (actor := process.actor)
            or actor.background
            or process.is_script
            or self.output_snapshots.ident
            or has_children()
        ):
            return True
        with native_reads.unseen(), contextlib.suppress(RayError, _native.SnapshotDeclined):
            if self._writing.awaits_sibling(attached().program.job, actor.cls.__name__, is_awaited=is_awaited):
                return False
            with self.output_snapshots.spare_cutter() as output_snapshotter:
                if output_snapshotter:
                    self._has_borrowed_output_snapshotter = True
                    self._writing.begin_chain(output_snapshotter)
            _await_threads(self.output_snapshots.ident)  # The one that asked for the base may have yet to end.
        return True

    def _would_end_output_snapshots(self) -> bool:
        return self.output_snapshots.may_end() and not self._pace.failures and not self._is_busy()

    def _take_for_other_machines(self) -> bool:
        """The machines that agreed to its last image may all have been replaced. True in a restored process."""
        self._await_writer()
        self._writing.machines.forget_answers()
        if self._quiesce() and self._take(None):
            return True
        self._await_writer()
        if process.actor and not process.actor.uses_pickles() and (objection := self._writing.machines.last_objection):
            news = f"is being drained, but {objection}. If it cannot be replayed, it waits for a machine that fits."
            process.actor.warn("drain", news)
        return False

    def _quiesce(self) -> bool:
        """If so, no turn begins until the order is over."""
        actor = process.actor
        if actor is None or actor.background is None:
            return True
        if (not actor.overlap or actor.overlap.quiesce()) and actor.background.park():
            return True
        actor.background.excuses(NotAtRestError("its threads or calls are always busy"))
        return False

    def with_reply(self, run: Run, *, is_precaution: bool = False) -> bool:
        """Takes a savepoint after a call's last line. Returns whether that has been kept."""
        if Recorder.is_replaying():  # It has left out some of its history, which no savepoint cuts.
            if process.actor and process.actor.is_replying:
                self.output_snapshots.begin(is_needed=True, is_precaution=is_precaution)
            return False
        if self._pace.failures >= _TRIES and (is_precaution or self.output_snapshots.cover_outputs()):
            return False
        with unrecorded(), signals.deferred():
            began_s = time.monotonic()
            self._await_writer()
            if process.actor and process.actor.is_replying:
                _await_threads(self.output_snapshots.ident)
            self.is_in_use = self._has_no_pickle = True
            if not self.obstacle():
                self._prepare_delta(is_awaited=True)
            for _ in range(_TRIES):  # A machine that was asked may just have died.
                failures = self._pace.failures
                if self._take(run):
                    return True
                self._await_writer()
                if self._pace.failures <= failures:
                    self.output_snapshots.count_overhead(began_s)
                    return True
                if process.actor is None or process.actor.uses_pickles():
                    break
        self.output_snapshots.begin(is_needed=True, is_precaution=is_precaution)
        return False

    def _take_if_small(self, max_bytes: int) -> bool:
        """For a task."""
        run = thread.run
        with unrecorded(), native_reads.unseen():
            is_small = not self.obstacle() and memory.own_bytes() <= max_bytes
        return bool(run and is_small and self._take_at_once(run))

    def _take_before_removal(self, path: str, is_move: bool) -> None:
        self._take_before_scratch_goes(path)
        self._take_before_map_goes(path, is_move)

    def _take_before_scratch_goes(self, path: str) -> None:
        if doomed := self._scratch.note_removal(path):
            self._scratch.doomed = doomed
            try:
                self._take_for_nondeterminism()
            finally:
                self._scratch.doomed = None

    def _take_before_map_goes(self, path: str, is_move: bool) -> None:
        """If the last image needs a map's file there. The map has been closed by now, or else it travels as memory."""
        run, actor, files = thread.run, process.actor, self.open_files
        if not (files.maps and run and actor and actor.has_images_with_replies()) or run.deterministic or run.finished:
            return
        with unrecorded():
            folder, name = os.path.split(os.path.normpath(path))
            within = os.path.join(os.path.realpath(folder), name, "")
        needed = [it for it in files.maps if (it + os.sep).startswith(within)]
        if needed and threading.current_thread() is threading.main_thread():
            files.doomed = [] if is_move else needed
            try:
                self._take_at_once(run)
            finally:
                files.doomed = None

    def _consider_lost_files(self, frame: FrameType | None) -> None:
        self._consider_lost_maps(frame)
        self._consider_lost_scratch(frame)

    def _consider_lost_scratch(self, frame: FrameType | None) -> bool:
        """A task's last savepoint may need a file that a command or native code has just removed."""
        run, is_main = thread.run, threading.current_thread() is threading.main_thread()
        if run and is_main and is_task_or_script() and not self._is_capturing and self._scratch.has_lost_native(run):
            moments.at_next(frame, lambda: self._take_after_update(run))
            return True
        return False

    def _consider_lost_maps(self, frame: FrameType | None) -> None:
        """A command or native code may have removed a file that the last image needs. Its bytes are still mapped."""
        run, actor, files = thread.run, process.actor, self.open_files
        if not (files.maps and run and actor and actor.has_images_with_replies()) or run.deterministic or run.finished:
            return

        def take() -> None:
            if thread.run is run and files.has_lost_map():
                files.doomed = []
                try:
                    self._take_at_once(run)
                finally:
                    files.doomed = None
                Recorder.save()

        if not self._is_capturing and threading.current_thread() is threading.main_thread() and files.has_lost_map():
            moments.at_next(frame, take)

    def _consider_threads(self, is_reply: bool, has_raced: bool, is_native: bool, is_mapped: bool) -> bool:
        """A constructor's native ones only set things up, as MuJoCo's do its model. A task's result needs no output
        snapshot."""
        is_constructing = thread.run is not None and thread.run.kind == "constructor" and not has_raced
        if is_constructing or (self._is_capturing and not has_raced) or (is_reply and process.actor is None):
            return False
        is_tasks_race = process.actor is None and not (is_native or is_mapped)
        # A native thread is noticed whenever it runs, so one that has gone idle needs no more of them.
        if may_go_idle := process.actor is not None and not (has_raced or is_mapped):
            self.output_snapshots.await_calm()
        lasts = not (is_tasks_race or may_go_idle)
        self.output_snapshots.begin(lasts=lasts, is_race=is_tasks_race and not TaskTurns.are_on())
        if self.output_snapshots.have_begun():
            self.output_snapshots.overhead.cause = "it has threads whose order is not recorded, or a mapped file"
            native_races.note_threads()
            if is_tasks_race:
                self.gatherer.note_call()
        return True

    def _take_for_nondeterminism(self) -> None:
        """Ahead of a call or an item. That gets a savepoint, or else it and all later ones get output snapshots."""
        run, actor, task = thread.run, process.actor, self.output_snapshots.task
        is_main = threading.get_ident() == threading.main_thread().ident
        if self._is_capturing and is_main:
            return None
        if task and (recording.step_with_unrecorded == task.id or self.obstacle() == _TURNED_OFF):
            if task.replaying and Recorder.is_replaying() and (self.obstacle() or Nondeterminism.must_read_afresh()):
                self._task_context.report_read_afresh()
            return self.output_snapshots.begin()
        if actor and Nondeterminism.has_drawn() and not Recorder.is_replaying():
            actor.allow_output_snapshots_for_call()
        if (actor and actor.background) or self.gatherer.is_interested:
            self.output_snapshots.begin(is_needed=True, lasts=False)
            if self.output_snapshots.have_begun() and not (actor and actor.uses_pickles()):
                Nondeterminism.take()  # This output's snapshot has it. It would otherwise be a cause again at the next.
            return None
        if not is_main:
            is_busy = self._is_capturing or self.capturer.is_under_way()
            return None if is_busy else self.output_snapshots.begin(is_needed=True, lasts=task is None)
        if run is None or run.deterministic or run.finished or (actor and not hasattr(actor, "settings")):
            return None
        if self.obstacle() or Recorder.is_replaying():
            return None
        if self.output_snapshots.cover_outputs():
            if process.is_script:  # Its next savepoint ends them, unless more has been noted by then.
                self.output_snapshots.await_calm()
                Nondeterminism.take()
            return self.output_snapshots.begin(is_needed=True, lasts=not is_task_or_script())
        if time.monotonic() < self._nondeterminism_waits_until_s or (actor and not actor.has_images_with_replies()):
            return self.output_snapshots.begin()
        if is_task_or_script() and Nondeterminism.must_read_afresh():
            return self.output_snapshots.begin()
        if (has_drawn := Nondeterminism.has_drawn()) and Recorder.has_changes_ahead():
            return self.output_snapshots.begin()  # A savepoint would hide that those may rest on another draw.
        self._is_for_nondeterminism, began_s = True, time.monotonic()
        try:
            if scratch.is_in_use(run) or not self._take_clear_of_nondeterminism(run):
                self.output_snapshots.begin(lasts=not process.is_script)
                Nondeterminism.note()
                if has_drawn:
                    Nondeterminism.take_for_draw()
                self._nondeterminism_waits_until_s = began_s + (time.monotonic() - began_s) / _FAILING_SHARE
        finally:
            self._is_for_nondeterminism = False
            if recording.pause.hides_nondeterminism:
                Nondeterminism.note()
        return None

    def _take_clear_of_nondeterminism(self, run: Run) -> bool:
        Nondeterminism.take()
        for path, _ in Nondeterminism.written() if is_task_or_script() else ():
            made.note(path)  # Or else a savepoint would miss a scratch file that a replay would have made again.
        return self._take_at_once(run)

    def _consider_update(self) -> None:
        """A task may go on for long with no output. These savepoints take half of its time at most."""
        run = thread.run
        if run is None:
            return
        if not is_task_or_script():
            self._consider_lost_maps(sys._getframe().f_back)
            return self._consider_release(run, sys._getframe().f_back)
        if self._consider_lost_scratch(sys._getframe().f_back):
            return
        if Nondeterminism.take():
            Nondeterminism.note()
        elif self._scratch.has_native(run):  # It was called only for the sake of those.
            return
        if self._update is None or self._update[0] != run.id:
            is_long = self._step is not None and self._step[0] == run.id
            self._update = run.id, time.monotonic() + (0 if is_long else _FIRST_AFTER_UPDATE_S)
        if time.monotonic() >= self._update[1]:
            moments.at_next(sys._getframe().f_back, lambda: self._take_after_update(run))

    def _consider_release(self, run: Run, frame: FrameType | None) -> None:
        """An actor's last image could not go on with a file that others may write to from now on, or have."""

        def take() -> None:
            if thread.run is run:
                self._take_for_nondeterminism()
                Recorder.save()

        if self._is_capturing or (process.actor and process.actor.background):
            return
        if self.locked_files.has_let_go() or self.locked_files.has_taken_back():
            Nondeterminism.note()  # If there is no savepoint, an image goes with the reply.
            moments.at_next(frame, take)

    def _save_soon(self, frame: FrameType, /) -> None:
        """For something that has been done, and that no replay must do again."""
        run, is_main = thread.run, threading.current_thread() is threading.main_thread()
        Nondeterminism.note()
        if (
            run
            and is_main
            and not self.output_snapshots.cover_outputs()
            and not (self.output_snapshots.task and threading.active_count() > 1)
        ):
            return moments.at_next(frame, lambda: self._take_after_update(run))
        self.output_snapshots.take_now()

    def _take_after_update(self, run: Run) -> None:
        if thread.run is run:
            began_s = time.monotonic()
            self._take_for_nondeterminism()
            # No output follows, to take the savepoint to other machines. In a replay it is no new change.
            Recorder.save(follows_up=Recorder.has_changes_ahead())
            took_s = min(time.monotonic() - began_s, _FIRST_IN_A_STEP_S)  # It may have been restored much later.
            self._update = run.id, time.monotonic() + took_s

    def _take_at_once(self, run: Run) -> bool:
        if self._step is None or self._step[0] != run.id:
            self._step = run.id, time.monotonic()
        self.is_in_use, self._large_inputs.are_dispensable = True, process.actor is None
        try:
            return self.with_reply(run)
        finally:
            self._large_inputs.are_dispensable = False

    def _await_writer(self) -> None:
        sleep_while(self._is_busy)

    def _consider_step(self) -> None:
        """Is called between two of the main thread's bytecodes, now and then, while any nondeterministic step is
        long."""
        run, actor = thread.run, process.actor
        if run is None or run.deterministic or run.finished:
            return
        if actor and (not hasattr(actor, "settings") or actor.settings.keeps_no_history or actor.marks.covers(run)):
            return
        if self._step is None or self._step[0] != run.id:
            self._step, self.is_in_use = (run.id, time.monotonic()), True
            if not self._has_no_pickle:
                self._pace, self._made = Pace(self.capturer), self.capturer.made
                self._pace.restart()
        is_chosen = actor is not None and actor.settings.checkpoint == "snapshot"
        is_marked = actor is not None and actor.marked_run is run
        first_after_s = 0 if is_chosen else _FIRST_BETWEEN_CALLS_S if is_marked else _FIRST_IN_A_STEP_S
        with _unwatched(), signals.deferred(), unrecorded():
            is_due = self._is_due(first_after_s, has_history=self.capturer.made != self._made, is_pressing=is_marked)
            is_due = is_due or ((not actor or process.is_script) and self._would_end_output_snapshots())
            if actor and not (self._is_busy() or CoveredChanges.was_covered()) and self.locked_files.has_let_go():
                is_due = actor.has_images_with_replies()  # An earlier image would undo what others write from now on.
        if TaskTurns.are_on():
            return self._consider_turns(run, sys._getframe().f_back, is_due=is_due)
        if not (is_due or actor) and (early_s := self._pace.take_earliness_s()):
            self.capturer.put_off_reminders(early_s)
        if is_due and not leftovers.may_be_starting_up():
            moments.at_next(sys._getframe().f_back, lambda: self._interrupt(run))

    def _consider_turns(self, run: Run, frame: FrameType | None, *, is_due: bool) -> None:
        """For a task whose threads take turns. Those are of no use unless savepoints can end its output snapshots."""

        def take() -> None:
            if thread.run is run and TaskTurns.are_on():
                with self.gatherer.frozen() as is_at_rest:
                    if is_at_rest:
                        return self._interrupt(run)
                self._pace.note_failure()

        if self.output_snapshots.have_begun() and (self.output_snapshots.are_for_life() or self._pace.failures):
            self._pace.failures = 0
            return TaskTurns.end()
        if not Recorder.is_replaying():
            self.output_snapshots.look_at_replay()
            if is_due:
                moments.at_next(locks.past_wrappers(frame) if TaskTurns.is_waiting() else frame, take)
        return None

    def _interrupt(self, run: Run) -> None:
        """Another may have been taken since this one fell due. Its writer would undo the beginning of a new chain."""
        if thread.run is run and not self._is_busy():
            with _unwatched(), signals.deferred():
                # Whatever goes wrong, the code that was interrupted must not meet it.
                with unrecorded(), contextlib.suppress(Exception):
                    if not (self.obstacle() or self.capturer.cursor() is None or self._prepare_delta()):
                        return
                self._take(run)

    def _is_busy(self) -> bool:
        return self._is_capturing or self._is_being_written()

    def _is_being_written(self) -> bool:
        return self.capturer.is_under_way() or moments.is_any_thread_in(self._write.__code__)

    def _is_due(self, first_after_s: float, *, has_history: bool, is_pressing: bool) -> bool:
        if self._is_busy():
            return False
        with native_reads.unseen(), contextlib.suppress(OSError):
            return self._pace.is_due(first_after_s, has_history=has_history, is_pressing=is_pressing)
        return False

    def _take(self, run: Run | None, *, is_rehearsal: bool = False) -> bool:
        """True in a restored process."""
        if process.script and process.script.live_runs:
            return False
        if process.actor and self.output_snapshots.ident:
            self.locked_files.prepare_claims()
        cursor = self.capturer.cursor() if run else b""
        if cursor is None:  # It has yet to get past its history.
            return False
        with pinned(), Borrowing():  # Output snapshots wait for it.
            return self._take_between_output_snapshots(run, cursor, is_rehearsal)

    def _take_between_output_snapshots(self, run: Run | None, cursor: bytes, is_rehearsal: bool) -> bool:
        subject, self._is_capturing = _subject(run), True
        self.output_snapshots.pause()
        self._is_writing, was_collecting = False, gc.isenabled()
        gc.disable()  # Or garbage might close a file that a hook has just listed.
        try:
            with unrecorded(), native_reads.unseen():
                return self._capture(subject, run, cursor, is_rehearsal)
        except Exception as reason:  # Whatever it is, the code that was interrupted must not meet it.
            self._pace.restart()
            self._decline(subject, run, reason)
            return False
        finally:
            if was_collecting:
                gc.enable()
            self._is_capturing = False
            if not self._is_writing:
                self.output_snapshots.carry_on()

    def _capture(self, subject: str, run: Run | None, cursor: bytes, is_rehearsal: bool) -> bool:
        if obstacle := self.obstacle():
            raise Declined(obstacle)
        if (actor := process.actor) and actor.background:
            if run is not None and not process.is_script:  # Its call may yet fail, and have to be left out.
                raise Declined("no snapshot holds threads that take turns in the middle of a call")
            if run is not None and not actor.background.park_others():
                raise InterruptedError("another of its threads was at work")
            actor.start_afresh()
        causes = self.output_snapshots.prepare_end()
        clocks = Recorder.save_timeline(), (time.process_time_ns(), time.thread_time_ns())
        Nondeterminism.note_image()
        timers, pid = signals.save_timers(), os.getpid()
        left = [descriptor for hook in process.snapshot_hooks for descriptor in hook.before_snapshot()]
        outcome, held = None, contextlib.ExitStack()
        try:
            self._check_threads()
            if run and not (actor and actor.is_replying):
                is_young = self._step is not None and time.monotonic() - self._step[1] < _FIRST_IN_A_STEP_S
                self._scratch.before_savepoint(run, is_early=self._is_for_nondeterminism and is_young)
            files = own_files.save()
            if actor and actor.background:  # A restored process needs it before its other threads go on.
                held.enter_context(actor.background.turns.mutex)
            outcome = self._stop_and_capture(left, is_rehearsal)
        finally:
            if not isinstance(outcome, _native.Resumed):
                held.close()
                self._scratch.drop_copies()
                for hook in process.snapshot_hooks:
                    hook.after_snapshot(is_restored=False)
        if isinstance(outcome, _native.Resumed):
            self._writing = Writing(self._session, self.capturer)
            locations.note_former_pid(pid)
            Nondeterminism.note_former_pid(pid)
            step = (run, cursor) if run else None
            restoring.come_back(self._session, self.capturer, outcome, clocks, step, self._writing)
            held.close()
            self._scratch.put_back()
            self.output_snapshots.note_image(causes)
            self.output_snapshots.begin_again()
            signals.restore_timers(timers)
            _native.Leftovers.release_restored()
            child_maps.go_on()
            _native.release_restored_threads()
        elif is_rehearsal:
            os.close(outcome[0].file)
            del outcome  # That ends the writer.
            return False
        else:
            if self._shares_files_with_writer() and isinstance(outcome[0], Forked):
                _await_image(outcome[0].writer)
            # An image that needs a map's file keeps its fallback, since the next call may remove that.
            ends_actors_output_snapshots = causes is not None and run is None
            is_unrepeatable = bool(
                actor and (actor.is_replying or ends_actors_output_snapshots) and not self.open_files.maps
            )
            resources = process.actor.resources if process.actor else run.resources if run else {}
            paths = made.by_this_work_item() + self.open_files.paths + self.locked_files.needed_in_place()
            carried = sorted(made.in_use().intersection(own)) if files and (own := OwnFiles.carried()) else []
            carried += self.open_files.attached
            uncarried = own_files.not_carried(files, paths) + self.open_files.databases
            needs = Needs(resources, uncarried, carried, installed_files)
            wanted = substitutes.wanted(self.open_files.identities, self._large_inputs.paths, self.open_files.maps)
            needed = self._scratch.needed if self._is_for_nondeterminism else []
            header = header_of(subject, needed, wanted, lists_made=is_task_or_script(), files=files)
            is_awaited = self._is_for_nondeterminism or bool(
                self.output_snapshots.ident or (actor and actor.is_replying)
            )
            capture_s = time.thread_time() - clocks[1][1] / 1e9
            work = self._writing, *outcome, header, needs, made.unsynced(), run, is_awaited, capture_s, causes
            # From here it must be ended whatever happens, or the next reply that needs an image would wait for ever.
            self.capturer.begin(is_in_step=run is not None, is_unrepeatable=is_unrepeatable)
            try:
                Borrowing.start_thread("upwell-image", self._write, work)
            except RuntimeError:
                self.capturer.end(None, None)
                raise
            self._is_writing = True
            handles.await_image = functools.partial(sleep_while, self._is_being_written, _MAX_CLOSING_WAIT_S)
            if process.is_script:  # The writer opens descriptors, and the low numbers are the script's to use.
                sleep_while(self._is_being_written)
        if self.open_files.maps or (run and is_task_or_script() and self._scratch.has_native(run)):
            Nondeterminism.set_holds_lock(True)
        self._pace.note_snapshot()
        self._made = self.capturer.made
        return isinstance(outcome, _native.Resumed)

    def _shares_files_with_writer(self) -> bool:
        return bool(self.locked_files.files or self.open_files.removed_maps)

    def _busy_thread(self, tops: dict[int, FrameType] | None = None) -> str | None:
        turns = process.actor.background.turns if process.actor and process.actor.background else None
        parked = (
            [turns.monitor, *(it.ident for it in turns.logical_threads.values())] if turns else self.gatherer.parked
        )
        return moments.busy_thread([*parked, self.output_snapshots.ident], tops)

    def _check_threads(self) -> None:
        if name := self._busy_thread():
            raise Declined(f"no snapshot holds its thread {name}")
        if CoveredChanges.threads():
            raise InterruptedError("a library's thread was writing to its file")

    def _stop_and_capture(self, left: list[int], is_rehearsal: bool) -> tuple[Forked | Taken, Holdings] | Resumed:
        """`left` are descriptors that hooks will replace."""
        holdings, outcome = self.capturer.suspend(), None
        tops: dict[int, FrameType] = {}
        try:
            viewed_bytes = sum(size_bytes for _, size_bytes in holdings.ranges)
            is_on_disk = not memory.has_room_for_image(viewed_bytes)
            if is_on_disk and not memory.has_room_for_image_on_disk(viewed_bytes):
                raise Declined("its machine has too little free memory for an image of it")
            options = {
                "locked_fds": [it.descriptor for it in self.locked_files.files],
                "updated_files": [*self.locked_files.reopened(), *self.open_files.maps],
                "copied_files": self.open_files.removed_maps,
                "removed_files": self.open_files.removed_files,
                "copy_ranges": holdings.ranges,
                "carried_sockets": drawn_sends.unconnected,
                "holds_children": True,
                "frames": tops,
                **exclusions([*left, *holdings.descriptors]),
            }
            with (
                contextlib.nullcontext() if is_rehearsal else self.output_snapshots.spare_cutter() as output_snapshotter
            ):
                self._has_borrowed_output_snapshotter |= output_snapshotter is not None
                outcome = self._writing.capture(
                    output_snapshotter,
                    options,
                    may_await_reference=not self._shares_files_with_writer(),
                    is_on_disk=is_on_disk,
                )
        finally:
            tops.pop(threading.get_ident(), None)  # It would hold this frame in a cycle.
            if not isinstance(outcome, _native.Resumed):
                self.capturer.carry_on()
        if isinstance(outcome, _native.Resumed):
            return outcome
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, outcome.file)
            self.locked_files.check_unchanged()
            if name := self._busy_thread(tops):
                raise InterruptedError(f"its thread {name} had just begun to work")
            if is_on_disk and not is_rehearsal and isinstance(outcome, Forked):
                outcome = self._writing.await_on_disk(outcome)
            stack.pop_all()
        return outcome, holdings

    @exempted
    def _write(
        self,
        writing: Writing,
        captured: Forked | Taken,
        holdings: Holdings,
        header: Header,
        needs: Needs,
        unsynced: set[str],
        run: Run | None,
        is_awaited: bool,
        capture_s: float,
        causes: int | None,
    ) -> None:
        """`holdings` keeps all that the image refers to alive meanwhile."""
        self._task_context.act_for(NO_STEP)  # So its requests enter no history.
        Nondeterminism.note_writer_of_image()
        Nondeterminism.set_ignored(True)  # Nor do they wait for appends, whose output snapshot waits for this image.
        refs = [ref for ref in holdings.refs() if writing.base is None or ref != writing.base.ref]
        try:
            cost_s, is_whole = writing.finish(captured, header, refs, needs, unsynced, is_awaited=is_awaited)
            self._pace.note_cost(capture_s + cost_s + time.thread_time(), is_whole=is_whole)
            self.output_snapshots.note_image(causes)
        except SessionLost:
            pass
        except Exception as reason:
            self._decline(header.subject, run, reason)
        finally:
            del holdings, captured
            if self.output_snapshots.have_begun():
                self._pace.note_release()
            self.output_snapshots.carry_on()

    def _decline(self, subject: str, run: Run | None, reason: Exception) -> None:
        with unrecorded():
            nondeterminism.trace(f"No snapshot: {reason}")
        self._pace.note_failure()
        Nondeterminism.forget_images()
        actor = process.actor
        is_mishap = getattr(reason, "is_passing", not isinstance(reason, Declined))
        if actor and not actor.uses_pickles() and (actor.is_replying or (run is None and self._pace.failures < _TRIES)):
            return  # A reply is given an output snapshot instead.
        if is_mishap and self._pace.failures < _QUIET_MISHAPS:
            return
        is_young = self._step is None or time.monotonic() - self._step[1] < _QUIET_TASK_S
        if str(reason) == _TURNED_OFF or (is_young and (process.actor is None or self._is_for_nondeterminism)):
            return
        if run is None:
            assert process.actor is not None
            return process.actor.warn_of_no_image(reason)
        may_mark = process.actor and not process.is_script
        cure = _MARK_IT if may_mark else f"{VARIABLE}=off silences this."
        warning = (
            f"{subject} runs for long, and can have no snapshot, since {reason}. So all that it does is kept, and a "
            f"recovery would take as long as that did: `upwell list actors` shows both for an actor. {cure}"
        )
        self._session.warn_once(run.driver, f"snapshot:{subject}", warning)


@contextlib.contextmanager
def _unwatched() -> Iterator[None]:
    """What the engine reads is no secret of the code that it has interrupted."""
    Nondeterminism.suspend_watch(True)
    try:
        yield
    finally:
        Nondeterminism.suspend_watch(False)


def _await_threads(parked: int) -> None:
    """A library's may only just have answered the call, and be on its way back to its wait."""
    sleep_while(lambda: moments.busy_thread([parked]), _THREADS_TIMEOUT_S)


def _await_image(writer: ImageWriter) -> None:
    """Its writer shares the locks, and would keep them after this process had closed their files. So with a map."""
    poll = select.poll()
    poll.register(writer, select.POLLIN)
    poll.poll()


def _subject(run: Run | None) -> str:
    if process.is_script:
        return "The script"
    if process.actor is None:
        return f"The task {thread.label}"
    name = process.actor.cls.__name__
    return f"The actor {name}" if run is None or run.kind == "constructor" else f"The method {name}.{thread.label}"
