"""Gets a work item back the port, or the abstract address, that its own lost attempt holds on this machine.

A worker that is frozen, or whose node has been given up, keeps its sockets. So whoever binds one leaves a note, and a
later attempt of the same work item that finds the address in use ends the process that the note names.
"""

from __future__ import annotations

import contextlib
import errno
import os
import signal
import time
from collections.abc import Callable
from os import getpid, kill
from typing import Any

from upwell._core import procfs
from upwell._core.process import process, thread
from upwell._core.recording import site_of, unrecorded
from upwell._native import Recorder, scratch_folder

_TIMEOUT_S = 70.0
"""The connections of a process that has ended keep its port for a minute."""
_RETRY_S = 0.05
_NOTES_LIFETIME_S = 30 * 24 * 60 * 60


def bind(address: Any, really: Callable[[], None]) -> None:
    job = process.actor.id if process.actor else thread.run and thread.run.id
    if not job or not _is_fixed(address) or not process.attachment or not Recorder.is_recording():
        return really()
    name = f"{site_of(process.attachment.program.job, job, address):x}"
    try:
        really()
    except OSError as error:
        if error.errno != errno.EADDRINUSE or not (holder := _earlier_holder(name)):
            raise
        Recorder.save()  # Only the work item's present attempt gets past this.
        _take_over(holder, really)
    _leave_note(name)


def _is_fixed(address: Any) -> bool:
    if isinstance(address, tuple):
        return len(address) > 1 and bool(address[1])
    return isinstance(address, str | bytes) and address[:1] in ("\0", b"\0")


@unrecorded()
def _earlier_holder(name: str) -> str | None:
    with contextlib.suppress(OSError), open(os.path.join(_folder(), name)) as note:
        holder = note.read()
        return holder if holder != _identity(getpid()) else None
    return None


@unrecorded()
def _take_over(holder: str, really: Callable[[], None]) -> None:
    pid, deadline = int(holder.partition(" ")[0]), time.monotonic() + _TIMEOUT_S
    if _identity(pid) == holder:
        with contextlib.suppress(OSError):
            kill(pid, signal.SIGKILL)
    while True:
        try:
            return really()
        except OSError as error:
            if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                raise
        time.sleep(_RETRY_S)


@unrecorded()
def _leave_note(name: str) -> None:
    with contextlib.suppress(OSError):
        folder = _folder()
        with open(os.path.join(folder, name), "w") as note:
            note.write(_identity(getpid()) or "")
        if name.endswith("00"):  # Now and then.
            for entry in list(os.scandir(folder)):
                if time.time() - entry.stat().st_mtime > _NOTES_LIFETIME_S:
                    os.unlink(entry)


def _identity(pid: int) -> str | None:
    """Its PID, and all that tells it from any other process that has had that."""
    with contextlib.suppress(OSError):
        return f"{pid} {procfs.Stat.of(pid).started_ticks} {os.readlink(f'/proc/{pid}/ns/pid')} {procfs.boot_id()}"
    return None


def _folder() -> str:
    return scratch_folder("/tmp", "addresses")
