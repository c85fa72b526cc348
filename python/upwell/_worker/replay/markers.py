"""A *marker* is a file that a step has looked at and then changed, once, with no other change in between or since.
So is a folder that it has listed and then changed once, and a file to which it has added a line and then looked.

Code often leaves one to tell its next attempt that it has crashed. So a step that keeps ending its own process is shown
its marker as that is now, before it is made to forget anything else: the times in its calls, or the rows that it wrote.

A task may go on to write other files or run commands. Its marker is then *followed*, and all from there on is done
again. But it raises ahead of a *lasting* change, which would show twice: an append, a commit, a request or a command.
"""

from __future__ import annotations

import contextlib
import os
import stat
from collections.abc import Iterator
from os import stat as status_of
from typing import Any

from upwell._core.process import process, thread
from upwell._core.recording import exempted, recall, record, site_of
from upwell._native import AppendRun, InputStream, Recorder
from upwell._worker.replay import children, notices

_MARKER, _LASTING = site_of("marker"), site_of("a lasting change after a marker")
_MAX_PATHS = 100_000
_MAX_COMPARED_PATHS = 256
_CHANGES_OF_A_COMMAND = 2
"""It is begun, and done. Any more may be another thread's."""


class _Step:
    def __init__(self, input_stream: InputStream) -> None:
        self._input_stream = input_stream.sibling(_MARKER)
        """All of its threads have one marker."""
        self.marker: str | None = None
        self._latest_marker: str | None = None
        """It has none while a command runs."""
        self.is_followed = False
        self.does_all_again = False
        """A call has followed its marker too, and may hold the time. So it keeps its clocks and its entropy."""
        self.changes = 0
        self.outputs = 0
        """At its latest change."""
        self.ahead: str | None = None
        """An earlier attempt's marker, until this one comes to it."""
        self.shown: str | None = None
        self.asked: set[str] = set()
        """Since the last change to anything else."""
        self.restores_at_look: dict[str, int] = {}
        """How often the process had gone on from an output snapshot when it last looked at each of those."""
        self.changed: set[str] = set()
        self.spent: set[str] = set()
        """Each can be no marker, since other changes may rest on what was found there."""
        self.relied_on: set[str] = set()
        """What it has looked at, or changed other than by appending, and the folders of all that it has touched."""
        self.since_marker: set[str] = set()
        """The same, if it has a marker."""
        self.tally: str | None = None
        """The file to which its latest change has added one line."""
        self.are_changes_known = not Recorder.is_replaying()
        """All that it has changed is in `changed`."""
        self.lasting: set[tuple[str, int]] = set()
        """Each marker that a lasting change has followed, in any attempt, with that change's site."""
        self.forgotten: set[int] = set()
        """Those that followed the one which it has been shown."""
        self.is_changing = False
        """A lasting change is under way."""
        self.has_lasting = False
        self.first_looks: set[str] = set()
        """What it had looked at before its first lasting change, and has not appended to."""

    def catch_up(self) -> None:
        while past := self._on_input_log(recall):
            self.marker, self.is_followed = past[0]
            self.ahead = self.marker

    def note_lasting(self, site: int, *, is_logged: bool) -> None:
        if is_logged:  # Until these have been read, the log does not count as replayed.
            self.read_lasting()
        elif self._latest_marker and (self._latest_marker, site) not in self.lasting:
            self.lasting.add(self._on_input_log(record, (self._latest_marker, site), site=_LASTING))

    def read_lasting(self) -> None:
        while past := self._on_input_log(recall, site=_LASTING):
            self.lasting.add(past[0])

    def set_marker(self, path: str | None, *, is_followed: bool = False) -> None:
        self._latest_marker = path or self._latest_marker or self.marker
        if path != self.marker:
            self.relied_on |= self.since_marker
            self.since_marker = set()
        if (path, is_followed) != (self.marker, self.is_followed):
            self.marker, self.is_followed = self._on_input_log(record, (path, is_followed))

    def may_follow_marker_by(self, path: str | None) -> bool:
        """What came before the marker will not be done again, so this change must not undo any of it.

        To be shown it costs a retry, and is in vain if the fatal input came before, so there must be one to spare.
        """
        return bool(path and self.may_follow_marker() and not self.relied_on & {path, _listing_with(path)})

    def may_follow_marker(self) -> bool:
        run = thread.run
        return bool(self.marker and run and not process.actor and run.max_retries != 1)

    def _on_input_log(self, use: Any, *entry: Any, site: int = _MARKER) -> Any:
        outer = Recorder.enter(self._input_stream)
        try:
            return use(site, *entry)
        finally:
            Recorder.enter(outer)


_steps: dict[bytes, _Step] = {}


def _step() -> _Step | None:
    if not (input_stream := Recorder.input_stream()):
        return None
    if not (step := _steps.get(input_stream.step)):
        if not (process.actor and process.actor.overlap):
            _steps.clear()
        step = _steps[input_stream.step] = _Step(input_stream)
        for path in AppendRun.take_files(input_stream):  # It has appended to these already.
            step.has_lasting = True
            note_request(path, 0, is_logged=False, asks=False, changes=True, appends=True)
            note_change(path, is_done=True)
    step.catch_up()
    return step


def end_call(step: bytes) -> None:
    """For calls that overlap."""
    _steps.pop(step, None)


def is_shown(path: str | None) -> bool:
    """Whether to do without what the log says of a request, which may be about just this path."""
    if not Recorder.sees_marker() or not (step := _step()):
        return False
    if step.does_all_again or not path:
        return step.does_all_again
    if step.ahead == (path := _name_of(path)):
        if step.is_followed:
            step.read_lasting()
            step.forgotten = {site for marker, site in step.lasting if marker == path}
            notices.warn("marker", f"keeps ending its own process, so it repeats what followed its look at {path}.")
        if step.is_followed and Recorder.is_replaying():
            step.does_all_again = True
        elif step.is_followed:
            Recorder.discard_past()
        step.shown, step.ahead = path, None
        step.set_marker(None)
        if process.actor and process.actor.background:
            process.actor.background.turns.go_another_way()
    return step.shown in (path, _listing_with(path))


def note_lasting(site: int, *, is_logged: bool) -> None:
    """Ahead of the save for a lasting change, or as a replay passes over one."""
    children.has_lasting = children.is_child
    Recorder.note_lasting_change(is_logged)
    if (input_stream := Recorder.input_stream()) and (step := _steps.get(input_stream.step) or _step()):
        step.is_changing, step.has_lasting = not is_logged, True
        step.note_lasting(site, is_logged=is_logged)


def note_replacement(path: str) -> None:
    """A step that changes this after a lasting change, and had looked at it before any, keeps its progress there."""
    step = _step()
    has_lasting = step and (step.has_lasting or Recorder.has_native_appends())
    if step and has_lasting and step.first_looks & {os.path.normpath(path), _listing_with(path)}:
        Recorder.note_resumable()


def refuse_if_forgotten(site: int) -> None:
    """For a request that is not in the log."""
    if Recorder.sees_marker() and (step := _step()) and site in step.forgotten:
        step.forgotten.clear()
        notices.refuse("marker", f"it would repeat a change that had followed its look at {step.shown}")


def _name_of(path: str) -> str:
    """That of a folder's listing ends with a slash."""
    return os.path.normpath(path) + os.sep * path.endswith(os.sep)


def _listing_with(path: str) -> str:
    return os.path.dirname(os.path.normpath(path)) + os.sep


def note_request(path: str, restores: int, *, is_logged: bool, asks: bool, changes: bool, appends: bool) -> bool:
    """Returns whether this look has made a marker of it."""
    if not (step := _step()):
        return False
    if len(step.asked) + len(step.changed) + len(step.spent) >= _MAX_PATHS:
        step.asked, step.restores_at_look = set(), {}
        step.are_changes_known = False
        return False
    step.are_changes_known &= not is_logged
    path = os.path.normpath(path) if changes else _name_of(path)
    if appends:
        step.first_looks.discard(os.path.normpath(path))
    elif changes and step.first_looks:
        note_replacement(path)
    elif asks and not (step.has_lasting or Recorder.has_native_appends()):
        step.first_looks.add(path)
        with contextlib.suppress(UnicodeEncodeError):  # No file has such a name.
            Recorder.note_first_look(path)
    if changes and not appends and path in step.changed:
        step.relied_on.add(path)
    for name in {path} | (step.asked & {_listing_with(path)} if changes else set()):
        if is_logged or (changes and name in step.changed):
            step.spent.add(name)
        if changes:
            step.changed.add(name)
            step.ahead = None if name == step.ahead else step.ahead
    if asks:
        step.asked.add(path)
        if not changes:
            step.restores_at_look[path] = restores
    relied_on = step.since_marker if step.marker and not step.ahead else step.relied_on
    name = os.path.dirname(path) if appends else path
    while name not in relied_on:
        relied_on.add(name)
        name = os.path.dirname(name)
    return asks and not changes and path == step.tally and path not in step.spent and path != step.marker


def is_look_stale(path: str, restores: int) -> bool:
    """Whether the step knows this path only from a look that came before its process was restored."""
    looks = step.restores_at_look if (step := _step()) else {}
    names = os.path.normpath(path), _listing_with(path)
    return max((looks[it] for it in names if it in looks), default=restores) != restores


@contextlib.contextmanager
def around_command() -> Iterator[None]:
    """A command may undo anything, so it ends a marker. That is taken up again if all that came before is as it was."""
    step = _step()
    paths = step.changed | step.relied_on if step and step.may_follow_marker() and step.are_changes_known else set()
    if not step or not 0 < len(paths) <= _MAX_COMPARED_PATHS or step.ahead or step.outputs != Recorder.count_outputs():
        yield
        return
    marker, changes, before = step.marker, step.changes, {path: _state_of(path) for path in paths}
    try:
        yield
    finally:
        is_alone = step.changes - changes <= _CHANGES_OF_A_COMMAND and step.outputs == Recorder.count_outputs()
        if is_alone and all(_state_of(path) == state for path, state in before.items()):
            step.are_changes_known = True
            step.set_marker(marker, is_followed=True)
            Recorder.save(has_marker=True)


@exempted
def _state_of(path: str) -> object:
    """A folder may gain other files, unless it was listed."""
    with contextlib.suppress(OSError, ValueError):
        status = status_of(path)
        is_holder = stat.S_ISDIR(status.st_mode) and (path == os.sep or not path.endswith(os.sep))
        return status.st_ino if is_holder else (status.st_ino, status.st_size, status.st_ctime_ns)
    return None


def note_line(path: str) -> None:
    """It has just been appended."""
    if step := _step():
        step.tally = os.path.normpath(path)


def note_change(path: str | None, *, is_done: bool) -> bool:
    """Of the outside world. Returns whether the step has a marker now."""
    if not (step := _step()):
        return False
    path = path and os.path.normpath(path)
    step.are_changes_known &= bool(path)
    step.changes += 1
    if step.is_changing and is_done:
        step.is_changing = False
        Recorder.note_lasting_change(False)
    own = (step.asked & {path} or step.asked & {_listing_with(path)}) if path else set()
    step.spent |= step.asked - own
    step.asked, step.tally = own, step.tally if step.tally == path else None
    step.restores_at_look = {it: step.restores_at_look[it] for it in own & step.restores_at_look.keys()}
    if is_done or not step.ahead:  # Otherwise it is only writing again what it had before its marker.
        has_called, step.outputs = step.outputs != Recorder.count_outputs(), Recorder.count_outputs()
        if not own - step.spent and not step.ahead and not has_called and step.may_follow_marker_by(path):
            step.set_marker(step.marker, is_followed=True)
        else:
            step.set_marker(next(iter(own - step.spent), None) if is_done else None)
        step.ahead = None
    return step.marker is not None
