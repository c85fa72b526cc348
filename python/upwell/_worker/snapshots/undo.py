"""Undoes what an earlier attempt of a step wrote to files that its native code had locked, and that no image holds.

The step's inputs have what each write overwrote (`crates/python/src/claims/undo.rs`). Its files go back together or not
at all, since one may say how far another has got.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import io
import os
import shutil
import stat
import struct
import time
from typing import TYPE_CHECKING, NamedTuple

from upwell import _recording
from upwell._native import Recorder, UndoLog
from upwell._process import process
from upwell._recording import unrecorded
from upwell._worker.inputs import markers, native_reads
from upwell._worker.snapshots import locked_files
from upwell._worker.snapshots.locked_files import JOURNALS, Lock, LockedFiles

if TYPE_CHECKING:
    from upwell._native import Run

_HEADER = struct.Struct("<8q")
_PATIENCE_S = 60.0
"""The earlier attempt may have been cut off, and have yet to end."""
_LOCK_TICK_S = 0.02


class _Entry(NamedTuple):
    tenure: int
    first_tenure: int
    """It is the same in all that nothing has come between."""
    is_flock: int
    part: int
    size_bytes: int
    """Of that part. -1 if it was not there."""
    mode: int
    offset: int
    path: str
    contents: bytes

    @staticmethod
    def decode(entry: bytes) -> _Entry:
        *words, path_bytes = _HEADER.unpack_from(entry)
        rest = entry[_HEADER.size :]
        return _Entry._make([*words, os.fsdecode(rest[:path_bytes]), rest[path_bytes:]])

    @property
    def part_path(self) -> str:
        return self.path + ("", *JOURNALS)[self.part]

    def apply(self, locked: int) -> None:
        if self.size_bytes < 0:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self.part_path)
            return
        flags = os.O_WRONLY | os.O_CREAT
        descriptor = os.open(self.part_path, flags, stat.S_IMODE(self.mode)) if self.part else locked
        with io.BufferedWriter(io.FileIO(descriptor, "w", closefd=bool(self.part))) as file:
            file.seek(self.offset)
            file.write(self.contents)
            file.truncate(self.size_bytes)


class Undo:
    def __init__(self, locked: LockedFiles) -> None:
        self._locked = locked
        _recording.after_pause.append(_leave_out_task)

    def before_snapshot(self) -> list[int]:
        UndoLog.suspend()
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        UndoLog.resume(is_restored)

    def begin_step(self, run: Run) -> None:
        """It is needed only in a replay, or in an actor with locked files."""
        self.go_on(run)
        while self._locked.outrun and not run.finished:
            news = "is too large to be put back, so it may have part of an unanswered call in it"
            locked_files.warn(self._locked.outrun.pop(), news)
        for file in self._locked.large:
            with unrecorded(), native_reads.unseen():
                is_locked = file.is_still_locked()
            if is_locked:
                UndoLog.begin(file.descriptor, file.locks[0].kind == b"FLOCK")

    def go_on(self, run: Run) -> None:
        """From its beginning, or from a savepoint."""
        was_paused = Recorder.set_paused(False)
        try:
            if run.finished:  # Others may rely on what it wrote.
                UndoLog.leave_out_step()
            if run.replaying and (entries := UndoLog.take_past()):
                if not (run.finished or Recorder.sees_marker() or locked_files.is_debugging()):
                    with unrecorded(), native_reads.unseen(), contextlib.suppress(OSError):
                        self._undo(list(map(_Entry.decode, entries)))
                UndoLog.end_past()
                UndoLog.note_marker(bool((step := markers._step()) and step.marker))
        finally:
            Recorder.set_paused(was_paused)

    def _undo(self, entries: list[_Entry]) -> None:
        logs: dict[str, list[_Entry]] = {}
        held = {it.path: it for it in self._locked.files if it.is_owned and it.locks and it.is_still_locked()}
        for entry in entries:
            # The image has put back its small files, and the journals of its large ones.
            if os.path.exists(entry.path) and not (entry.path in held and held[entry.path].is_carried):
                logs.setdefault(entry.path, []).append(entry)
        if not all(map(_is_in_tenure, logs.values())):  # To lock it would only be in the way of whoever has it now.
            return
        with contextlib.ExitStack() as stack:
            opened = {it: stack.enter_context(io.FileIO(it, "r+")).fileno() for it in logs if it not in held}
            if not _lock({descriptor: logs[path] for path, descriptor in opened.items()}):
                return
            if not all(_is_whole(log, has_journals=path not in held) for path, log in logs.items()):
                return
            for path, descriptor in opened.items():
                _keep_copy(path, descriptor)
            for path in logs.keys() & held.keys():
                flags = fcntl.fcntl(descriptor := held[path].descriptor, fcntl.F_GETFL)
                stack.callback(os.lseek, descriptor, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
                stack.callback(fcntl.fcntl, descriptor, fcntl.F_SETFL, flags)
                fcntl.fcntl(descriptor, fcntl.F_SETFL, flags & ~(os.O_APPEND | os.O_DIRECT))
                opened[path] = descriptor
            for path, log in logs.items():
                _put_back([it for it in log if not (it.part and path in held)], opened[path], log[-1].tenure)
                self._locked.outrun.discard(path)


def _leave_out_task() -> None:
    """What it has read unrecorded may tell its next attempt to leave out what this one has written."""
    if process.actor is None or process.is_script:
        UndoLog.leave_out_step()


def _is_in_tenure(log: list[_Entry]) -> bool:
    first, last = log[0].first_tenure, log[-1].tenure
    return all(it.first_tenure == first for it in log) and first <= (UndoLog.tenure_of(log[0].path) or 0) <= last


def _is_whole(log: list[_Entry], *, has_journals: bool) -> bool:
    path = log[0].path
    return _is_in_tenure(log) and UndoLog.has_only_changes_of(path, UndoLog.tenure_of(path) or 0, has_journals)


def _lock(logs: dict[int, list[_Entry]]) -> bool:
    began_s = time.monotonic()
    for descriptor, log in logs.items():
        while not Lock(b"FLOCK" if log[0].is_flock else b"POSIX", True, 0, 0).try_to_take(descriptor):
            if time.monotonic() - began_s > _PATIENCE_S or not _is_in_tenure(log):
                return False
            time.sleep(_LOCK_TICK_S)
    return True


def _keep_copy(path: str, descriptor: int) -> None:
    """By the descriptor that has the lock, since to close any other would give that up."""
    if 0 < (size_bytes := os.fstat(descriptor).st_size) <= locked_files.MAX_CARRIED_BYTES:
        with io.BufferedWriter(io.FileIO(aside := locked_files.place_aside(path), "x")) as copy:
            copy.write(os.pread(descriptor, size_bytes, 0))
        for suffix in JOURNALS:
            with contextlib.suppress(FileNotFoundError):
                shutil.copyfile(path + suffix, aside + suffix)


def _put_back(log: list[_Entry], descriptor: int, tenure: int) -> None:
    """A new file goes last, since its claim goes with it."""
    latest_first = log[::-1]
    for entry in sorted(latest_first, key=lambda it: not it.part and it.size_bytes < 0):
        act = functools.partial(entry.apply, descriptor)
        UndoLog.undo(entry.path, tenure, entry.part, max(entry.size_bytes, 0), act)
    os.fdatasync(descriptor)
