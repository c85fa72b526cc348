"""For a job that pauses at errors: holds a step that has raised, and gives this process the edits that have been sent.

How many of the job's answers a step has heeded is an input, as it begins and after each `get`. So a replay takes each
edit where the first run did.
"""

from __future__ import annotations

import os
import sys
import threading
import time
import traceback
from functools import partial
from types import CodeType, FrameType
from typing import TYPE_CHECKING, Any, TypeVar

from upwell._core import errors, pauses
from upwell._core.pauses import Answer, Notes, Place, Plan
from upwell._core.process import Attachment, process, thread
from upwell._core.recording import exempted, recall, record, replayed, replayed_aside, site_of, unrecorded
from upwell._core.sources import ownership
from upwell._native import ObjectRef, Recorder, Session, TaskContext
from upwell._worker.replay import contents
from upwell._worker.replay.spawning import pinned
from upwell._worker.steps.taken_edits import TakenEdits
from upwell.exceptions import GetTimeoutError, RaySystemError, RayTaskError

if TYPE_CHECKING:
    from collections.abc import Callable

    from upwell._native import Run

    _Assign = Callable[[str, Any], None]

T = TypeVar("T")

_FRESH_FOR_S = 2.0
"""A process asks for news no more often than this. So the first to hear of an edit waits as long for the rest."""
_POLL_S, _LOOK_S = 0.5, 0.1
_MAX_WHY_CHARS = 300
_ENGINE = os.path.dirname(os.path.dirname(pauses.__file__)) + os.sep
_HEEDED, _AFTER_WAIT, _ANSWERED = site_of("answers heeded"), site_of("answers since"), site_of("answered")
_PAUSED_AT, _WAS_PAUSED, _WAS_MENDED = site_of("paused at"), site_of("was paused"), site_of("was mended")
_BEGAN_WITH = site_of("answers at its beginning")
_RUNS_FILE, _AFTER_FAILURE = site_of("runs the file"), site_of("answers since a failure")


class Mender:
    def __init__(self, attachment: Attachment, give_up_worker: Callable[[], None]) -> None:
        self._session, program = attachment
        assert program.sources is not None
        self._driver, self._give_up_worker = program.sources.driver, give_up_worker
        self._notes = Notes(self._session, self._driver)
        self._answers: list[Answer] = []
        self._asked_at_s = -_FRESH_FOR_S
        self.heeded = 0
        """Up to the last answer with edits that this process has."""
        self._heeding = threading.Lock()
        self._heeder: int | None = None
        self._plan: Plan | None = None
        self._let_through: Exception | None = None
        self._edits = TakenEdits(self._the_plan, self._warn)
        self._waiters: set[tuple[str, str]] = set()
        self._holders: set[tuple[str, str]] = set()
        self._globals = 0
        """How many the script was last said to have."""
        self._begun: Run | None = None
        """It has taken its edits ahead of `begin`."""
        self._running_file = threading.Lock()
        self._files_run: set[int] = set()
        """By the numbers of their answers."""

    def mend_arrivals(self, definitions: list[Any]) -> None:
        """They have come by value, from a process that may have had fewer edits."""
        self._edits.mend(definitions)

    def note_holder(self, kind: str, name: str = "") -> None:
        if (kind, name) not in self._holders:
            self._holders.add((kind, name))
            exempted(unrecorded()(self._notes.note_holder))(kind, name)

    def begin_loading(self, heeded: int) -> None:
        """Code may name what an edit has added, and so may an actor's pickle, which had `heeded` so many answers."""
        if run := thread.run:
            self.begin(run)
            self._begun = run
        else:
            self._heed(heeded)

    def resuming(self, run: Run, rest: Callable[[], Any], find_method: Callable[[], Any]) -> Callable[[], Any]:
        """For a call that goes on from a savepoint in a pickle. After a pause it begins again, as any does."""
        self._begun, first = run, [lambda *_, **__: rest()]
        return lambda: first.pop() if first else find_method()

    def begin(self, run: Run) -> None:
        if self._begun is run:
            self._begun = None
            return
        if run.deterministic and run.kind != "task":
            if not run.finished and self._latest():
                self._warn("An actor that is declared deterministic takes no edits, since it records nothing.")
            return
        if run.is_rerun:  # Only a result of the first code is left to lineage.
            count = 0
        elif past := recall(_HEEDED) if Recorder.is_recording() else None:
            count = past[0]
        elif run.finished or (Recorder.is_recording() and Recorder.is_replaying()):
            count = 0  # Format 38 did not record that.
        elif not Recorder.is_recording():
            count = self._latest()
        elif count := replayed_aside(_BEGAN_WITH, self._latest()):  # So a result of the first code is left to lineage.
            record(_HEEDED, count)
        if run.kind == "task" and count < self.heeded:
            self._give_up_worker()
        self._heed(count)

    def holds(self, run: Run, label: str, error: BaseException, began_with: int) -> bool:
        """Waits for an answer, if this error is one to pause at. Returns whether the step is to be tried again."""
        if run.is_rerun or (run.deterministic and run.kind != "task") or not isinstance(error, Exception):
            return False
        # Another step's has had its own pause.
        frames = [it for it in _frames_of(error) if not it.f_code.co_filename.startswith(_ENGINE)]
        if isinstance(error, RayTaskError) or not any(map(_is_users, frames)):
            return False
        # Ray's libraries bring errors over from threads that have ended, and have their own answers to them.
        if frames[0].f_globals.get("__name__", "").startswith("ray."):
            return False
        return not self._is_handled(label, error) and self._pause(errors.full_name(label), error, began_with)

    def hold_script(self, error: Exception, place: Place | None = None, assign: _Assign | None = None) -> bool:
        """Returns whether it is to go on from that `place`. With none, its variables can still be reached."""
        self.note_waiters()  # Its callers may never have waited, and can take no edit either.
        return error is not self._let_through and self._pause(pauses.SCRIPT, error, self.heeded, place, assign)

    def edited_source(self, file: str) -> bytes | None:
        return self._edits.sources.get(file)

    def has_replaced(self, code: CodeType) -> bool:
        return self._edits.has_replaced(code)

    def _pause(
        self, who: str, error: Exception, began_with: int, place: Place | None = None, assign: _Assign | None = None
    ) -> bool:
        if thread.run and thread.run.deterministic:
            TaskContext(self._session).report_unrepeatable()
        count = replayed(_PAUSED_AT, self._count_answers)  # So a replay takes an answer that has come meanwhile.
        is_behind = (latest := self._last_with_edits(count)) > began_with and who != pauses.SCRIPT
        if is_behind and replayed(_WAS_MENDED, partial(self._was_mended, _kind_of(who, error), began_with, latest)):
            self._heed(latest)
            return True
        while count := replayed(_ANSWERED, partial(self._await_answer, count, who, error, place)):
            self._heed(self._last_with_edits(count))
            verb, _, code = self._answers[count - 1]
            if code:
                self._run_once(count, partial(_run_beside, error, *code, assign))
            elif verb == "raise" or who != pauses.SCRIPT or place:
                self._let_through = error if verb == "raise" and place else None
                return verb == "retry"
        return False

    @exempted
    def _was_mended(self, error: int, began_with: int, latest: int) -> bool:
        """Whether an edit that this step lacked was the answer to that very error."""
        with unrecorded():
            earlier = (it for it in range(began_with, latest) if self._answers[it].edits)
            return any(self._notes.has_paused_at(it, error) for it in earlier)

    def _run_once(self, number: int, run_file: Callable[[], None]) -> None:
        """For each actor, however many of its calls have paused. The others wait for it."""
        with self._running_file:
            if replayed(_RUNS_FILE, lambda: not (process.actor and number in self._files_run)):
                self._files_run.add(number)
                run_file()

    def _count_answers(self) -> int:
        self._latest(is_forced=True)
        return len(self._answers)

    def _await_answer(self, count: int, who: str, error: Exception, place: Place | None) -> int:
        """The one after so many. Returns its number, or 0 if the job has ended."""
        if Recorder.is_recording():
            Recorder.save()  # So that a replay comes here too.
        cause = traceback.format_exception_only(errors.root_cause(error))[-1].strip().partition("\n")[0]
        why = f"{who} raised {cause}"[:_MAX_WHY_CHARS]
        told, way = errors.user_traceback(error), "--reload` goes on with your edits"
        if who == pauses.SCRIPT and not place:  # It has printed its traceback.
            told, way = "", "--run FILE` runs a file with its variables"
        text = f"paused: {why}\n{told}Its actors are alive. `upwell resume {self._the_plan().job} {way}."
        step = thread.run.id.hex() if thread.run and who != pauses.SCRIPT else pauses.SCRIPT
        return self._sleep(count, why, step, _kind_of(who, error), text.encode(errors="replace").decode(), place)

    @exempted
    def _sleep(self, count: int, why: str, step: str, error: int, text: str, place: Place | None) -> int:
        with unrecorded():
            if self._notes.has_ended():
                return 0
            if place:
                self._notes.place(count, place)
            self._session.warn_once(self._driver, f"paused:{count}:{error}", text)
            self._notes.pause(count, why, step, error)
            try:
                while not self._hear(count + 1):
                    if self._notes.has_ended():
                        return 0
                    time.sleep(_POLL_S)
            except KeyboardInterrupt:
                if TaskContext(self._session).is_cancelled():
                    self._notes.leave(count, step)
                raise
        return count + 1

    def wait(self, get: Callable[[], T], timeout: float | None = None) -> T:
        """Stands around each `get` and `wait`."""
        thread.is_in_mender, run = True, thread.run
        try:
            if process.is_script:
                self.note_waiters()
            if not run or run.deterministic:
                return get()
            result = self._read(partial(self._outlast_pauses, get) if timeout else get)
            self._heed(replayed(_AFTER_WAIT, self._latest))
            return result
        finally:
            thread.is_in_mender = False

    def _read(self, get: Callable[[], T]) -> T:
        """A value may name a class or a module that an edit has added."""
        try:
            return get()
        except RaySystemError as error:
            if isinstance(error, RayTaskError) or (count := replayed(_AFTER_FAILURE, self._latest)) <= self.heeded:
                raise
        self._heed(count)
        return get()

    def _outlast_pauses(self, get: Callable[[], T]) -> T:
        """A timeout during which the job has been paused begins again."""
        while True:
            answers = len(self._answers)
            try:
                return get()
            except GetTimeoutError as error:
                if isinstance(error, RayTaskError) or not replayed(_WAS_PAUSED, partial(self._was_paused, answers)):
                    raise

    def watch_for_pause(self) -> Callable[[], bool]:
        """What tells whether the job is paused, or has been since this call."""
        return partial(self._was_paused, len(self._answers))

    @exempted
    def _was_paused(self, answers: int) -> bool:
        with unrecorded():
            is_paused = bool(waiting_steps(self._notes, self._session, answers)) and not self._notes.has_ended()
        self._latest(is_forced=True)
        return is_paused or len(self._answers) > answers  # The step that had paused may have ended since its answer.

    def has_waited_in(self, frame: FrameType) -> bool:
        return _function_of(frame) in self._waiters and _is_users(frame)

    def note_waiters(self) -> None:
        """The script's running functions can take no edit."""
        frame: FrameType | None = sys._getframe()
        while frame := frame and frame.f_back:
            if (place := _function_of(frame)) not in self._waiters:
                self._waiters.add(place)
                if _is_users(frame):
                    exempted(unrecorded()(self._notes.note_waiter))(*place)
        if len(names := vars(sys.modules["__main__"])) > self._globals:
            self._globals = len(names)
            exempted(unrecorded()(self._notes.note_bound))(list(map(str, names)))

    @exempted
    def _latest(self, *, is_forced: bool = False) -> int:
        with unrecorded():
            if is_forced or abs(time.monotonic() - self._asked_at_s) >= _FRESH_FOR_S:
                asked_at_s = time.monotonic()
                while self._hear(len(self._answers) + 1):
                    pass
                self._asked_at_s = asked_at_s
                if process.is_script:
                    waiting_steps(self._notes, self._session, len(self._answers))
        return self._last_with_edits(len(self._answers))

    def _last_with_edits(self, count: int) -> int:
        self._hear(count)
        return next((number for number in range(count, 0, -1) if self._answers[number - 1].edits), 0)

    @exempted
    def _hear(self, count: int) -> bool:
        """Returns whether there are so many answers."""
        while (known := len(self._answers)) < count:
            with unrecorded():
                if not (answer := self._notes.answer(known + 1)):
                    return False
                if answer.edits and not self._notes.is_settled(known + 1):
                    time.sleep(_FRESH_FOR_S)
                    self._notes.is_settled(known + 1, settles=True)
            self._answers[known : known + 1] = [answer]  # Another thread may have been quicker.
        return True

    @exempted
    def _the_plan(self) -> Plan:
        if self._plan is None:
            with unrecorded():
                self._plan = self._notes.plan()
        assert self._plan is not None
        return self._plan

    def _is_handled(self, label: str, error: Exception) -> bool:
        names = {kind.__name__ for kind in type(error).__mro__}
        return any(
            (classes is None or not classes.isdisjoint(names)) and (callees is None or label in callees)
            for classes, callees in self._the_plan().handlers
        )

    def _heed(self, count: int) -> None:
        if count and thread.run and thread.run.deterministic:
            TaskContext(self._session).report_unrepeatable()
        if count <= self.heeded or self._heeder == threading.get_ident():  # An edited statement may make a `get`.
            return
        with pinned(), self._heeding:  # Another thread's call must not begin with half of the edits.
            self._heeder = threading.get_ident()
            try:
                self._hear(count)
                for answer in (it for it in self._answers[self.heeded : count] if it.edits):
                    self._edits.take(answer.edits)
            finally:
                self.heeded, self._heeder = max(count, self.heeded), None

    def _warn(self, text: str) -> None:
        self._session.warn_once(self._driver, f"omitted:{self.heeded}:{site_of(text)}", text)


def waiting_steps(notes: Notes, session: Session, answers: int) -> dict[str, str]:
    """As `Notes.pauses`. One that was killed could not say that it has left, so this says so of each with a result."""

    def ended() -> list[str]:
        refs = {ObjectRef._from_any_hex(step): step for step in steps}
        return [refs[it] for it in session.wait(list(refs), len(refs), _LOOK_S)[0]]

    waiting = notes.pauses(answers)
    steps = [it for it in waiting if not it.startswith(pauses.SCRIPT)]
    for step in (contents.apart(ended) if process.is_worker else ended()) if steps else ():
        notes.leave(answers, step)
        del waiting[step]
    return waiting


def _kind_of(who: str, error: Exception) -> int:
    lines = [(frame.f_code.co_name, line) for frame, line in traceback.walk_tb(error.__traceback__)]
    return site_of(who, type(error).__name__, lines)


def _frames_of(error: BaseException) -> list[FrameType]:
    return [frame for frame, _ in traceback.walk_tb(error.__traceback__)]


def _function_of(frame: FrameType) -> tuple[str, str]:
    return frame.f_code.co_filename, getattr(frame.f_code, "co_qualname", frame.f_code.co_name)


def _is_users(frame: FrameType) -> bool:
    file = frame.f_code.co_filename
    return not file.startswith("<") and (ownership.is_unpacked(file) or ownership.is_own(file, None))


def _run_beside(error: Exception, name: str, source: bytes, assign: _Assign | None) -> None:
    """With the variables of the user's frames that the error has left, of which the inner ones go first."""
    frames = list(filter(_is_users, _frames_of(error)))
    variables = {name: value for it in frames for name, value in it.f_globals.items()}
    variables |= {name: value for it in frames for name, value in it.f_locals.items()}
    if process.actor and not process.is_script and "self" in frames[0].f_locals:
        variables["self"] = frames[0].f_locals["self"]
    before = variables.copy()
    try:
        exec(compile(source, name, "exec", dont_inherit=True), variables)
    except Exception as second:
        second.__context__ = None
        print(errors.user_traceback(second), end="", file=sys.stderr)
    for key, value in variables.items():
        if assign and before.get(key, before) is not value:
            assign(key, value)
