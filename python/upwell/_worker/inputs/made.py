"""Notes the files and folders that a worker's steps make.

A replay from the beginning would make them again on another machine, but a restored image would only miss them.
"""

from __future__ import annotations

import contextlib
import os
from typing import Any

from upwell._process import process, thread

_MAX_FOLDERS = 64

_latest: dict[str, tuple[str, bytes | None]] = {}
"""In each folder, since whatever else is there is on the same disk. With it, the task that made it."""


def note(path: Any) -> None:
    with contextlib.suppress(OSError, TypeError):
        path = os.path.abspath(os.fsdecode(path))
        if "/.cache/" not in path and "/__pycache__" not in path:
            _latest.pop(folder := os.path.dirname(path), None)
            _latest[folder] = path, _task()
        if len(_latest) > _MAX_FOLDERS:
            del _latest[next(iter(_latest))]


def by_this_job() -> list[str]:
    task = _task()
    return [path for path, maker in list(_latest.values()) if maker == task]


def _task() -> bytes | None:
    return thread.run.id if thread.run and process.actor is None else None
