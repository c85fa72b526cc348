"""For a job that pauses at errors: holds a step that has raised, and gives this process the edits that have been sent.

How many of the job's answers a step has heeded is an input, as it begins and after each `get`. So a replay takes each
edit where the first run did.
"""

from __future__ import annotations

import gc
import os
import sys
import threading
import time
import traceback
import zlib
from functools import partial
from types import FrameType, FunctionType
from typing import TYPE_CHECKING, Any, TypeVar

from upwell._core import errors, pauses
from upwell._core.pauses import Answer, Edit, Notes, Place, Plan
from upwell._core.process import Attachment, process, thread
from upwell._core.recording import exempted, recall, record, replayed, site_of, unrecorded
from upwell._core.sources import importer, ownership
from upwell._native import Recorder, TaskContext
from upwell._worker.replay.spawning import pinned
from upwell._worker.steps.edited_file import EditedFile
from upwell.exceptions import GetTimeoutError, RayTaskError

if TYPE_CHECKING:
    from collections.abc import Callable

    from upwell._native import Run

    _Assign = Callable[[str, Any], None]

T = TypeVar("T")

_FRESH_FOR_S = 2.0
"""A process asks for news no more often than this. So a step that is resumed with edits waits as long for the rest."""
_POLL_S = 0.5
_MAX_WHY_CHARS = 300
_ENGINE = os.path.dirname(os.path.dirname(pauses.__file__)) + os.sep
_RUNNING = "<module>", "_upwell_rest", "_upwell_cells"
"""Python makes a function of a script in order to run it, and `_commands/reentry` makes these of a running function."""
_HEEDED, _AFTER_WAIT, _ANSWERED = site_of("answers heeded"), site_of("answers since"), site_of("answered")
_PAUSED_AT, _WAS_PAUSED = site_of("paused at"), site_of("was paused")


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
        self._sources: dict[str, bytes] = {}
        """Of the edited files, by each path that they have here."""
        self._waiters: set[tuple[str, str]] = set()
        self._unmended: list[Any] = []
        """Functions and classes that have come by value since this process last took an edit."""

    def note_definitions(self, definitions: list[Any]) -> None:
        if self.heeded:
            self._unmended += definitions

    def begin(self, run: Run) -> None:
        if run.deterministic and run.kind != "task":
            if not run.finished and self._latest():
                self._warn("An actor that is declared deterministic takes no edits, since it records nothing.")
            return
        if run.is_rerun:  # Only a result of the first code is left to lineage.
            count = 0
        elif past := recall(_HEEDED) if Recorder.is_recording() else None:
            count = past[0]
        elif run.finished or (Recorder.is_recording() and Recorder.is_replaying()):
            count = 0
        elif (count := self._latest()) and Recorder.is_recording():
            record(_HEEDED, count)
        if run.kind == "task" and count < self.heeded:
            self._give_up_worker()
        definitions, self._unmended = self._unmended, []
        for answer in self._answers[: self.heeded] if definitions else ():
            self._apply(answer.edits, definitions, is_loaded=False)
        self._heed(count)

    def holds(self, run: Run, label: str, error: BaseException, began_with: int) -> bool:
        """Waits for an answer, if this error is one to pause at. Returns whether the step is to be tried again."""
        if run.is_rerun or (run.deterministic and run.kind != "task") or not isinstance(error, Exception):
            return False
        # Another step's has had its own pause.
        if isinstance(error, RayTaskError) or not any(_is_users(frame) for frame in _frames_of(error)):
            return False
        return not self._is_handled(label, error) and self._pause(errors.full_name(label), error, began_with)

    def hold_script(self, error: Exception, place: Place | None = None, assign: _Assign | None = None) -> bool:
        """Returns whether it is to go on from that `place`. With none, its variables can still be reached."""
        self._note_waiters()  # Its callers may never have waited, and can take no edit either.
        return error is not self._let_through and self._pause(pauses.SCRIPT, error, self.heeded, place, assign)

    def edited_source(self, file: str) -> bytes | None:
        return self._sources.get(file)

    def _pause(
        self, who: str, error: Exception, began_with: int, place: Place | None = None, assign: _Assign | None = None
    ) -> bool:
        if thread.run and thread.run.deterministic:
            TaskContext(self._session).report_unrepeatable()
        count = replayed(_PAUSED_AT, self._count_answers)  # So a replay takes an answer that has come meanwhile.
        if (latest := self._last_with_edits(count)) > began_with and who != pauses.SCRIPT:
            self._heed(latest)
            return True
        while count := replayed(_ANSWERED, partial(self._await_answer, count, who, error, place)):
            self._heed(self._last_with_edits(count))
            verb, _, code = self._answers[count - 1]
            if code:
                _run_beside(error, *code, assign)
            elif verb == "raise" or who != pauses.SCRIPT or place:
                self._let_through = error if verb == "raise" and place else None
                return verb == "retry"
        return False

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
        lines = [(frame.f_code.co_name, line) for frame, line in traceback.walk_tb(error.__traceback__)]
        key = f"paused:{count}:{site_of(who, type(error).__name__, lines)}"
        return self._sleep(count, why, key, text.encode(errors="replace").decode(), place)

    @exempted
    def _sleep(self, count: int, why: str, key: str, text: str, place: Place | None) -> int:
        with unrecorded():
            if self._notes.has_ended():
                return 0
            if place:
                self._notes.place(count, place)
            self._session.warn_once(self._driver, key, text)
            self._notes.pause(count, why)
            while not self._hear(count + 1):
                if self._notes.has_ended():
                    return 0
                time.sleep(_POLL_S)
            if self._answers[count].edits:
                time.sleep(_FRESH_FOR_S)
        return count + 1

    def wait(self, get: Callable[[], T], timeout: float | None = None) -> T:
        """Stands around each `get` and `wait`."""
        thread.is_in_mender, run = True, thread.run
        try:
            if process.is_script:
                self._note_waiters()
            result = self._outlast_pauses(get) if timeout and run and not run.deterministic else get()
            if run and not run.deterministic:
                self._heed(replayed(_AFTER_WAIT, self._latest))
            return result
        finally:
            thread.is_in_mender = False

    def _outlast_pauses(self, get: Callable[[], T]) -> T:
        """A timeout during which the job has been paused begins again."""
        while True:
            answers = len(self._answers)
            try:
                return get()
            except GetTimeoutError as error:
                if isinstance(error, RayTaskError) or not replayed(_WAS_PAUSED, partial(self._was_paused, answers)):
                    raise

    @exempted
    def _was_paused(self, answers: int) -> bool:
        with unrecorded():
            is_paused = bool(self._notes.pauses(answers)) and not self._notes.has_ended()
        self._latest(is_forced=is_paused)
        return is_paused

    def has_waited_in(self, frame: FrameType) -> bool:
        return _function_of(frame) in self._waiters and _is_users(frame)

    def names_of_waiters(self) -> set[str]:
        return {name.rpartition(".")[2] for file, name in self._waiters if not file.startswith(_ENGINE)}

    def _note_waiters(self) -> None:
        """The script's running functions can take no edit."""
        frame: FrameType | None = sys._getframe()
        while frame := frame and frame.f_back:
            if (place := _function_of(frame)) not in self._waiters:
                self._waiters.add(place)
                if _is_users(frame):
                    exempted(unrecorded()(self._notes.note_waiter))(*place)

    @exempted
    def _latest(self, *, is_forced: bool = False) -> int:
        with unrecorded():
            if is_forced or abs(time.monotonic() - self._asked_at_s) >= _FRESH_FOR_S:
                asked_at_s = time.monotonic()
                while self._hear(len(self._answers) + 1):
                    pass
                self._asked_at_s = asked_at_s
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
                    gc.unfreeze()
                    definitions = [it for it in gc.get_objects() if issubclass(type(it), FunctionType | type)]
                    self._apply(answer.edits, definitions, is_loaded=True)
            finally:
                self.heeded, self._heeder = max(count, self.heeded), None

    def _apply(self, edits: dict[str, Edit], definitions: list[Any], *, is_loaded: bool) -> None:
        by_file: dict[str, list[FunctionType]] = {}
        for function in (it for it in definitions if type(it) is FunctionType and it.__name__ not in _RUNNING):
            by_file.setdefault(function.__code__.co_filename, []).append(function)
        copies = {ownership.unpacked_folder(it) for it in (*by_file, *(f"{it}/" for it in sys.path))} - {None}
        here = {path: edit for file, edit in edits.items() for path in self._paths_of(file, copies)}
        if is_loaded:
            self._keep_for_imports({path: edit.source for path, edit in here.items()})
        classes = [it for it in definitions if issubclass(type(it), type)]
        for path, (before, source) in sorted(here.items()):
            if before and (is_loaded or path in by_file):
                edited = EditedFile(path, before, source, on_omission=self._warn if is_loaded else lambda _: None)
                edited.apply(by_file.get(path, []), classes, is_loaded=is_loaded)

    def _paths_of(self, file: str, copies: set[Any]) -> set[str]:
        """A copy does not say which folder it was made of, but a name is hardly in two."""
        insides = [os.path.relpath(file, it) for it in self._the_plan().folders if file.startswith(f"{it}/")]
        return {file, *(os.path.join(copy, inside) for copy in copies for inside in insides)}

    def _keep_for_imports(self, sources: dict[str, bytes]) -> None:
        if not self._sources:
            earlier = importer.choose
            importer.choose = lambda name, file, how: self._sources.get(file, earlier and earlier(name, file, how))
        self._sources |= sources
        packed = {path: zlib.compress(source, 1) for path, source in sources.items()}
        importer.add(importer.Layer(packed, {}, set(), {}))
        importer.kept.files.update(packed)
        importer.loaded.update({path: source for path, source in sources.items() if path in importer.loaded})

    def _warn(self, text: str) -> None:
        self._session.warn_once(self._driver, f"omitted:{self.heeded}:{site_of(text)}", text)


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
