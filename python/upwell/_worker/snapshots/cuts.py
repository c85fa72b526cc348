"""Sends a *cut* of the whole process with each batch of its outputs, so that nothing which was shown is run again.

A cut finds the other threads wherever they are. The first is an image, and the later ones are deltas. The job's history
is logged as ever. A replay of that does better than a cut by a connection, or by a change to the outside that is under
way. So such a cut is kept *in reserve*, for the case that the replay differs.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import mmap
import os
import pickle
import posix
import re
import signal
import sys
import time
import traceback
from collections.abc import Callable, Collection, Iterator
from typing import TYPE_CHECKING, Any

from upwell import _native, _recording
from upwell._native import ChildChanges, CoveredChanges, Cutter, Gate, Noise, Performer, Resumed, SessionLost
from upwell._process import attached, process, thread
from upwell._recording import unrecorded
from upwell._worker import items, noise, unwinding
from upwell._worker.checkpoints import own_files
from upwell._worker.checkpoints.contents import NO_STEP
from upwell._worker.inputs import locations, made, maps, outside
from upwell._worker.leftovers import Forks
from upwell._worker.snapshots import headers, memory, references, restoring, signals, substitutes
from upwell._worker.snapshots.held_files import HeldFiles
from upwell._worker.snapshots.own_process import tell_multiprocessing
from upwell._worker.snapshots.servers import Servers
from upwell._worker.snapshots.writing import CHAIN_TAG, Declined, Header

if TYPE_CHECKING:
    from upwell._native import Run, Session
    from upwell._process import Attachment, SnapshotHook

THREAD_NAME = "upwell-cuts"
"""As the kernel shows it. Only a process that has had to take cuts has this thread."""

_REST_RATIO, _MAX_RUN_S = 2, 0.25
"""Between two cuts, steps may run for so many times as long as one takes, within a limit."""
_RETRIES, _PASSING_RETRIES = 8, 64
"""Outputs wait for so many, since most of what is in the way is gone in a moment, and for more if it is sure to be."""
_EARLY_BASES = 3
_FAILING_SHARE = 0.05
"""Of the time, which may go on cuts that fail."""
_LEAST_REST_S, _MAX_REST_S = 0.002, 10.0
_CREDIT_BYTES, _BYTES_PER_CUT, _BYTES_PER_S = 64 << 20, 1 << 20, 4 << 20
"""What deltas may come to at once, and in the long run, while nothing has shown that a replay would differ."""
_LEAST_CHAIN_BYTES = 16 << 20
_MAX_LINKS = 4000
"""A chain gets a new base once it is as large as that, or so long that it takes a second to restore."""
_DEVICES = re.compile(r"/dev/pt|/proc/|/sys/|anon_inode:(?!\[event)")
"""What goes with its machine. A restored process gets an error if it uses one."""
_RUNNERS = "branches", "completions", "processes", "wakeups", "parallel", "pools"
"""These stand-ins are beneath the user's code, and not in the middle of a change."""


class _LeftToHistory(Declined):
    """To try again at once would be in vain."""


class _Replaying(_LeftToHistory):
    """Its next output may be the first new one."""


class _NotKept(_LeftToHistory):
    """The disks are nearly full, or else the node had more for it to replay."""


class Cuts:
    _held: HeldFiles

    def __init__(self, session: Session, obstacle: Callable[[], str | None], at_rest: Collection[SnapshotHook]) -> None:
        """The hooks `at_rest` are only for a process whose threads all wait. What they would see to is declined."""
        self.gate = Gate(session)
        self.ident = 0
        """Of the thread that takes them, once there is one."""
        self._session, self._obstacle, self._at_rest = session, obstacle, at_rest
        self._lock = _thread.allocate_lock()
        """Held for a cut, and for as long as an ordinary image is under way."""
        self._is_paused = False
        self.task: Run | None = None
        """The one that is running."""
        self._attachment: Attachment | None = None
        """Of the job whose outputs wait for cuts."""
        self._cutter, self._forks = Cutter(), Forks()
        self._servers: Servers | None = None
        self._bases = references.ChainBases(session)
        self._reference = b""
        self._base_bytes = self._links = 0
        self._pause_s = 0.0
        self._requirements = b""
        self._header: Header | None = None
        """The last that was sent. A delta has one only if that has changed."""
        self._changes = 0
        """How many there had been when no thread was last found in the middle of one."""
        self._followed = 0
        """How many there had been when a cut last found one there."""
        self._is_needed = self._is_reserve = False
        self._leaves_devices = False
        """They have not gone in a moment. A cut without them is kept in reserve."""
        self.is_refused = False
        """The last that was tried."""
        self._credit_bytes, self._credited_at = float(_CREDIT_BYTES), time.monotonic()
        self._alarm = _thread.allocate_lock()
        """Released to end a rest."""
        maps.has_cuts = self.cover_outputs

    def begin(self, *, is_needed: bool = False) -> None:
        """From now on the outputs of this process's job wait for cuts, if it may have any. Unless that `is_needed`,
        since a replay is known to differ, they are left out while they are large."""
        if is_needed:
            self._is_needed = True
            self._wake()
            self._arm_again()
        if self._attachment is None and self._is_allowed() and not self._session.runs_ahead:
            self._attachment = attached()
            self._servers = self._servers or Servers(self._cover)
            self.ident = self.ident or _thread.start_new_thread(self._serve, ())
            self._credit_bytes = _CREDIT_BYTES
            self._wake()
            self.gate.arm()

    def cover_outputs(self) -> bool:
        return self._attachment is not None and not self.is_refused

    def can_be_had(self) -> bool:
        """It takes one to find out."""
        if self._attachment is not None:
            self.begin(is_needed=True)
            self.gate.wish_for_cut()
            self.gate.settle(is_thorough=True)
        return self.cover_outputs()

    def take_now(self) -> None:
        """For a thread that has come to the end of a change."""
        self.begin(is_needed=True)
        with unrecorded():
            self.gate.cover(True)

    def _wake(self) -> None:
        with contextlib.suppress(RuntimeError):
            self._alarm.release()

    def begin_for_changes(self) -> bool | None:
        """Ahead of a change to a file that no tape has. Returns whether a cut may go ahead of that."""
        if not (self.task and self.task.max_retries == 0):
            self.begin(is_needed=True)
        return self._attachment is not None if self.task or hasattr(process.actor, "settings") else None

    def _cover(self, waits: bool) -> None:
        if self._attachment is not None:
            with unrecorded():
                self.gate.cover(waits)

    def _is_allowed(self) -> bool:
        if process.is_script or self._obstacle():
            return False
        if process.actor:
            return process.actor.may_have_cuts()
        return self.task is not None and not self.task.deterministic and not _recording.has_secrets(self.task.id)

    def end_task(self) -> None:
        """Its result needs no cut."""
        if self._attachment is not None:
            CoveredChanges.await_appends()
            self.gate.settle()
            with self._lock:
                self._attachment, self._links = None, 0
                self._cutter.end()
        self.task, self._is_needed = None, False

    @contextlib.contextmanager
    def spare_cutter(self) -> Iterator[Cutter | None]:
        """A process has only one. Its snapshots may use that while its outputs wait for no cuts."""
        with self._lock if self._attachment is None else contextlib.nullcontext():
            yield self._cutter if self._attachment is None else None

    def pause(self) -> None:
        """Ahead of an ordinary image, whose writer no cut could hold. Outputs wait until `carry_on`."""
        if self._attachment is not None:
            CoveredChanges.await_appends()
            self.gate.settle(is_thorough=True)
            self._lock.acquire()
            self._is_paused = True

    def carry_on(self) -> None:
        if self._is_paused:
            self._is_paused = False
            self._lock.release()

    def begin_again(self) -> None:
        """This process has come back from an ordinary image, with a new session."""
        self._changes = -1
        self._wake()
        self._arm_again()

    def _arm_again(self) -> None:
        if self._attachment is not None:
            self.gate.arm()

    def _serve(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - _FAULTS)
        Performer(self._session).act_for(NO_STEP)
        failures = 0
        with unrecorded(), contextlib.suppress(SessionLost):
            _name_thread()
            while True:
                has_chain = self.gate.await_need(min(self._pause_s * _REST_RATIO, _MAX_RUN_S))
                self._alarm.acquire(blocking=False)
                with self._lock:
                    self._pause_s, began_s = 0.0, time.thread_time()
                    refusal = self._try_cut(has_chain)
                self.is_refused = refusal is not None and not isinstance(refusal, _Replaying)
                failures = failures + self.is_refused if refusal else 0
                if isinstance(refusal, _Replaying) or (isinstance(refusal, _NotKept) and failures <= _EARLY_BASES):
                    self._leave_to_history(0)
                elif refusal and failures <= _retries_after(refusal):
                    time.sleep(_LEAST_REST_S * failures)
                elif isinstance(refusal, _native.SnapshotDeclined) and not self._leaves_devices:
                    self._leaves_devices = True
                elif refusal:
                    cost_s = self._pause_s + max(time.thread_time() - began_s, 0)
                    self._leave_to_history(min(cost_s / _FAILING_SHARE + _LEAST_REST_S, _MAX_REST_S))
                elif self._credit_bytes < 0 and not self._is_needed:
                    self._leave_to_history((_CREDIT_BYTES - self._credit_bytes) / _BYTES_PER_S)

    def _leave_to_history(self, rest_s: float) -> None:
        self.gate.open()
        self._alarm.acquire(timeout=rest_s)
        self._arm_again()

    def _charge(self, size_bytes: int) -> None:
        now = time.monotonic()
        earned_bytes = _BYTES_PER_CUT + max(now - self._credited_at, 0) * _BYTES_PER_S
        self._credit_bytes = min(self._credit_bytes + earned_bytes, _CREDIT_BYTES) - size_bytes
        self._credited_at = now

    def _try_cut(self, has_chain: bool) -> Exception | None:
        try:
            thread.attachment, thread.run = self._attachment, self.task
            self._held = HeldFiles()
            self._cut(has_chain)
            return None
        except SessionLost:
            raise
        except Exception as reason:
            self.gate.give_up()
            noise.trace(f"No cut: {reason}")
            return reason.with_traceback(None)
        finally:
            HeldFiles.end()
            thread.attachment = thread.run = None

    def _check_leave(self) -> None:
        """Also once it has been taken, since the other threads have run on in between."""
        if self._attachment is None or not self._is_allowed():
            raise _LeftToHistory("it may have no cuts")

    def _cut(self, has_chain: bool) -> None:
        changes = self.gate.changes
        self._check_leave()
        if not self.gate.may_cut() or items.are_any_behind():
            raise _Replaying("it is being replayed")
        if "numexpr" in sys.modules:
            raise _LeftToHistory("numexpr would take a restored process for a fork")
        # A replay would start its children again, and they would repeat their changes to files.
        self._is_reserve = self._prefers_replay(changes) and not ChildChanges.has_any()
        subject = (
            f"The task {self.task.label}" if self.task else f"The actor {process.actor and process.actor.cls.__name__}"
        )
        header = headers.header_of(subject, [], substitutes.wanted({}, []), lists_made=True, files=own_files.save())
        is_long = (
            self._forks.call_for_base()
            or self._cutter.chain_bytes > max(self._base_bytes, _LEAST_CHAIN_BYTES)
            or self._links > _MAX_LINKS
        )
        if has_chain and self._cutter.has_base and not is_long:
            self._send_delta(header, changes)
        else:
            self._send_base(header, changes)
        if changes not in (self._changes, self._followed):
            self._followed = changes
            self.gate.wish_for_cut()

    def _prefers_replay(self, changes: int) -> bool:
        if self.task and _recording.step_with_unrecorded == self.task.id and not self._is_needed:
            self._followed = changes
            return True  # It has been promised that its next attempt reads afresh.
        if changes != self._changes and _is_any_thread_in_change():
            return True
        process.cuts_tried += 1  # From here on no run of appends goes on unannounced, but one may just have.
        if changes != self._changes and _is_any_thread_in_change():
            return True
        self._changes = changes
        return False

    def _send_delta(self, header: Header, changes: int) -> None:
        delta = self._stop_and(self._cutter.cut, (), changes)
        if delta is None:
            return
        self._pause_s = delta.pause_s
        self._charge(delta.size)
        try:
            self._check_leave()
            if delta.has_new_needs:
                self._requirements = self._cutter.requirements or b""
                _native.keep_spare_libraries(self._requirements)
            with memoryview(self._cutter) as view:
                self._send(header, [view], [], is_base=False)
        except Exception:
            self._cutter.end()  # The next would rest on this one.
            raise

    def _send_base(self, header: Header, changes: int) -> None:
        if not memory.has_room_for_image(0):
            raise _LeftToHistory("its machine has too little free memory for an image of it")
        self._cutter.end()
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, file := _native.memory_file("snapshot"))
            writer = self._stop_and(functools.partial(_native.capture_image, awaits_reference=True), (file,), changes)
            if writer is None:
                stack.pop_all()
                return
            reference = self._bases.lend(writer, header.job, header.subject)
            written = writer.wait()
            self._check_leave()
            self._pause_s = writer.pause_s + written.cpu_s
            self._charge(written.size if self._links else 0)  # The first says nothing of how much will change.
            self._requirements, self._links = written.requirements, 0
            self._base_bytes = max(written.size, reference.image.size if reference else 0)
            image = stack.enter_context(mmap.mmap(file, written.size, prot=mmap.PROT_READ))
            ref = reference.ref if reference else self._bases.offer(image, header.job, header.subject)
            self._reference = ref._id if ref else b""
            self._send(header, [image] if reference or not ref else [], [ref] if ref else [], is_base=True)
        self._cutter.begin([written.index, *([reference.image.index] if reference else [])])
        _native.keep_spare_libraries(written.requirements)

    def _send(self, header: Header, state: list[Any], refs: list[Any], *, is_base: bool) -> None:
        self._held.secure()
        self._is_reserve = (self._is_reserve and not CoveredChanges.has_any()) or self._held.prefers_replay()
        made.sync(made.unsynced())  # No replay will make them again.
        header, self._links = (
            header._replace(requirements=self._requirements, reference=self._reference, held=self._held.expected),
            self._links + 1,
        )
        link: Any = CHAIN_TAG, [pickle.dumps(header) if is_base or header != self._header else b""], state, refs
        self._header, outside.is_cut_in_reserve = header, self._is_reserve
        if not self.gate.send(link, is_base=is_base, is_reserve=self._is_reserve):
            raise _NotKept("its node has not kept the last one")

    def _stop_and(self, capture: Callable[..., Any], args: tuple[Any, ...], changes: int) -> Any:
        """Returns what `capture` does, or None in a restored process."""
        hooks = [it for it in process.snapshot_hooks if it not in self._at_rest and not hasattr(it, "needs_rest")]
        before = os.getpid(), time.process_time_ns(), time.thread_time_ns(), signals.save_timers()
        options = headers.exclusions([descriptor for hook in hooks for descriptor in hook.before_snapshot()])
        options |= self._held.options()
        options["carried_sockets"] = self._servers.inodes() if self._servers else []
        outcome, began_s = None, time.monotonic()
        try:
            outcome = self._capture_what_can_be(functools.partial(capture, *args), options, changes)
        finally:
            if not isinstance(outcome, Resumed):
                process.stopped_s += time.monotonic() - began_s
                for hook in hooks:
                    hook.after_snapshot(is_restored=False)
        return self._come_back(outcome, hooks, *before) if isinstance(outcome, Resumed) else outcome

    def _capture_what_can_be(self, capture: Callable[..., Any], options: dict[str, Any], changes: int) -> Any:
        while True:
            try:
                return capture(gated=(self.gate, self.gate.changes if self._is_reserve else changes), **options)
            except _native.SnapshotDeclined as refusal:
                number, target = getattr(refusal, "descriptor", None) or (-1, "")
                if target.startswith("socket:") and not options.get("carries_sockets"):
                    options["carries_sockets"] = True
                elif self._leaves_devices and _DEVICES.match(target) and _is_yet_to_leave(number, target, options):
                    options["leave_fds"].append(number)
                else:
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
            process.cuts_tried += 1
            outside.restores += 1
            tell_multiprocessing(pid)
            locations.note_former_pid(pid)
            Noise.note_former_pid(pid)
            _native.continue_cpu_clocks(process_ns, thread_ns)
            note = restoring.note_behind_handover(resumed.note)
            unwinding.expect([call for order in note.past_turns for call in order.skipped])
            restoring.settle_in(note, hooks)
            self._held.come_back()
            signals.restore_timers(timers)
            self._header = None
            self._requirements = self._cutter.requirements or b""
            _native.release_restored_threads()
        except BaseException:
            traceback.print_exc(file=sys.__stderr__)
            os._exit(1)


_FAULTS = {signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE, signal.SIGABRT, signal.SIGTRAP, signal.SIGSYS}


def _retries_after(refusal: Exception) -> int:
    if isinstance(refusal, _LeftToHistory):
        return 0
    if ChildChanges.has_any() and "a child process has " in str(refusal):
        return _RETRIES  # One that waits in a change keeps what it has.
    return _PASSING_RETRIES if getattr(refusal, "is_passing", False) else _RETRIES


def _is_yet_to_leave(number: int, target: str, options: dict[str, Any]) -> bool:
    """It may be a child's."""
    is_own = any((it.number, it.path) == (number, target) for it in _native.open_descriptors())
    return is_own and number not in options["leave_fds"]


def _name_thread() -> None:
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, name := posix.open("/proc/thread-self/comm", os.O_WRONLY))
        posix.write(name, THREAD_NAME.encode())


def _is_any_thread_in_change() -> bool:
    """Restored there, it would not know whether the change had been made."""
    tops = sys._current_frames()
    for ident in _thread.get_ident(), *CoveredChanges.threads():
        tops.pop(ident, None)
    busy = (top for top in tops.values() if top.f_code is not Cuts.take_now.__code__)
    modules = (frame.f_globals for top in busy for frame, _ in traceback.walk_stack(top))
    asking = (it["__name__"] for it in modules if it is vars(outside) or it.get("outside") is outside)
    return any((".inputs." in name and not name.endswith(_RUNNERS)) or ".overlap." in name for name in asking)
