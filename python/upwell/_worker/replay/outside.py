"""What is common to all requests of the outside world: to files, other processes and servers.

A request is known by its place in the code and all of its arguments, and is logged with its outcome. One that is in the
log is never performed again. A change is saved as begun before it is made, and as done before the code goes on.
"""

from __future__ import annotations

import functools
import os
import pickle
import sys
import threading
import time
import zlib
from collections.abc import Callable
from types import FrameType
from typing import Any, NamedTuple, TypeVar

from upwell._core import recording, upcalls
from upwell._core.process import attached, process, thread
from upwell._core.recording import recall, record, replayed, replayed_aside, site_of, unrecorded
from upwell._native import AppendRun, CoveredChanges, Nondeterminism, ProtectedMaps, Races, Recorder, TaskContext
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author
from upwell._worker.replay import (
    children,
    disks,
    escapes,
    local_classes,
    markers,
    native_races,
    notices,
    open_transactions,
    pids,
    races,
)
from upwell._worker.replay.spawning import here

T = TypeVar("T")

_INLINE_BYTES = 32 << 10
"""What is larger goes to the object store..."""
_MAX_LOGGED_BYTES, _LATE_INLINE_BYTES = 16 << 20, 512
"""...as nearly all does once a step has put this much in its input log, since that moves between nodes in one piece."""
_RUNNERS = (
    "/input_streams.py",
    "/completions.py",
    "/forks.py",
    "/wakeups.py",
    "/concurrency/",
    "/spawning.py",
    "/following.py",
    "/resting.py",
    "/resting_tasks.py",
    "/background.py",
    "/serving.py",
    "/task_context.py",
)
"""These parts of the engine call the user's functions, and `os.remove` may be one."""
_WRAPPERS = "_open_object", "_open_raw", "_run_command", "_write_array"
"""Shims that leave it to another to make the request."""
_SOURCE_READERS = "/inspect.py", "/linecache.py"
_MAX_GAP_S = 0.5
"""In a longer one this machine may have been frozen and given up."""
_MAX_CAUSES = 8
"""A chain of errors may be a cycle."""
TOUCHED = site_of("outside")
_CHANGES = site_of("changes in their order")

_logged: tuple[bytes | None, int] = None, 0
"""The latest step, and how much it has put in its input log."""
_bytes_read = _saves = 0
_is_unrecorded = False
_doubted: bytes | None = None
_askers: set[bytes | None] = set()
"""Up to two of the overlapping calls that have used the outside since the last save. A replay of one would see what
another goes on to change."""
restores = 0
"""How often this process has gone on from an output snapshot."""
is_output_snapshot_in_reserve = False


class _Begun(NamedTuple):
    intent: Any


class _Raised(NamedTuple):
    error: BaseException
    cause: _Raised | None = None
    context: _Raised | None = None
    """An error's own pickle has neither."""
    hides_context: bool = False

    def restore(self) -> BaseException:
        self.error.__cause__ = self.cause.restore() if self.cause else None
        self.error.__context__ = self.context.restore() if self.context else None
        self.error.__suppress_context__ = self.hides_context
        return self.error


class _Large(NamedTuple):
    kept: str


class Summary(NamedTuple):
    """Stands in the log for bytes that are not there."""

    size_bytes: int
    checksum: int
    kept: str | None = None
    """Their name in the object store, if it had room."""

    @staticmethod
    def of(content: bytes, kept: str | None = None) -> Summary:
        return Summary(len(content), zlib.crc32(content), kept)

    def matches(self, content: bytes) -> bool:
        return self[:2] == Summary.of(content)[:2]


def keep(content: bytes, *, is_file: bool = False) -> bytes | Summary:
    """What to record in place of these bytes. A file's can be read anew, so they do not wait for room on the disks."""
    if len(content) > Recorder.room_bytes():
        return summarise(content)
    kept = _store_if_large(content, is_file=is_file)
    return Summary.of(content, kept) if kept else content


def summarise(content: bytes) -> Summary:
    """For what is too much to keep. That is nondeterminism, so the process is saved ahead of its next output
    instead."""
    touch_unrecorded()
    Nondeterminism.note()
    CoveredChanges.note_unlogged_read()
    return Summary.of(content)


def _store_if_large(content: bytes, *, is_file: bool = False) -> str | None:
    global _logged
    if len(content) <= _LATE_INLINE_BYTES:
        return None
    step = thread.run.id if thread.run else _logged[0]
    logged_bytes = _logged[1] if step == _logged[0] else 0
    if len(content) > _INLINE_BYTES or logged_bytes > _MAX_LOGGED_BYTES:
        return Recorder.keep(content, is_file)
    _logged = step, logged_bytes + len(content)
    return None


def fetch(entry: bytes | Summary) -> bytes | None:
    if isinstance(entry, bytes):
        return entry
    return Recorder.fetch(entry.kept) if entry.kept else None


class Request:
    """Making one takes its entries from the log."""

    def __init__(
        self,
        site: int,
        path: str | None = None,
        *,
        asks: bool = False,
        changes: bool = False,
        appends: bool = False,
        may_be_deferred: bool = False,
    ) -> None:
        """If it is about just one `path`, it `asks` what is there, or `changes` that, or both."""
        AppendRun.revoke_permits()  # The next append may end a marker.
        touch(is_for_append=may_be_deferred, only_reads=asks and not (changes or appends))
        self._site, self._path = site, path
        if (changes or appends) and not asks:
            Recorder.note_change_site(site)
            Recorder.note_change_site(TOUCHED)
        if (changes or appends) and open_transactions.by_connection:
            open_transactions.compare_change(site)
        if markers.is_shown(path):
            Recorder.discard(site)
        self.was_begun = False
        self.intent: Any = None
        """What the attempt that began the change noted of what it found."""
        while (past := recall(site)) and isinstance(past[0], _Begun):
            self.was_begun, self.intent = True, past[0].intent
        if self.was_begun and path and not self.is_handed_over():
            self._is_another_change()
        if past and isinstance(past[0], _Large):
            past = (pickle.loads(whole),) if (whole := Recorder.fetch(past[0].kept)) else None
        self.is_logged = past is not None
        self._outcome = past[0] if past else None
        if not self.is_logged:
            markers.refuse_if_forgotten(site)
        if appends and not (self.is_logged and path and _has_gone(path)):
            markers.note_lasting(site, is_logged=self.is_logged)
        if path and markers.note_request(
            path, restores, is_logged=self.is_logged, asks=asks, changes=changes, appends=appends
        ):
            save(path, waits=False)

    def note_lasting(self) -> None:
        """It is a change that would show if it were made twice."""
        markers.note_lasting(self._site, is_logged=self.is_logged)

    def note_harmless(self) -> None:
        """It has turned out to change nothing."""
        open_transactions.note_harmless(self._site)

    def outcome(self) -> Any:
        """Of one that is logged."""
        if isinstance(self._outcome, _Raised):
            raise self._outcome.restore()
        return self._outcome

    def begin(self, intent: Any = None) -> bool:
        """Returns whether the process has gone on from an output snapshot meanwhile. The change may then have been
        made."""
        earlier = restores
        if not self.was_begun:
            if has_raced() and not (self._path and disks.is_remade(self._path)):
                Recorder.doubt_new_change()
            if self._path and self._is_another_change() and not disks.is_remade(self._path):
                _refuse_other_draws_change(self._path)
            self.was_begun, self.intent = True, intent
            for _ in range(2):  # The answer to a save may lie waiting while its machine is frozen.
                began_at = time.monotonic()
                record(self._site, _Begun(intent))
                save(self._path, is_done=False)
                # After a restore too, or the change's end would take the next snapshot, and so end the waypoints.
                if restores == earlier and not may_have_frozen(began_at):
                    break
        return restores != earlier

    def _is_another_change(self) -> bool:
        """Than an earlier attempt had begun at this point."""
        return replayed_aside(_CHANGES, self._site) != self._site

    def is_handed_over(self) -> bool:
        return type(self.intent) is tuple

    def hand_over(
        self, intent: tuple[Any, ...], ask: Callable[[int, bytes, bool], T], path: str | None, *, is_last_save: bool
    ) -> T | None:
        """In place of `begin`, for a change that the node makes. `ask` is given the site, the entry, and whether the
        step has a marker, which may be by the `path`. It saves those, unless it returns None."""
        if Nondeterminism.has_drawn():  # Only `begin` can tell that a replay has come to another change.
            return None
        if has_raced() and not (self._path and disks.is_remade(self._path)):
            Recorder.doubt_new_change()
        has_marker = prepare_save(path, is_done=is_last_save, waits=True)
        answer = ask(self._site, pickle.dumps(_Begun(intent)), has_marker)
        self.was_begun, self.intent = (False, None) if answer is None else (True, intent)
        return answer

    def settle(self, outcome: Any) -> None:
        """For one that was handed over. That is saved, so its outcome can wait for the next save."""
        record(self._site, outcome)
        self.is_logged, self._outcome = True, outcome

    def begin_anew(self, intent: Any = None) -> None:
        """For one that was given back. With an `intent`, the change may have been made all the same."""
        self.is_logged, self.was_begun, self.intent = False, intent is not None, intent

    def carry_out(self, act: Callable[[], Any], entry_of: Callable[[Any], Any] = lambda value: value) -> Any:
        """Logs what `act` raises, or `entry_of` what it returns, and saves that if a change was begun."""
        try:
            with unrecorded():
                value = act()
        except Exception as error:
            self.end(raised(error))
            raise
        self.end(entry_of(value))
        return value

    def end(self, entry: Any) -> None:
        if restores and self.was_begun and self._path and isinstance(entry, _Raised):
            _report_if_stale(self._path)
        try:
            whole = local_classes.dumps(entry)
        except Exception:  # It has a path that holds what no pickle can.
            return touch_unrecorded()
        kept = _store_if_large(whole)
        Recorder.record(self._site, pickle.dumps(_Large(kept)) if kept else whole)
        if self.was_begun:
            save(self._path, follows_up=True)


def _report_if_stale(path: str) -> None:
    """A change has failed. A process that has gone back to a waypoint may have met the lost run's marker."""
    if markers.is_look_stale(path, restores):
        TaskContext(attached().session).report_stale_look()
        attached().session.flush()


def _has_gone(path: str) -> bool:
    """So to append to it again would show nothing twice."""
    return disks.is_remade(path) or not disks.exists(path)


def raised(error: BaseException, depth: int = _MAX_CAUSES) -> _Raised:
    """The entry of a request that has failed."""
    try:
        pickle.loads(local_classes.dumps(error))
    except Exception:
        return _Raised(OSError(repr(error)))
    cause = raised(error.__cause__, depth - 1) if error.__cause__ is not None and depth else None
    context = cause if error.__context__ is error.__cause__ else None
    if error.__context__ is not None and depth and not context:
        context = raised(error.__context__, depth - 1)
    return _Raised(error, cause, context, error.__suppress_context__)


def observe(site: int, act: Callable[[], T], path: str | None = None) -> T:
    """What `act` returned or raised in an earlier attempt, or else what it does now."""
    request = Request(site, path, asks=True)
    return request.outcome() if request.is_logged else request.carry_out(act)  # type: ignore[no-any-return]


def save(path: str | None = None, *, is_done: bool = True, waits: bool = True, follows_up: bool = False) -> None:
    """For the sake of a change, which may be to just one `path`. An empty one stands for a memory map."""
    has_marker = prepare_save(path, is_done=is_done, waits=waits)
    # A replay's scratch is no new change. To turn to an output snapshot for it would leave it lying.
    follows_up = follows_up or bool(path and disks.is_remade(path))
    Recorder.save(waits=waits, has_marker=has_marker, follows_up=follows_up)


def prepare_save(path: str | None, *, is_done: bool, waits: bool) -> bool:
    """Returns whether the step has a marker."""
    global _saves
    _saves += 1
    if waits:
        _askers.clear()
    if path and not is_done:
        ProtectedMaps.note_change(path)
    Nondeterminism.look_at_threads()
    if is_in_unrecorded_task():
        if waits and _is_asked_by_user():  # A library's own files may have other names in each process.
            doubt_changes_ahead()
        Nondeterminism.save_ahead()
    has_marker = markers.note_change(path, is_done=is_done)
    if (logical_thread := here.logical_thread) and logical_thread.is_background:
        with logical_thread.turns.mutex:
            logical_thread.record_inputs()
    return has_marker


def send_background_inputs() -> None:
    """Ahead of a print or a send. The output gate finds those of steps by itself."""
    if (logical_thread := here.logical_thread) and logical_thread.is_background:
        with logical_thread.turns.mutex:
            if logical_thread.record_inputs():
                Recorder.send()


def _is_asked_by_user() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and sites.is_by(frame, Author.ENGINE, Author.STANDARD_LIBRARY):
        frame = frame.f_back
    return frame is not None and sites.is_by(frame, Author.USER)


def doubt_changes_ahead() -> bool:
    """Those that are logged may hold what a task has now read afresh. It goes on from any output snapshot in reserve.

    If there was none the first time, a later one is this very attempt's. Returns whether it has told the node."""
    global _doubted
    if is_in_unrecorded_task() and _doubted != recording.step_with_unrecorded and Recorder.has_changes_ahead():
        _doubted = recording.step_with_unrecorded
        TaskContext(attached().session).report_doubt()
        return True
    return False


def compare_written(site: int, checksum: int) -> None:
    """The same where it is known what was written."""
    is_other_draw = _has_drawn() and replayed(site_of("written", site), lambda: checksum) != checksum
    if open_transactions.by_connection:
        open_transactions.compare_written(site, checksum)
    if has_raced():
        recall = Recorder.recall_or_record_for_append if process.actor else Recorder.recall_or_record_aside
        is_other_race = recall(site_of("written", site), entry := pickle.dumps(checksum)) not in (None, entry)
    else:
        is_other_race = native_races.has_other_bytes(site, checksum)
    if is_other_draw or is_other_race:
        _refuse_difference("it came to write other bytes to a file than it had written there")


def _refuse_other_draws_change(path: str) -> None:
    """The log has another change in its place. A library's name for its scratch may just have another PID."""
    is_by_pid = pids.is_shown_in(os.fsencode(os.path.basename(path)))
    if Nondeterminism.has_drawn() and not (is_by_pid or children.is_child or Recorder.sees_marker()):
        _refuse_difference(f"it came to a change to {path} in place of those that it had made")


def _refuse_difference(reason: str) -> None:
    """The last bits of a GPU's arithmetic are expected to differ."""
    if not (process.actor and process.actor.uses_gpu):
        notices.refuse("written", reason)


def may_write_otherwise() -> bool:
    """Ahead of each write: whether a replay may come to it with other bytes."""
    has_race = has_raced() or (not children.is_child and native_races.note_write())
    return has_race or bool(open_transactions.by_connection) or _has_drawn()


def takes_writes_as_they_are() -> bool:
    """Whether there is no such cause just now. Whoever brings one must revoke the permits of runs of appends."""
    may_race = Races.has_any() or races.has_suspects()
    return not (native_races.may_compare() or open_transactions.by_connection or _has_drawn() or may_race)


def has_raced() -> bool:
    """Whether the work item's changes may rest on an order that no log has."""
    if children.is_child or not process.is_worker or not Recorder.is_recording():
        return False
    races.note_change()
    if not Races.has_any() and not process.actor:
        Nondeterminism.look_at_threads()
    return Races.has_any()


def _has_drawn() -> bool:
    return is_in_unrecorded_task() or (Nondeterminism.has_drawn() and not children.is_child)


def is_in_unrecorded_task() -> bool:
    step = None if process.actor else recording.step_with_unrecorded
    return bool(step and (input_stream := Recorder.input_stream()) and input_stream.step == step)


def may_have_frozen(since: float) -> bool:
    """If so, only another save can show that this attempt is still the step's."""
    return time.monotonic() - since > _MAX_GAP_S


def count_saves() -> int:
    return _saves


def save_news(path: str | None = None, *, only_reads: bool = False) -> None:
    """Ahead of a change that may as well be made twice, provided that it is the same change."""
    markers.note_change(path, is_done=False)
    if path and not only_reads:
        ProtectedMaps.note_change(path)
    if (
        (here.logical_thread and here.logical_thread.is_background)
        or Recorder.has_unsaved_inputs()
        or len(_askers) > 1
        or CoveredChanges.has_unlogged_reads()
        or (Nondeterminism.has_new_draw() and not only_reads)
    ):
        save(path, is_done=False, follows_up=only_reads)


def asker(depth: int = 1, *, even_unlogged: bool = False) -> tuple[FrameType, Author] | None:
    """For a shim: the frame that called it, and whose code that is working for. None if nothing is to be logged."""
    if not Recorder.is_recording() and not even_unlogged:
        return None
    frame = caller = sys._getframe(depth).f_back
    while frame and (sites.is_by(frame, Author.STANDARD_LIBRARY) or frame.f_code.co_name in _WRAPPERS):
        if frame.f_code.co_filename.endswith(_SOURCE_READERS):
            return None
        frame = frame.f_back
    if caller is None or sites.is_importing(caller):
        return None
    if frame is None or not sites.is_by(frame, Author.ENGINE):
        return caller, Author.PACKAGE if frame and sites.is_by(frame, Author.PACKAGE) else Author.USER
    return (caller, Author.USER) if any(part in frame.f_code.co_filename for part in _RUNNERS) else None


def is_stray() -> bool:
    """Whether this is a library's thread in an actor, which has outlived its step and so has no input log."""
    if not process.actor or threading.get_ident() == threading.main_thread().ident:
        return False
    is_paused = Recorder.set_paused(False)
    Recorder.set_paused(is_paused)
    return not is_paused and not Recorder.is_recording() and not sites.is_importing(sys._getframe())


def note_stray_change() -> None:
    """For a shim. A replay of a plain actor's calls would have such a thread make its changes again, so the next
    reply is given a checkpoint. So it is if the thread still has an input log, since it may go on from there without
    one."""
    actor = process.actor
    is_covered = CoveredChanges.was_covered() and not is_output_snapshot_in_reserve
    if actor and not actor.overlap and ((is_stray() and not is_covered) or _is_librarys_input_stream()):
        Nondeterminism.note()


def _is_librarys_input_stream() -> bool:
    current = threading.current_thread()
    return "upwell_step" in vars(current) and here.logical_thread is None and Recorder.is_recording() and current.daemon


def path_of(argument: Any) -> str | None:
    """The absolute path, if the argument is a path."""
    if not isinstance(argument, str | bytes | os.PathLike):
        return None
    path = os.fsdecode(argument)
    try:
        return path if os.path.isabs(path) else os.path.join(os.getcwd(), path)
    except OSError:  # The working directory has been removed.
        return path


def describe(argument: Any) -> object:
    """What stands for an argument in a request's site. It is the same in every process."""
    if isinstance(argument, list | tuple):
        return tuple(map(describe, argument))
    if isinstance(argument, os.PathLike):
        return type(argument).__name__, os.fspath(argument)
    return argument if isinstance(argument, str | bytes | int | float | None) else type(argument).__name__


def touch(read_bytes: int = 0, *, is_for_append: bool = False, only_reads: bool = False) -> None:
    """`read_bytes` are those that the kernel has counted, and that a replay will be given. One that `only_reads` has
    all that it needs in the log."""
    global _bytes_read
    _bytes_read += read_bytes
    if not only_reads and Recorder.is_recording():  # A replay may find the outside changed.
        escapes.note("it uses files, commands or the network")
    if process.actor and process.actor.background and len(_askers) < 2:
        _askers.add(input_stream.step if (input_stream := Recorder.input_stream()) else None)
    Recorder.confirm_past(is_for_append=is_for_append)
    Recorder.decide(TOUCHED, True)  # So that the call's end is looked at.


def touch_unrecorded() -> None:
    global _is_unrecorded
    _is_unrecorded = True
    Recorder.note_unrecorded()
    touch()


def take_reads() -> tuple[int, bool]:
    """Since last time: how much was read and recorded, and whether anything was seen to go unrecorded."""
    global _bytes_read, _is_unrecorded
    reads, _bytes_read, _is_unrecorded = (_bytes_read, _is_unrecorded), 0, False
    return reads


def report_change(what: str) -> None:
    if process.is_worker:
        TaskContext(attached().session).report_divergence(f"{what} is not what it was when it was first read")


def report_changed_file(path: str) -> None:
    """A task whose calls all come out the same might as well have read the later file, so it fails only if one differs.
    Changes are not compared, so it fails at once if any lie ahead."""
    if process.is_worker:
        if not (has_changes_ahead := Recorder.has_changes_ahead()):
            report_change(f"the file {path}")
        TaskContext(attached().session).report_read_afresh()
        if has_changes_ahead:
            report_change(f"the file {path}")


upcalls.keep_file, upcalls.fetch_file = functools.partial(keep, is_file=True), fetch
