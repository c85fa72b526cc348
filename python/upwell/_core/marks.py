"""How the processes of a submitted job are known, whatever has become of their parents and their variables.

A job's workers have a number as their limit on file locks. Linux has long ignored that limit, but passes it on.
"""

from __future__ import annotations

import contextlib
import os
import resource
import signal

from upwell._core.process import process
from upwell._core.recording import site_of, unrecorded
from upwell._native import Failure, Session

_RLIMIT_LOCKS = 10
_MAX_SWEEPS = 100
JOB_VARIABLE = "UPWELL_JOB_DRIVER"
_CHILD = "<child>"
"""Ahead of a driver's ID, in a note among the sources of the job that started it."""


def join_job(session: Session) -> int:
    """Has a driver that a job has started be stopped with it. Returns the mark of its own work, or else 0."""
    if not (job := os.environ.get(JOB_VARIABLE)):
        return 0
    session.offer_source(job, _CHILD + session.caller_id, b"")
    return mark_of(session.caller_id)


def children_of(driver: str, session: Session) -> list[str]:
    notes = session.offer_source(driver, _CHILD, None)
    return [] if isinstance(notes, Failure) else [key.removeprefix(_CHILD) for key, _ in notes]


def mark_of(driver: str) -> int:
    return site_of(driver) >> 2 | 1 << 62


class Mark:
    """This worker's, for life."""

    def __init__(self, mark: int) -> None:
        self._mark = mark
        self.after_snapshot(is_restored=True)
        process.snapshot_hooks.append(self)

    def before_snapshot(self) -> list[int]:
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        with contextlib.suppress(ValueError):  # The machine has a lower limit of its own.
            resource.setrlimit(_RLIMIT_LOCKS, (self._mark, resource.getrlimit(_RLIMIT_LOCKS)[1]))


@unrecorded()
def kill_leftovers(mark: int) -> bool:
    """For a task. Ends what the workers with that mark have started on its node. Returns whether there was any."""
    killed: set[int] = set()
    for _ in range(_MAX_SWEEPS):  # One may have forked meanwhile.
        pids = map(int, filter(str.isdigit, os.listdir("/proc")))
        if not (found := {pid for pid in pids if _is_leftover(pid, mark)}):
            break
        for pid in found:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        killed |= found
    return bool(killed)


def _is_leftover(pid: int, mark: int) -> bool:
    """One that has left the workers' process group is meant to last. A worker's parent is in it, and has no mark."""
    with contextlib.suppress(OSError):
        if os.getpgid(pid) == os.getpgrp() and _has(pid, mark):
            with open(f"/proc/{pid}/stat", "rb") as file:
                state, parent, *_ = file.read().rpartition(b")")[2].split()
            return state != b"Z" and (os.getpgid(int(parent)) != os.getpgrp() or _has(int(parent), mark))
    return False


def _has(pid: int, mark: int) -> bool:
    return resource.prlimit(pid, _RLIMIT_LOCKS)[0] == mark
