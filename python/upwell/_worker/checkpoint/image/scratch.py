"""Keeps a savepoint from cutting a step off from its scratch files.

A replay from the beginning makes such a file again. A restored step finds it as it was at the death: gone, or with what
was to be written later. So the savepoint has a copy, which is put back if the log says that the step removed the file.
"""

from __future__ import annotations

import contextlib
import io
import os
import stat
from pathlib import PurePath
from typing import TYPE_CHECKING, NamedTuple

from upwell._core import procfs
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import Nondeterminism, OwnFiles, Recorder
from upwell._worker.replay import disks, input_streams, native_reads

if TYPE_CHECKING:
    from upwell._native import Run

_MAX_CANDIDATES = 256
_MAX_COPIED_BYTES = 8 << 20
"""For one savepoint."""
_REMOVALS = site_of("removals of scratch")
"""An input stream for these alone, since any thread may make one."""


class _Copy(NamedTuple):
    path: str
    """As the step knows it."""
    mode: int
    contents: bytes


@unrecorded()
def is_in_use(run: Run) -> bool:
    """Whether it has a temporary file or folder, or a file that native code has begun afresh, and so may again."""
    files = [*disks.creations_of(run.id).items(), *Nondeterminism.written()]
    return any(is_scratch and disks.exists(path) for path, is_scratch in files)


class Candidates:
    """What a step had made by its last savepoint. Only its removal would show that any of it was scratch."""

    def __init__(self) -> None:
        self.needed: list[str] = []
        """Those that have no copy, if the step was young. A replay from further back would make them again."""
        self.doomed: str | None = None
        """What the step is about to remove or move, while a savepoint is taken ahead of that."""
        self._step: bytes | None = None
        self._is_early = False
        self._copies: dict[str, _Copy] = {}
        self._copied: set[str] = set()
        self._native: set[str] = set()
        """Those that native code has written. Like the two above, it has them by their real paths."""

    def before_savepoint(self, run: Run, *, is_early: bool) -> None:
        native = [os.path.abspath(path) for path, _ in Nondeterminism.written()]
        paths = filter(disks.exists, [*disks.creations_of(run.id), *native][-_MAX_CANDIDATES:])
        by_place = {place: path for path in paths if not _is_within(place := _place_of(path), self.doomed)}
        # An image sees to a file that is open. To close it here would give up the process's locks on it.
        opened = procfs.open_paths()
        room_bytes, self._copies = _MAX_COPIED_BYTES, {}
        for place, path in reversed(by_place.items()):
            if place not in opened and (copy := _copy_of(path, room_bytes)):
                self._copies[place], room_bytes = copy, room_bytes - len(copy.contents)
        self._step, self._is_early, self._copied = run.id, is_early, set(self._copies)
        self.needed = [path for place, path in by_place.items() if is_early and place not in self._copies]
        self._native = {place for place, path in by_place.items() if path in native and place not in opened}

    def has_native(self, run: Run) -> bool:
        return run.id == self._step and bool(self._native)

    def has_lost_native(self, run: Run) -> bool:
        """Whether one has gone with no word in the log, since native code or a command removed it. It says so once."""
        lost = {it for it in self._native.copy() if not disks.exists(it)} if run.id == self._step else set()
        self._native -= lost
        return bool(lost)

    def drop_copies(self) -> None:
        self._copies = {}

    def put_back(self) -> None:
        """In a restored process. The log does not say what native code or a command has removed, so a young step is
        given what native code had written, which a replay from further back would have made again."""
        copies, self._copies = self._copies, {}
        was_paused = Recorder.set_paused(False)
        try:
            places = {str(each) for place in copies for each in (place, *PurePath(place).parents)}
            removed = [place for place in places if _recall_removal(place)]
            is_logging = OwnFiles.is_logging()
        finally:
            Recorder.set_paused(was_paused)
        for place, copy in sorted(copies.items()):
            would_be_made = self._is_early and place in self._native and not is_logging
            if is_removed := any(_is_within(place, each) for each in removed):
                self._copied.discard(place)
                self._native.discard(place)
            if (is_removed or would_be_made) and _put_back(place, copy) and is_removed:
                disks.remade()[copy.path] = ""  # So the replay changes it again as the log says, and then removes it.

    def note_removal(self, path: str) -> str | None:
        """Ahead of it. Returns its real path if a savepoint should come first, since no copy would make up for it."""
        if not (input_stream := Recorder.input_stream()):
            return None
        with unrecorded():
            place = _place_of(path)
        if _recall_removal(place) or input_stream.step != self._step:
            return None
        copied = {each for each in self._copied.copy() if _is_within(each, place)}
        if copied:
            input_streams.run_as(input_stream.sibling(_REMOVALS), record, site_of(place), None)
        native = {each for each in self._native.copy() if _is_within(each, place)}
        self._copied -= copied
        self._native -= native
        return place if native - copied else None


def _recall_removal(place: str) -> bool:
    input_stream = Recorder.input_stream()
    return bool(input_stream and input_streams.run_as(input_stream.sibling(_REMOVALS), recall, site_of(place)))


def _place_of(path: str) -> str:
    folder, name = os.path.split(os.path.normpath(path))
    return os.path.join(os.path.realpath(folder), name)


def _is_within(place: str, other: str | None) -> bool:
    return other is not None and (place + os.sep).startswith(other + os.sep)


def _copy_of(path: str, max_bytes: int) -> _Copy | None:
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        if stat.S_ISDIR(status.st_mode):
            return _Copy(path, status.st_mode, b"")
        if stat.S_ISREG(status.st_mode) and status.st_size <= max_bytes:
            with io.FileIO(path) as file:
                return _Copy(path, status.st_mode, file.readall())
    return None


def _put_back(place: str, copy: _Copy) -> bool:
    """Unless the name is another file's by now."""
    with unrecorded(), native_reads.unseen(), contextlib.suppress(OSError):
        if not disks.is_guarded and (absent := disks.absent(place)):
            os.makedirs(place if stat.S_ISDIR(copy.mode) else os.path.dirname(place), exist_ok=True)
            if stat.S_ISREG(copy.mode):
                with open(os.open(place, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o600), "wb") as file:
                    file.write(copy.contents)
            disks.note_put_back(absent)
            os.chmod(place, stat.S_IMODE(copy.mode))
            return True
    return False
