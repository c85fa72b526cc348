"""Names a step whose worker died just after it had changed a file.

If only the worker dies, the log forgets what the step had read since its last call, so that code which leaves a marker
and crashes gets past its crash. The re-run may then trip on its own changes. So a note is left on the machine as well.
It is a symbolic link, which is made in one system call.
"""

from __future__ import annotations

import contextlib
import os
from dataclasses import dataclass
from typing import Any

from upwell._native import Run
from upwell._process import attached, process, thread
from upwell._recording import site_of, unrecorded

_FOLDER = os.environ.get("TMPDIR", "/tmp")


@dataclass
class _Watch:
    run: Run
    observations: int = 0
    is_checked: bool = False


watched: dict[bytes, _Watch] = {}
"""The running steps that have touched the outside."""


def count_observation() -> None:
    if watch := _watch():
        watch.observations += 1


def check() -> None:
    """For a step that has come to the end of its record. Warns if the lost run made a change beyond this point."""
    watch = _watch()
    if not watch or watch.is_checked:
        return
    watch.is_checked = True
    try:
        node, observations, path = os.readlink(_note_of(watch.run)).split(" ", 2)
    except (OSError, ValueError):
        return
    if node == _this_node() and int(observations) >= watch.observations:
        name = f"{process.actor.cls.__name__}.{thread.label}" if process.actor else thread.label
        warning = (
            f"{name} is being run again, since its worker died after it had begun to change {path}. What it "
            "did to files then has not been undone, so it may write a second file or trip on its own changes."
        )
        attached().session.warn_once(watch.run.driver, f"crash_notes:{name}", warning)


def note_change(path: Any) -> None:
    check()
    if watch := _watch():
        _remove_note(watch.run)
        with contextlib.suppress(OSError, ValueError), unrecorded():
            os.symlink(f"{_this_node()} {watch.observations} {os.fsdecode(path)}", _note_of(watch.run))


def end_step(run: Run) -> None:
    if watched.pop(run.id, None):
        _remove_note(run)


def check_again() -> None:
    """For a process that has been restored from an image."""
    for watch in watched.values():
        watch.is_checked = False


def _watch() -> _Watch | None:
    run = thread.run
    if not run or run.finished or (process.actor and process.actor.overlap):
        return None
    return watched.get(run.id) or watched.setdefault(run.id, _Watch(run))


def _remove_note(run: Run) -> None:
    with contextlib.suppress(OSError):
        os.unlink(_note_of(run))


def _note_of(run: Run) -> str:
    return f"{_FOLDER}/upwell-changing-{run.id.hex()}"


def _this_node() -> str:
    """If the whole node has died, nothing is forgotten. Its successor may be on the same machine."""
    return str(site_of(os.environ.get("UPWELL_SOCKET")))
