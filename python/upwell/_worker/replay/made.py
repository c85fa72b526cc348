"""Notes the files and folders that a worker's steps make.

A replay from the beginning would make them again on another machine, but a restored image would only miss them.
And after a checkpoint nothing would make them again, so they are synced ahead of it.
"""

from __future__ import annotations

import contextlib
import os
import re
from collections.abc import Callable, Iterable
from typing import Any

from upwell._core.process import process, thread
from upwell._native import OwnFiles, open_descriptors, read_without_yielding
from upwell._worker.replay import notices

_MAX_FOLDERS = 64
_MAX_PATHS = 8
"""Of one folder. Whatever else is there is on the same disk."""
_PATH = re.compile(rb"/.*")

_latest: dict[str, dict[str, bytes | None]] = {}
"""By folder, each with the task that made it."""
_unsynced: dict[bytes | None, set[str]] = {}
"""By task, of which only the latest matters."""
on_write: Callable[[str], None] | None = None
on_change: Callable[[str, bool], None] | None = None
"""For a submitted script: is given each path that it changes, and whether all within that may change too."""
on_delegation: Callable[[], None] | None = None
"""And is called ahead of a child whose changes it may not be told of."""


def note_changes(paths: Iterable[str | None], *, are_trees: bool = False) -> None:
    if on_change:
        for path in filter(None, paths):
            on_change(path, are_trees)


def note(path: Any, *, step: bytes | None = None) -> None:
    """A thread that runs no step says for which `step` it was made."""
    task = step if step and process.actor is None else _task()
    with contextlib.suppress(OSError, TypeError, KeyError):  # Another thread may be here too.
        path = os.path.abspath(os.fsdecode(path))
        if on_write:
            on_write(path)
        if on_change:
            on_change(path, False)
        if "/.cache/" not in path and "/__pycache__" not in path:
            if task not in _unsynced:
                _unsynced.clear()
            _unsynced.setdefault(task, set()).add(path)
            paths = _latest.setdefault(os.path.dirname(path), {})
            paths[path] = task
            for noted, limit in (paths, _MAX_PATHS), (_latest, _MAX_FOLDERS):
                for oldest in list(noted)[:-limit]:
                    del noted[oldest]


def list_latest() -> list[str]:
    return [path for paths in list(_latest.values()) for path in list(paths)]


def has_any() -> bool:
    return bool(_latest)


def is_recent(path: str) -> bool:
    return path in _latest.get(os.path.dirname(path), ())


def by_this_work_item() -> list[str]:
    """But for the files that are still open, and their folders, which an image takes along."""
    task = _task()
    made = [path for paths in list(_latest.values()) for path, maker in list(paths.items()) if maker == task]
    opened = [path + os.sep for path in _open_paths()] if made else []
    prefixes = {path: os.path.realpath(path) + os.sep for path in made}
    return [path for path, prefix in prefixes.items() if not any(each.startswith(prefix) for each in opened)]


def in_use() -> set[str]:
    """What is open or mapped."""
    return _open_paths() | set(map(os.fsdecode, set(_PATH.findall(read_without_yielding("/proc/self/maps")))))


def _open_paths() -> set[str]:
    return {it.path for it in open_descriptors()}


def note_open(paths: Iterable[str]) -> None:
    """For writing. A sync just ahead of the opening may have crossed one off."""
    _unsynced.setdefault(_task(), set()).update(paths)


def unsynced() -> set[str]:
    if written := OwnFiles.take_written():
        note_open(written)
        note_changes(written)
    return set(_unsynced.get(_task(), ()))


def sync(paths: set[str]) -> None:
    """With their folders. A file that is still open may be written to again, so it is not crossed off."""
    if not paths:
        return
    opened, lists = _open_paths(), list(_unsynced.values())
    for noted in lists:
        noted -= {path for path in paths if os.path.realpath(path) not in opened}
    try:
        OwnFiles.sync(list(paths))
    except OSError as error:  # Linux reports it only once.
        for noted in lists:
            noted |= paths
        _warn(error)
        raise


def sync_open(descriptor: int, path: str) -> None:
    """If that fails, the next checkpoint tries again."""
    try:
        os.fdatasync(descriptor)
    except OSError as error:
        note_open([path])
        _warn(error)
        raise


def _warn(error: OSError) -> None:
    notices.warn("sync", f"could not sync the files that it has written, so they may be damaged: {error}")


def _task() -> bytes | None:
    return thread.run.id if thread.run and process.actor is None else None
