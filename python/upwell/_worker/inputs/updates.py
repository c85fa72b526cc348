"""A small file that is opened for update, and has changed since. A replay works on a copy until that has caught up."""

from __future__ import annotations

import contextlib
import io
import os
import weakref
from typing import Any

from upwell._native import Recorder
from upwell._process import attached, thread

_MAX_LATE_USES = 20
"""The lost run may have used the file a few times after its last call. A copy used more often will not catch up."""


def rejoin(file: Any, path: str) -> Any:
    """`file` is a copy in memory of what `path` held when it was first opened."""
    buffered = getattr(file, "buffer", file)
    raw = getattr(buffered, "raw", buffered)
    copy = _Copy(raw, os.path.abspath(path))
    raw.write, raw.readinto, raw.close = copy.write, copy.readinto, copy.close
    return file


class _Copy:
    def __init__(self, raw: io.FileIO, path: str) -> None:
        self._raw, self._path = weakref.ref(raw), path
        self._is_apart, self._is_written, self._late_uses = True, False, 0

    def write(self, data: Any) -> int | None:
        raw: Any = self._raw()
        written, self._is_written = io.FileIO.write(raw, data), True
        self._note_use(raw)
        return written

    def readinto(self, buffer: Any) -> int | None:
        raw: Any = self._raw()
        self._note_use(raw)
        return io.FileIO.readinto(raw, buffer)

    def close(self) -> None:
        if (raw := self._raw()) and not raw.closed:
            if self._is_written and not self._has_caught_up(raw) and not Recorder.is_replaying():
                self._warn()
            io.FileIO.close(raw)

    def _note_use(self, raw: io.FileIO) -> None:
        if not self._has_caught_up(raw) and not Recorder.is_replaying():
            self._late_uses += 1
            if self._late_uses == _MAX_LATE_USES:
                self._warn()

    def _has_caught_up(self, raw: io.FileIO) -> bool:
        """If it has, the handle is the real file's from now on."""
        if self._is_apart:
            with contextlib.suppress(OSError), io.FileIO(self._path, "r+") as real:
                size_bytes = os.fstat(raw.fileno()).st_size
                if os.pread(real.fileno(), size_bytes + 1, 0) == os.pread(raw.fileno(), size_bytes, 0):
                    real.seek(raw.tell())
                    os.dup2(real.fileno(), raw.fileno(), inheritable=False)
                    self._is_apart = False
        return not self._is_apart

    def _warn(self) -> None:
        if thread.run:
            warning = (
                f"{thread.label} was recovered after a failure, and {self._path}, which it updates in place, is not as "
                "its replay left it. It has been working on a copy, so what it wrote since may not be in the file."
            )
            attached().session.warn_once(thread.run.driver, f"updates:{thread.label}", warning)
