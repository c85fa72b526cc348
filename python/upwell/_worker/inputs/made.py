"""Notes the files and folders that a worker's steps make.

A replay from the beginning would make them again on another machine, but a restored image would only miss them.
"""

from __future__ import annotations

import contextlib
import os
from typing import Any

from upwell._process import process, thread

_MAX_FOLDERS = 64
_MAX_PATHS = 8
"""Of one folder. Whatever else is there is on the same disk."""

_latest: dict[str, dict[str, bytes | None]] = {}
"""By folder, each with the task that made it."""


def note(path: Any) -> None:
    with contextlib.suppress(OSError, TypeError, KeyError):  # Another thread may be here too.
        path = os.path.abspath(os.fsdecode(path))
        if "/.cache/" not in path and "/__pycache__" not in path:
            paths = _latest.setdefault(os.path.dirname(path), {})
            paths[path] = _task()
            for noted, limit in (paths, _MAX_PATHS), (_latest, _MAX_FOLDERS):
                for oldest in list(noted)[:-limit]:
                    del noted[oldest]


def by_this_job() -> list[str]:
    """But for the files that are still open, and their folders, which an image takes along."""
    task = _task()
    made = [path for paths in list(_latest.values()) for path, maker in list(paths.items()) if maker == task]
    descriptors = os.listdir("/proc/self/fd") if made else []
    opened = [os.path.realpath(f"/proc/self/fd/{descriptor}") + os.sep for descriptor in descriptors]
    return [path for path in made if not any(each.startswith(os.path.realpath(path) + os.sep) for each in opened)]


def _task() -> bytes | None:
    return thread.run.id if thread.run and process.actor is None else None
