"""The files that tasks leave open. The next task may go on with one, so they are finished only as the worker ends.

Others may have written to one by then, and its archive's last bytes would damage that. Such a file is *stale*.
"""

from __future__ import annotations

import contextlib
import os
import sys
import weakref
from typing import IO, Any

from upwell._core.recording import unrecorded
from upwell._worker.effects.files import buffers, handles
from upwell._worker.replay import consumers, made

_Stamp = tuple[int, int, int] | None


class LeftOpen:
    def __init__(self) -> None:
        self._files: weakref.WeakKeyDictionary[IO[Any], _Stamp] = weakref.WeakKeyDictionary()
        self._stale: weakref.WeakSet[IO[Any]] = weakref.WeakSet()
        self._paths: dict[str, _Stamp] = {}
        """Of native code's files, and of shelves' indexes."""
        self.has_stale_path = False
        """Nothing says whose that is, so no shelf or native file is finished."""

    @unrecorded()
    def end_task(self, *, is_rerun: bool) -> None:
        """What a task opens as it is run again for its result is the first run's."""
        for file in buffers.open_files():
            if is_rerun and file not in self._files:
                self._stale.add(file)
            self._files[file] = _stamp(file)
        paths = set(self._paths)
        if written := buffers.written_natively(without_flags=os.O_APPEND):
            paths = paths.intersection(buffers.open_paths()).union(written, filter(_is_index, paths))
        if "shelve" in sys.modules:
            paths.update(filter(_is_index, made.list_latest()))
        self.has_stale_path |= is_rerun and not paths.issubset(self._paths)
        self._paths = {path: _stamp(path) for path in paths}

    @unrecorded()
    def look_for_changes(self) -> None:
        """Since the last task ended."""
        self._stale.update(file for file, stamp in list(self._files.items()) if _stamp(file) != stamp)
        changed = [path for path, stamp in self._paths.items() if _stamp(path) not in (stamp, None)]
        if changed and not self.has_stale_path:
            self.has_stale_path = any(map(_is_index, changed)) or not buffers.open_paths().isdisjoint(changed)

    def finish(self) -> None:
        self.look_for_changes()
        buffers.finish(consumers.find(), stale=self._stale, closes_shelves=not self.has_stale_path)


def _is_index(path: str) -> bool:
    """`dbm.dumb` keeps no file open, and writes this one anew as it is closed."""
    return path.endswith(".dir")


def _stamp(file: IO[Any] | str) -> _Stamp:
    with contextlib.suppress(OSError, ValueError):
        buffered = getattr(file, "buffer", file)
        raw: Any = getattr(buffered, "raw", buffered)
        status = os.stat(file) if isinstance(file, str) else os.fstat(handles.real_fileno(raw))
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None
