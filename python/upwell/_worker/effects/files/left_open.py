"""The files that tasks leave open. The next task may go on with one, so they are finished only as the worker ends.

Others may have written to one by then, and its archive's last bytes would damage that. Such a file is *stale*.
"""

from __future__ import annotations

import contextlib
import os
import sys
import weakref
from typing import IO, Any, NamedTuple

from upwell._core.recording import unrecorded
from upwell._worker.effects.files import buffers, handles
from upwell._worker.replay import consumers, made


class _Stamp(NamedTuple):
    inode: int
    size_bytes: int
    changed_ns: int
    position: int


class LeftOpen:
    def __init__(self) -> None:
        self._files: weakref.WeakKeyDictionary[IO[Any], _Stamp | None] = weakref.WeakKeyDictionary()
        self._stale: weakref.WeakSet[IO[Any]] = weakref.WeakSet()
        self._paths: dict[str, _Stamp | None] = {}
        """Of native code's files, and of shelves' indexes."""
        self.has_stale_path = False
        """Nothing says whose that is, so no shelf or native file is finished."""

    @unrecorded()
    def end_task(self, *, is_rerun: bool) -> None:
        """What a task opens as it is run again for its result is the first run's."""
        for file in buffers.open_files():
            before, now = self._files.get(file), _stamp(file)
            is_by_another = before and now and before != now and before.position == now.position
            if is_by_another or (is_rerun and not before):
                self._stale.add(file)
            self._files[file] = now
        if indexes := {path for path in self._changed_paths() if _is_index(path)}:
            self.has_stale_path |= not indexes.issubset(made.by_this_work_item())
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
        if (changed := self._changed_paths()) and not self.has_stale_path:
            self.has_stale_path = any(map(_is_index, changed)) or not buffers.open_paths().isdisjoint(changed)

    def _changed_paths(self) -> list[str]:
        return [path for path, stamp in self._paths.items() if _stamp(path) not in (stamp, None)]

    def finish(self) -> None:
        self.look_for_changes()
        buffers.finish(consumers.find(), stale=self._stale, closes_shelves=not self.has_stale_path)


def _is_index(path: str) -> bool:
    """`dbm.dumb` keeps no file open, and writes this one anew as it is closed."""
    return path.endswith(".dir")


def _stamp(file: IO[Any] | str) -> _Stamp | None:
    with contextlib.suppress(OSError, ValueError):
        buffered = getattr(file, "buffer", file)
        raw: Any = getattr(buffered, "raw", buffered)
        place = file if isinstance(file, str) else handles.real_fileno(raw)
        status, position = os.stat(place), 0 if isinstance(place, str) else os.lseek(place, 0, os.SEEK_CUR)
        return _Stamp(status.st_ino, status.st_size, status.st_mtime_ns, position)
    return None
