"""Sends an *output snapshot* of the whole process with each batch of its outputs, so that nothing which was shown is
run again.

A snapshot finds the other threads wherever they are. The first is an image, and the later ones are deltas. The work
item's history is logged as ever. A replay of that does better than a snapshot by a connection, or by a change to the
outside that is under way. So such a snapshot is kept *in reserve*, for the case that the replay differs.

An actor whose turns are recorded has snapshots only from an *escape* until its next image at rest: see
`replay/escapes.py`.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import mmap
import os
import pickle
import signal
import sys
import time
import traceback
from collections.abc import Callable, Collection, Iterator
from typing import TYPE_CHECKING, Any

from upwell import _native
from upwell._core import recording
from upwell._core.process import attached, process, thread
from upwell._core.recording import unrecorded
from upwell._native import (
    Borrowing,
    ChildChanges,
    CoveredChanges,
    Gate,
    Nondeterminism,
    OutputSnapshotter,
    Races,
    Recorder,
    Resumed,
    SessionLost,
    TaskContext,
    TaskTurns,
    current_frames,
)
from upwell._worker.checkpoint import own_files
from upwell._worker.checkpoint.image import (
    headers,
    memory,
    references,
    restoring,
    sealing,
    signals,
    strays,
    substitutes,
)
from upwell._worker.checkpoint.image.calm import Calm
from upwell._worker.checkpoint.image.held_files import HeldFiles
from upwell._worker.checkpoint.image.obstacles import Obstacles
from upwell._worker.checkpoint.image.overhead import Overhead
from upwell._worker.checkpoint.image.servers import Servers
from upwell._worker.checkpoint.image.writing import CHAIN_TAG, Declined, Header
from upwell._worker.effects import nondeterminism
from upwell._worker.effects.files import maps
from upwell._worker.effects.identity import locations
from upwell._worker.effects.processes import child_maps
from upwell._worker.effects.processes.leftovers import Forks
from upwell._worker.replay import escapes, made, moments, outside, unwinding
from upwell._worker.replay.contents import NO_STEP

if TYPE_CHECKING:
    from upwell._core.process import Attachment, SnapshotHook
    from upwell._native import ObjectRef, Run, Session

THREAD_NAME = "upwell-cuts"
"""As the kernel shows it. Only a process that has had to take output snapshots has this thread."""

_REST_RATIO, _MAX_RUN_S = 2, 0.25
"""Between two output snapshots, steps may run for so many times as long as one takes, within a limit."""
_RETRIES, _PASSING_RETRIES = 8, 64
"""Outputs wait for so many, since most of what is in the way is gone in a moment, and for more if it is sure to be."""
_FAILING_SHARE = 0.05
"""Of the time, which may go on output snapshots that fail while no output waits for one."""
_LEAST_REST_S, _MAX_REST_S = 0.002, 10.0
_LEAST_CHAIN_BYTES = 16 << 20
_MAX_LINKS = 4000
"""A chain gets a new base once it is as large as that, or so long that it takes a second to restore."""
_MAX_OVERRUN = 3
"""That waits for a call, item or reply if it can, since a step which keeps crashing can go back past no base."""
_MAX_FIRST_DELTA_BYTES = 4 << 20
"""Beyond that, the next task has a base of its own."""
_MAX_STORED_LINKS, _MAX_INHERITED_DELTAS = 8, 64
"""A task with so few leaves its deltas to the next, until there are so many. That one then has little to compare."""
_WAIT_TICK_S, _NOTABLE_WAIT_S = 0.2, 10.0
_LASTING_OBSTACLE_S, _LASTING_SHORTAGE_S = 20.0, 60.0
"""The steps that wait then fail, since the obstacle may be their own. So may the memory be."""
_MAX_TRY_S = 5.0
"""No try counts for more, so that a pause of the whole process uses up little."""
_FORBIDDEN = "it may have no output snapshots"
_NOT_KEPT = "its node has not kept the last one"
_SHIM_PACKAGES = "upwell._worker.replay.", "upwell._worker.effects.", "upwell._worker.concurrency."
_RUNNERS = "input_streams", "completions", "forks", "wakeups", "parallel", "pools"
"""These stand-ins are beneath the user's code, and not in the middle of a change."""


class _LeftToHistory(Declined):
    """To try again at once would be in vain."""


class _ShortOfMemory(_LeftToHistory):
    """Outputs wait for that to end. It may be this very process that has the memory, so in the end an image is tried on
    disk all the same. Should the kernel kill the worker for it, its work item moves to another machine."""


class _NotKept(_LeftToHistory):
    """Its node had more for it to replay, or no room for an optional one. If that recurs, its replay has differed."""


class OutputSnapshots:
    _held: HeldFiles
    _waited_s = 0.0
    """For how long outputs have waited in vain since the last output snapshot."""

    def __init__(self, session: Session, obstacle: Callable[[], str | None], at_rest: Collection[SnapshotHook]) -> None:
        """The hooks `at_rest` are only for a process whose threads all wait. What they would see to is declined."""
        self.gate = Gate(session)
        self.ident = 0
        """Of the thread that takes them, once there is one."""
        self._session, self._obstacle, self._at_rest = session, obstacle, at_rest
        self._lock = _thread.allocate_lock()
        """Held for an output snapshot, and for as long as an ordinary image is under way."""
        self.overhead = Overhead(session)
        self._switch = _thread.RLock()
        """Held while they begin, or end at an image."""
        self._calm: Calm | None = None
        """Once an actor's turns are recorded."""
        self._is_paused = self._is_for_life = self._needs_base = False
        self.task: Run | None = None
        """The one that is running."""
        self._attachment: Attachment | None = None
        """Of the work item whose outputs wait for output snapshots."""
        self._output_snapshotter, self._forks = OutputSnapshotter(), Forks()
        self._servers: Servers | None = None
        self._bases = references.ChainBases(session)
        self._base = self._reference = b""
        self._inherited: list[bytes] = []
        """The deltas of earlier tasks that lie between the base and this task's first link."""
        self._stored: list[ObjectRef[Any]] | None = None
        """Every delta that the output snapshotter has made since the base. None unless they are all objects."""
        self._base_bytes = self._links = 0
        self._pause_s = 0.0
        self._requirements = b""
        self._header: Header | None = None
        """The last that was sent. A delta has one only if that has changed."""
        self._changes = 0
        """How many there had been when no thread was last found in the middle of one."""
        self._followed = 0
        """How many there had been when an output snapshot last found one there."""
        self._is_needed = self._is_reserve = self._has_had_reserve = False
        self._is_optional = True
        self._has_unlogged_draw = False
        """A change that no log has may show one. A replay would make another, and not notice."""
        self._obstacles = Obstacles()
        self.is_refused = False
        """The last that was tried."""
        strays.close_in_forks(self._lock, lambda: self._attachment)
        process.begin_output_snapshots = functools.partial(self.begin, is_precaution=True)
        process.end_output_snapshots, process.resume_output_snapshots, process.has_output_snapshots = (
            self.end_script,
            self._arm_again,
            self.have_begun,
        )
        maps.has_output_snapshots, maps.may_have_output_snapshots = self.cover_outputs, self._is_allowed

    def begin(
        self, *, is_needed: bool = False, is_precaution: bool = False, lasts: bool = True, is_race: bool = False
    ) -> None:
        """From now on the outputs of this process's work item wait for output snapshots, if it may have any. Unless
        that `is_needed`, a task that has read clocks in `unrecorded` keeps them in reserve. One that has read more
        always does.

        It is only a precaution for as long as a replay would be exact. The work item then does without them rather than
        fail for an obstacle, or for lack of room. A cause that `lasts` may recur unnoticed, so no image ends them.
        One that `is_race` of a task's threads goes once those take turns.
        """
        with self._switch:
            self._is_optional &= is_precaution
            self._is_needed |= is_needed
            if is_needed and not self._is_for_life:
                self.overhead.cause = None
            self._is_for_life |= lasts
            if self._calm and not is_race:
                self._calm.note_cause(has_output_snapshots=self._attachment is not None)
            if self._attachment is None and self._is_allowed():
                self._attachment = attached()
                if not Nondeterminism.has_interception():
                    self._servers = self._servers or Servers(self._cover)
                self.ident = self.ident or Borrowing.start_thread(THREAD_NAME, self._serve, ())
                self.gate.arm()

    def await_escapes(self) -> None:
        """For an actor that begins to take turns, or a task that may. Without interception, most would go unnoticed."""
        self._calm = Calm()
        escapes.listen(self)
        if not Nondeterminism.has_interception():
            escapes.note("its machine cannot intercept system calls", lasts=True)

    def await_calm(self) -> None:
        """From now on an image may end them."""
        self._calm = self._calm or Calm()

    def begin_for_escape(self, cause: str, *, lasts: bool) -> None:
        """The gate closes at once, so that no later turn enters the log without an output snapshot. Another cause may
        have left it ajar, which lets turns and inputs pass."""
        with self._switch:
            was_open = self._attachment is None
            if not self._is_for_life:
                self.overhead.cause = cause
            self.begin(is_precaution=not Races.has_any(), lasts=lasts)
            if self.cover_outputs() and not self.gate.is_closed():
                self._cover(False)
            if was_open and self._attachment is not None:
                with unrecorded():
                    nondeterminism.trace(f"Output snapshots begin: {cause}")

    def are_spared(self) -> bool:
        return self._attachment is None and self._is_allowed()

    def are_current(self) -> bool:
        """Work that has changed the outside, or had an output snapshot in reserve, may well be replayed all the
        same."""
        return self.cover_outputs() and not self._has_had_reserve and not self.gate.changes

    def look_at_replay(self) -> None:
        if self._calm and self.are_spared() and self._calm.is_replay_slow():
            escapes.note("it is never at rest, so its replay would be slow")

    def may_end(self) -> bool:
        """Whether an image at rest would leave them with no cause."""
        return self.is_calm() and (self.task is None or TaskTurns.are_on())

    def are_for_life(self) -> bool:
        return self._is_for_life

    def is_calm(self) -> bool:
        if self._attachment is None or self._calm is None or self._is_for_life or recording.open_blocks:
            return False
        return self._calm.has_lasted() and not Nondeterminism.is_noted()

    def prepare_end(self) -> int | None:
        """Just ahead of an image. Returns what `note_image` takes, which is None unless that may end them."""
        with self._switch:
            return self._calm.causes if self._calm and self.may_end() else None

    def note_image(self, causes: int | None) -> None:
        """It has been kept, and they are still paused for it. A replay would begin there."""
        if self._calm is None:
            return
        self._calm.note_image()
        with self._switch:
            if causes != self._calm.causes or not self._is_paused or Nondeterminism.is_noted():
                return
            self._attachment, self._stored, self._obstacles = None, None, Obstacles()
            if self.task is None:  # The worker's next task may well begin at the same base.
                self._bases.own = {}
            self._is_needed = self._is_reserve = self._has_unlogged_draw = self.is_refused = False
            self._is_optional = self._needs_base = True
            outside.is_output_snapshot_in_reserve = False
            self.gate.open()
            self._output_snapshotter.end()
            self._calm.note_end()
            nondeterminism.trace("Output snapshots end")

    def have_begun(self) -> bool:
        return self._attachment is not None

    def cover_outputs(self) -> bool:
        return self._attachment is not None and not self.is_refused

    def can_be_had(self) -> bool:
        """It takes one to find out."""
        if self._attachment is not None:
            self.gate.want_output_snapshot()
            self.gate.settle(is_thorough=True)
        return self.cover_outputs()

    def take_now(self) -> None:
        """For a thread that has come to the end of a change."""
        self.begin(is_needed=True)
        with unrecorded():
            self.gate.cover(True)

    def begin_for_changes(self) -> bool | None:
        """Ahead of a change to a file that no input log has. Returns whether an output snapshot may go ahead of
        that."""
        if process.actor and Nondeterminism.has_drawn():
            process.actor.allow_output_snapshots_for_call()
        self.begin(is_needed=True, is_precaution=True)
        return self._attachment is not None if self.task or hasattr(process.actor, "settings") else None

    def _cover(self, waits: bool) -> None:
        if self._attachment is not None:
            with unrecorded():
                self.gate.cover(waits)

    def _is_allowed(self) -> bool:
        if self._obstacle() or (process.script and not process.script.may_have_output_snapshots()):
            return False
        if process.actor:
            return process.actor.may_have_output_snapshots()
        return self.task is not None and not self.task.deterministic

    def end_task(self) -> None:
        """Its result needs no output snapshot."""
        if self._attachment is not None:
            CoveredChanges.await_appends()
            self.gate.settle()
            with Borrowing(), self._lock:
                self._attachment, self._links = None, 0
                self._obstacles, self.is_refused, self._has_unlogged_draw = Obstacles(), False, False
                if self._stored is None:
                    self._output_snapshotter.end()
        if self.task:
            if self._calm:
                escapes.stop_listening()
            self._calm, self._is_for_life = None, False
        self.task, self._is_needed, self._is_optional, self.overhead.cause = None, False, True, None
        Nondeterminism.forget_spelt_addresses()

    def end_call(self) -> None:
        """For an actor whose reply has left with a pickle. The next output snapshot may still go on from the last."""
        with Borrowing(), self._lock:
            self._attachment, self._is_needed, self._is_optional = None, False, True
            self.gate.open()
        CoveredChanges.end_output_snapshots()

    def end_script(self) -> None:
        """The thread that takes them ends with the interpreter. The machine may yet die before that has."""
        if self._attachment is not None:
            Recorder.send()  # Or its inputs would follow the last output snapshot, and outdate that.
            self.gate.settle(is_thorough=True)
        self.end_task()
        self.gate.open_for_exit()

    @contextlib.contextmanager
    def spare_cutter(self) -> Iterator[OutputSnapshotter | None]:
        """A process has only one. Its snapshots may use that while its outputs wait for no output snapshots."""
        needs_lock = self._attachment is None and not self._is_paused
        with Borrowing(), self._lock if needs_lock else contextlib.nullcontext():
            if self._attachment is None and self._stored is not None:
                self._stored = None
                self._output_snapshotter.end()
            yield self._output_snapshotter if self._attachment is None else None

    def pause(self) -> None:
        """Ahead of an ordinary image, whose writer no output snapshot could hold. Outputs wait until `carry_on`."""
        if self._attachment is not None:
            CoveredChanges.await_appends()
            self.gate.settle(is_thorough=True)
        if self._attachment is not None or self._calm:  # They may begin meanwhile.
            self._lock.acquire()
            self._is_paused = True

    def carry_on(self) -> None:
        if self._is_paused:
            self._is_paused = False
            self._lock.release()

    def begin_again(self) -> None:
        """This process has come back from an ordinary image, with a new session."""
        self._changes = -1
        self._arm_again()

    def _arm_again(self) -> None:
        if self._attachment is not None and not (process.script and process.script.live_runs):
            self.gate.arm()

    def _serve(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - _FAULTS)
        TaskContext(self._session).act_for(NO_STEP)
        obstacles, failures, delay_s, lasting, rests_until_s = self._obstacles, 0, 0.0, "", 0.0
        with unrecorded(), contextlib.suppress(SessionLost):
            while True:
                has_chain = self.gate.await_need(min(self._pause_s * _REST_RATIO, _MAX_RUN_S), delay_s)
                self._pause_s, began_s, tried_at = 0.0, time.thread_time(), time.monotonic()
                if obstacles is not self._obstacles:  # What was in an earlier task's way may have gone with that.
                    obstacles, failures, delay_s, lasting, rests_until_s = self._obstacles, 0, 0.0, "", 0.0
                    self._waited_s = 0.0
                if self.gate.pass_repeat():
                    lasting, rests_until_s = "", 0
                    continue
                self._is_optional = self._is_optional and not _would_replay_differ()
                if (self._is_optional or lasting == _NOT_KEPT) and time.monotonic() < rests_until_s:
                    self._leave_to_history(lasting)
                    continue
                with self._lock:
                    if self._attachment is None and self._needs_base:  # They have just ended.
                        continue
                    refusal = self._try_output_snapshot(has_chain and not self._needs_base)
                if refusal is None:
                    self._waited_s = 0.0
                    self.count_overhead(tried_at)
                elif self.gate.is_awaited():
                    self._waited_s += min(time.monotonic() - tried_at, _MAX_TRY_S)
                    if isinstance(refusal, _ShortOfMemory) and self._waited_s < _LASTING_SHORTAGE_S:
                        self._wait(refusal)
                        continue
                self.is_refused, failures = refusal is not None, failures + 1
                if refusal is None:
                    failures, delay_s, lasting = 0, 0.0, ""
                elif (
                    failures <= _retries_after(refusal) and str(refusal) != lasting and self._waited_s < _NOTABLE_WAIT_S
                ):
                    time.sleep(_LEAST_REST_S * failures)
                elif isinstance(refusal, _native.SnapshotDeclined) and not self._obstacles.are_lasting:
                    failures, self._obstacles.are_lasting = 0, True
                else:
                    cost_s = self._pause_s + max(time.thread_time() - began_s, 0)
                    delay_s = min(cost_s / _FAILING_SHARE, _MAX_REST_S)
                    rests_until_s = time.monotonic() + delay_s if str(refusal) == lasting else 0
                    failures, lasting = 0, str(refusal)
                    if not isinstance(refusal, _NotKept):
                        self._handle_lasting(refusal)

    def count_overhead(self, began_s: float) -> None:
        if work_item := self.task or process.actor:
            driver = process.script.driver if process.script else work_item.driver
            self.overhead.add(began_s, self._subject(), driver, work_item.id)

    def _handle_lasting(self, refusal: Exception) -> None:
        """An output that needs an output snapshot never leaves without one, unless no process here could have any."""
        if self._is_optional or str(refusal) == _FORBIDDEN or getattr(refusal, "is_final", False):
            self._leave_to_history(str(refusal))
        elif not self.gate.forgo_output_snapshot(_legible(str(refusal))):
            if self._waited_s >= _LASTING_OBSTACLE_S:
                self.gate.report_obstacle(_legible(str(refusal)))
            self._wait(refusal)

    def _wait(self, refusal: Exception) -> None:
        if self._waited_s >= _NOTABLE_WAIT_S and (work_item := self.task or process.actor):
            topic, text = "snapshot", f"waits for a snapshot, since {_legible(str(refusal))}."
            if isinstance(refusal, _ShortOfMemory):
                topic, text = "memory", "waits, since its machine has too little free memory for a snapshot."
            self._session.warn_once(work_item.driver, f"waiting:{topic}:{self._subject()}", f"{self._subject()} {text}")
        time.sleep(_WAIT_TICK_S)
        self._waited_s += _WAIT_TICK_S

    def _leave_to_history(self, reason: str) -> None:
        if reason != _FORBIDDEN:
            self.gate.pass_inexact(_legible(reason))
        elif (
            process.script
            and not process.script.live_runs
            and not (self._attachment and process.script.may_have_output_snapshots())
        ):
            self.gate.open_for_exit()
        else:
            self.gate.open_past_reserve() if process.script and process.script.live_runs else self.gate.open()
            self._arm_again()

    def _subject(self) -> str:
        if process.is_script:
            return "The script"
        return (
            f"The task {self.task.label}" if self.task else f"The actor {process.actor and process.actor.cls.__name__}"
        )

    def _try_output_snapshot(self, has_chain: bool) -> Exception | None:
        try:
            thread.attachment, thread.run = self._attachment, self.task
            self._held = HeldFiles(self.gate.is_awaited)
            self._take_now(has_chain)
            return None
        except SessionLost:
            raise
        except Exception as reason:
            self.gate.give_up()
            nondeterminism.trace(f"No output snapshot: {reason}")
            return reason.with_traceback(None)
        finally:
            HeldFiles.end()
            thread.attachment = thread.run = None
            if CoveredChanges.has_any() or ChildChanges.has_lasting():
                maps.overlapping.note_stores()

    def _check_leave(self) -> None:
        """Also once it has been taken, since the other threads have run on in between."""
        if self._attachment is None or not self._is_allowed():
            raise _LeftToHistory(_FORBIDDEN)

    def _take_now(self, has_chain: bool) -> None:
        changes, restores = self.gate.changes, outside.restores
        self._check_leave()
        # A replay would start its children again, and they would repeat their changes to files.
        self._is_reserve = self._prefers_replay(changes) and not ChildChanges.has_any()
        wanted = substitutes.wanted(self._held.written, [], self._held.mapped)
        header = headers.header_of(self._subject(), [], wanted, lists_made=True, files=own_files.save())
        fullness = max(
            self._output_snapshotter.chain_bytes / max(self._base_bytes, _LEAST_CHAIN_BYTES), self._links / _MAX_LINKS
        )
        is_long = self._forks.call_for_base() or (
            fullness > 1 and (fullness > _MAX_OVERRUN or not (has_chain and self.gate.is_quiet()))
        )
        has_chain &= self._stored is None or self._links > 0
        if has_chain and self._output_snapshotter.has_base and not is_long:
            self._send_delta(header, changes, [])
        elif not (has_chain or is_long) and (earlier := self._bases.own.pop(_kind_of(header), None)):
            self._begin_at(earlier, header, changes)
        else:
            self._send_base(header, changes)
        if changes not in (self._changes, self._followed):
            self._followed = changes
            if outside.restores == restores:  # Or else that output snapshot is no longer in reserve.
                self.gate.want_output_snapshot()

    def _prefers_replay(self, changes: int) -> bool:
        is_for_unrecorded = self.task and recording.step_with_unrecorded == self.task.id and not self._is_needed
        if self.task and (is_for_unrecorded or (headers.is_task_or_script() and Nondeterminism.must_read_afresh())):
            self._followed = changes
            return True  # It has been promised that its next attempt reads afresh.
        if changes != self._changes and _is_any_thread_in_change():
            return True
        # From here on no run of appends goes on unannounced, but one may just have.
        process.output_snapshots_tried += 1
        if changes != self._changes and _is_any_thread_in_change():
            return True
        self._changes = changes
        return False

    def _begin_at(self, earlier: list[references.Stored], header: Header, changes: int) -> None:
        """At the last output snapshot of an earlier task of this worker's, or else at its base. An image takes much
        longer."""
        if self._stored is None or not self._output_snapshotter.has_base:
            self._output_snapshotter.begin([it.image.index for it in earlier])
            self._stored = []
        self.gate.forget_pins()
        self._inherited = [it._id for it in self._stored]
        self._base, self._reference = earlier[0].ref._id, earlier[1].ref._id if earlier[1:] else b""
        self._send_delta(header, changes, [it.ref for it in earlier] + self._stored)
        self._needs_base = False
        if self._output_snapshotter.chain_bytes <= _MAX_FIRST_DELTA_BYTES:
            self._bases.own = {_kind_of(header): earlier}

    def _send_delta(self, header: Header, changes: int, bases: list[Any]) -> None:
        """With `bases`, it is the first link of a chain."""
        stored, self._stored = self._stored, None
        delta = self._stop_and(self._output_snapshotter.take, (), changes)
        if delta is None:
            return
        self._pause_s = delta.pause_s
        try:
            self._check_leave()
            if delta.has_new_needs or (bases and not stored):
                self._requirements = self._output_snapshotter.requirements or b""
                _native.cache_libraries(self._requirements)
            with memoryview(self._output_snapshotter) as view:
                self._send(header, [view], bases, is_base=bool(bases))
                if stored is not None and self._is_brief() and (ref := self._bases.store(view, None, is_secret=False)):
                    self._stored = [*stored, ref]
        except Exception:
            self._output_snapshotter.end()  # The next would rest on this one.
            raise

    def _is_brief(self) -> bool:
        is_short = self._links <= _MAX_STORED_LINKS and len(self._inherited) < _MAX_INHERITED_DELTAS
        is_small = self._output_snapshotter.chain_bytes <= _MAX_FIRST_DELTA_BYTES
        return is_short and is_small and self.task is not None and not process.is_script and not _has_secrets()

    def _send_base(self, header: Header, changes: int) -> None:
        is_on_disk, is_secret = not memory.has_room_for_image(0), _has_secrets()
        if is_on_disk and not memory.has_room_for_image_on_disk(0) and self._waited_s < _NOTABLE_WAIT_S:
            raise _ShortOfMemory("its machine has too little free memory for an image of it")
        if is_on_disk and is_secret:
            raise _ShortOfMemory("its machine has too little free memory to keep an image of its secrets off the disk")
        self._output_snapshotter.end()
        self._stored, self._inherited = None, []
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, file := _native.disk_file() if is_on_disk else _native.memory_file("snapshot"))
            may_share, kind = not is_on_disk, f"{header.subject}, with secrets" if is_secret else header.subject
            capture = functools.partial(_native.capture_image, awaits_reference=may_share)
            writer = self._stop_and(capture, (file,), changes)
            if writer is None:
                stack.pop_all()
                return
            reference = self._bases.lend(writer, header.job, kind) if may_share else None
            with self._obstacles.awaiting_writer():
                written = writer.wait()
            self._check_leave()
            self._pause_s = writer.pause_s + written.cpu_s
            self._requirements, self._links = written.requirements, 0
            self._base_bytes = max(written.size, reference.image.size if reference else 0)
            image = stack.enter_context(mmap.mmap(file, written.size, prot=mmap.PROT_READ))
            own = None
            if may_share and is_secret == _has_secrets() and (self.task or not reference):
                own = self._bases.store(image, None if reference else (header.job, kind), is_secret=is_secret)
            stored = [*([references.Stored(own, written)] if own else []), *([reference] if reference else [])]
            self._base, self._reference = own._id if own else b"", reference.ref._id if reference else b""
            self._send(header, [] if own else [image], [it.ref for it in stored], is_base=True)
            self._bases.own = {(header.job, is_secret): stored} if own else {}
        self._needs_base = False
        self._output_snapshotter.begin([written.index, *([reference.image.index] if reference else [])])
        self._stored = [] if own and self._is_brief() else None
        _native.cache_libraries(written.requirements)

    def _send(self, header: Header, state: list[Any], refs: list[Any], *, is_base: bool) -> None:
        self._held.secure()
        if CoveredChanges.threads() and CoveredChanges.has_any() and Nondeterminism.has_drawn():
            self._has_unlogged_draw = True
        self._is_reserve = (
            (self._is_reserve and not CoveredChanges.has_any() and not ChildChanges.has_lasting())
            or (bool(self._obstacles.left_out) and not self._has_unlogged_draw)
            or self._held.prefers_replay()
            or bool(process.script and process.script.coming_runs)
        )
        self._has_had_reserve |= self._is_reserve
        made.sync(made.unsynced())  # No replay will make them again.
        header = header._replace(base=self._base, reference=self._reference, deltas=self._inherited or None)
        header = header._replace(requirements=self._requirements, held=self._held.expected)
        self._links += 1
        stream = [pickle.dumps(header) if is_base or header != self._header else b""]
        self._header, outside.is_output_snapshot_in_reserve = header, self._is_reserve
        with sealing.sealed(state, is_secret=_has_secrets()) as buffers:
            link: Any = CHAIN_TAG, stream, buffers, refs
            if not self.gate.send(link, is_base=is_base, is_reserve=self._is_reserve, is_optional=self._is_optional):
                raise _NotKept(_NOT_KEPT)

    def _stop_and(self, capture: Callable[..., Any], args: tuple[Any, ...], changes: int) -> Any:
        """Returns what `capture` does, or None in a restored process."""
        hooks = [it for it in process.snapshot_hooks if it not in self._at_rest and not hasattr(it, "needs_rest")]
        hooks = [getattr(it, "for_output_snapshots", it) for it in hooks]
        before = os.getpid(), time.process_time_ns(), time.thread_time_ns(), signals.save_timers()
        options = headers.exclusions([descriptor for hook in hooks for descriptor in hook.before_snapshot()])
        options |= self._held.options()
        options["carried_sockets"] = self._servers.inodes() if self._servers else []
        outcome, began_s = None, time.monotonic()
        try:
            outcome = self._capture_what_can_be(functools.partial(capture, *args), options, changes)
        finally:
            if not isinstance(outcome, Resumed):
                self._held.admit_changes()
                process.stopped_s += time.monotonic() - began_s
                for hook in hooks:
                    hook.after_snapshot(is_restored=False)
        return self._come_back(outcome, hooks, *before) if isinstance(outcome, Resumed) else outcome

    def _capture_what_can_be(self, capture: Callable[..., Any], options: dict[str, Any], changes: int) -> Any:
        self._is_reserve |= self._obstacles.begin_capture(options)
        while True:
            try:
                return capture(gated=(self.gate, self.gate.changes if self._is_reserve else changes), **options)
            except _native.SnapshotDeclined as refusal:
                if not self._obstacles.get_past(refusal, options):
                    raise
                self.gate.give_up()
                self._is_reserve = True

    def _come_back(
        self,
        resumed: Resumed,
        hooks: list[SnapshotHook],
        pid: int,
        process_ns: int,
        thread_ns: int,
        timers: list[tuple[float, float]],
    ) -> None:
        try:
            if process.actor:
                process.actor.recovered = True
            process.output_snapshots_tried += 1
            outside.restores += 1
            locations.note_former_pid(pid)
            Nondeterminism.note_former_pid(pid)
            _native.continue_cpu_clocks(process_ns, thread_ns)
            note = restoring.note_behind_handover(resumed.note)
            unwinding.expect([call for order in note.past_turns for call in order.skipped])
            restoring.settle_in(note, hooks)
            unwinding.halt_suspects()
            self._held.come_back()
            signals.restore_timers(timers)
            self._obstacles.warn()
            self._header = None
            self._requirements = self._output_snapshotter.requirements or b""
            child_maps.go_on()
            _native.release_restored_threads()
        except BaseException:
            nondeterminism.trace(f"No restore: {traceback.format_exc()}")
            traceback.print_exc(file=sys.__stderr__)
            os._exit(1)


_FAULTS = {signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGABRT, signal.SIGTRAP, signal.SIGSYS}


def _would_replay_differ() -> bool:
    has_unlogged_changes = CoveredChanges.has_any() or ChildChanges.has_lasting()
    return has_unlogged_changes or Nondeterminism.has_served() or Nondeterminism.has_drawn()


def _legible(reason: str) -> str:
    """It may name a path that is not Unicode."""
    return reason.encode(errors="replace").decode()


def _has_secrets() -> bool:
    """An actor's are in its checkpoints anyway."""
    return headers.is_task_or_script() and Nondeterminism.may_have_secrets()


def _kind_of(header: Header) -> tuple[str, bool]:
    return header.job, _has_secrets()


def _retries_after(refusal: Exception) -> int:
    if isinstance(refusal, _LeftToHistory):
        return 0
    is_childs = any(it in str(refusal) for it in (" open, which ", " on its way ")) and " /proc/" not in str(refusal)
    if is_childs and ChildChanges.has_any():
        return _RETRIES  # One that waits in a change keeps what it has.
    return _PASSING_RETRIES if getattr(refusal, "is_passing", False) else _RETRIES


def _is_any_thread_in_change() -> bool:
    """Restored there, it would not know whether the change had been made."""
    tops = current_frames()
    for ident in _thread.get_ident(), *CoveredChanges.threads():
        tops.pop(ident, None)
    busy = (top for top in tops.values() if top.f_code is not OutputSnapshots.take_now.__code__)
    frames = (frame for top in busy for frame, _ in traceback.walk_stack(top))
    modules = (frame.f_globals for frame in frames if not moments.only_passes_on(frame))
    asking = (it["__name__"] for it in modules if it is vars(outside) or it.get("outside") is outside)
    return any(name.startswith(_SHIM_PACKAGES) and not name.endswith(_RUNNERS) for name in asking)
