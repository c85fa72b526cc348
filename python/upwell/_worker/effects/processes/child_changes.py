"""What a work item's descendants do to files. Each change waits for an output snapshot: see
`crates/recorder/src/files/children`."""

from __future__ import annotations

import _thread
import contextlib
import itertools
import os
import shutil
import stat
import sys
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from upwell import _native
from upwell._core.process import thread
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import ChildChanges, OwnFiles, Recorder
from upwell._worker.replay import children, disks, input_streams, made, notices, owned

_SUPERVISOR = """import _imp, sys, _frozen_importlib as it
spec = it.ModuleSpec("_native", None, origin=sys.argv[1])
_imp.exec_dynamic(module := _imp.create_dynamic(spec))
module.ChildChanges.supervise()
sys.modules["posix"]._exit(0)"""
_CHANGED = site_of("a child has changed a file")

_scratch_lock = _thread.allocate_lock()
_numbers = itertools.count(1)
_starter: tuple[Any, bool] | None = None
"""An input stream of the last step to start such a child, and whether that step had been answered before."""
_unlogged: Any = None
"""That input stream, from when its child asks to make a change until that is logged."""


class Touch(NamedTuple):
    is_made: bool
    appended_bytes: int | None
    """None if anything else was done to what is in the file."""


def install() -> None:
    ChildChanges.install([sys.executable, "-ISc", _SUPERVISOR, _native.__file__], _check_change, _log_change)
    os.register_at_fork(before=note_start)
    os.register_at_fork(before=lambda: _name_fork(next(_numbers)), after_in_parent=lambda: _name_fork(None))


def _may_be_killed_by_child() -> bool:
    """With no cluster only a retry's children are followed, and only to learn that."""
    return not Recorder.is_durable() and bool(thread.run and thread.run.replaying) and not disks.is_debugging()


def _name_fork(number: int | None) -> None:
    if _may_be_killed_by_child():
        ChildChanges.name_command(number)


def note_start() -> None:
    """Ahead of a child of whose repeats nothing else would warn."""
    global _starter
    if Recorder.is_recording() and (input_stream := Recorder.input_stream()):
        _starter = input_stream.sibling(_CHANGED), bool(thread.run and thread.run.finished)
        ChildChanges.listen_for_change()


def _check_change(may_be_repeat: bool) -> None:
    """Ahead of its output snapshot, which would replace any that is in reserve."""
    if _starter and ChildChanges.has_lasting():  # No replay would say so.
        input_streams.run_as(_starter[0], lambda: Recorder.note_lasting_change(True))
    if may_be_repeat or (_starter and (_starter[1] or input_streams.run_as(_starter[0], _was_logged))):
        reason = "no snapshot had its child processes, so they may change files twice"
        if ChildChanges.has_lasting():
            notices.refuse("children", reason, step=_starter[0].step if _starter else None)
        else:
            notices.warn(
                "rewrites",
                "was recovered with no output snapshot of its child processes, so they write their files again.",
            )


def _was_logged() -> bool:
    global _unlogged
    if not Recorder.is_recording() or recall(_CHANGED):
        return Recorder.is_recording()
    _unlogged = Recorder.input_stream()
    return False


def _log_change() -> None:
    """The first change is logged, and the first lasting one, so that an attempt which starts the child again knows."""
    global _unlogged
    input_stream, _unlogged = _unlogged, None
    if input_stream:
        input_streams.run_as(input_stream, record, _CHANGED, None)
        input_streams.run_as(input_stream, Recorder.save)


class Command:
    """Follows the processes of one."""

    def __init__(self) -> None:
        self._number: int | None = None

    @contextlib.contextmanager
    def starting(self) -> Iterator[None]:
        self._number = self._number or next(_numbers)
        if Recorder.is_durable() or _may_be_killed_by_child():
            ChildChanges.name_command(self._number)
        try:
            yield
        finally:
            ChildChanges.name_command(None)

    def end(self) -> dict[str, Touch]:
        number, self._number = self._number, None
        return {it[0]: Touch(*it[1:]) for it in ChildChanges.take_touched(number)} if number else {}

    __del__ = end


@contextlib.contextmanager
def with_scratch(token: int | None) -> Iterator[None]:
    """Around a command and the logging of its end. One that makes only scratch files then needs no output snapshot at
    all."""
    if is_alone := token is not None and not children.has_children() and _scratch_lock.acquire(blocking=False):
        ChildChanges.set_scratch_token(token)
    try:
        yield
    finally:
        if is_alone:
            ChildChanges.set_scratch_token(None)
            _scratch_lock.release()


def may_gain_rights(words: Iterable[str]) -> bool:
    """Whether any names a program such as `sudo`. One whose calls were caught would be denied them."""
    for program in filter(None, map(shutil.which, words)) if os.geteuid() else ():
        with contextlib.suppress(OSError):
            if os.stat(program).st_mode & (stat.S_ISUID | stat.S_ISGID) or program.startswith("/snap/"):
                return True
            if "security.capability" in os.listxattr(program):
                return True
    return False


def note_logs() -> None:
    """Ahead of a checkpoint, which must know the files that the work item has only appended to."""
    for path, is_made, appended_bytes in ChildChanges.take_touched(None):
        made.note_changes([path], are_trees=is_made)
        if appended_bytes is None:
            owned.note_handling(path)
        elif is_made or path in owned.appended:
            owned.appended[path] = (0 if is_made else owned.appended[path]) + appended_bytes
            owned.note_use()


def make_room(path: str, *, is_made: bool = False) -> None:
    """For a child that is run again, since what it did to this path has been lost with a disk."""
    with unrecorded():
        if not children.is_child and not disks.is_remade(path):  # That is scratch, which its step had removed.
            notices.warn("lost", "has lost files that its child processes made. They run again, and may make others.")
        if not disks.is_folder(path):
            owned.make_room(path, keeps_contents=not is_made)


@contextlib.contextmanager
def sparing_logs(logs: Iterable[str]) -> Iterator[None]:
    """For a command that is run again. What it had appended to these is not added to another's."""
    already = set(owned.displaced)
    try:
        yield
    finally:
        for place in {disks.place_of(path) for path in logs} & owned.displaced.keys() - already:
            owned.rebuilt.discard(hidden := owned.displaced.pop(place))
            with unrecorded(), contextlib.suppress(FileNotFoundError):
                os.remove(hidden)
        OwnFiles.set_displaced(owned.displaced)
