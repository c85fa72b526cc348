"""Ends a run of Tune or Train whose driver has been killed.

These libraries count on their actors dying with it. Upwell lets an actor finish its calls, and one may be a whole run.
"""

from __future__ import annotations

import contextlib
import subprocess
import sys
import threading
from collections.abc import Iterator

import upwell
from upwell import _launch
from upwell._core import names
from upwell._core.process import attached, current_address, process

_UNLESS_DISMISSED = 'read -r word || exec "$@"'

_lock = threading.Lock()
_runs = 0
_watchers: dict[str, subprocess.Popen[bytes]] = {}
"""By program. Each is a shell that waits for this process to end."""


@contextlib.contextmanager
def ended_with_driver() -> Iterator[None]:
    global _runs
    with _lock:
        _runs += 1
        names.before_librarys_actor = None if process.is_worker else _watch
    try:
        yield
    finally:
        with _lock:
            _runs -= 1
            if not _runs:
                names.before_librarys_actor = None
                while _watchers:
                    _watchers.popitem()[1].communicate(b"\n")


def _watch() -> None:
    """Not as the run begins, since it may be the library that calls `init`."""
    with _lock:
        if (job := attached().program.job) not in _watchers:
            command = ["sh", "-c", _UNLESS_DISMISSED, "sh", *_launch.command(__name__, current_address(), job)]
            silence = subprocess.DEVNULL
            _watchers[job] = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=silence, stderr=silence, start_new_session=True
            )


if __name__ == "__main__":
    with upwell.init(sys.argv[1]):
        names.end_all(names.of_libraries(sys.argv[2]))
