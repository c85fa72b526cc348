"""How the processes of a submitted job are known, whatever has become of their parents and their variables.

A job's workers have a number as their limit on file locks. Linux has long ignored that limit, but passes it on.
"""

from __future__ import annotations

import contextlib
import os
import resource
import signal

from upwell._core import child_notes, procfs
from upwell._core.process import process
from upwell._core.recording import site_of, unrecorded
from upwell._native import Failure, JobNotes, Session, SessionLost

_Node = tuple[str, str, int]

_RLIMIT_LOCKS = 10
_MAX_SWEEPS = 100
JOB_VARIABLE = "UPWELL_JOB_DRIVER"
_CHILD = "<child>"
"""Ahead of a driver's ID, in a note among the sources of the job that started it."""


def nodes_of_job(address: str) -> set[_Node] | None:
    """Those of the job's cluster, or `None` if that is where the address leads. Call it before connecting, since a
    process has one session at a time."""
    if address == (own_node := f"unix:{child_notes.nodes_socket()}"):
        return None
    if os.environ.get(JOB_VARIABLE) or os.environ.get(child_notes.VARIABLE):
        with contextlib.suppress(ConnectionError, SessionLost), contextlib.closing(Session.driver(own_node)) as session:
            return _nodes_of(session)
    return set()


def _nodes_of(session: Session) -> set[_Node]:
    return {(node["id"], node["host"], node["port"]) for node in session.members()}


def is_jobs_cluster(session: Session, jobs_nodes: set[_Node] | None) -> bool:
    return jobs_nodes is None or bool(jobs_nodes and jobs_nodes & _nodes_of(session))


def join_job(session: Session, jobs_nodes: set[_Node] | None) -> int:
    """Has a driver that a job has started be stopped with it. Returns the mark of its own work, or else 0."""
    job = os.environ.get(JOB_VARIABLE)
    if not job or not is_jobs_cluster(session, jobs_nodes):
        return 0
    session.offer_source(job, _CHILD + session.caller_id, b"")
    return mark_of(session.caller_id)


def children_of(driver: str, session: Session) -> list[str]:
    notes = session.offer_source(driver, _CHILD, None)
    return [] if isinstance(notes, Failure) else [key.removeprefix(_CHILD) for key, _ in notes]


def mark_of(driver: str) -> int:
    return site_of(driver) >> 2 | 1 << 62


class Mark:
    """This worker's, for life. It is 0 for what a job has detached."""

    notes: JobNotes | None = None
    """Set in any worker of a job, whose output is kept."""

    def __init__(self, mark: int, session: Session) -> None:
        self._mark, Mark.notes = mark, JobNotes(session)
        self.after_snapshot(is_restored=True)
        process.snapshot_hooks.append(self)

    def before_snapshot(self) -> list[int]:
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored and self.notes:
            self.notes.joined()
        if self._mark:
            with contextlib.suppress(ValueError):  # The machine has a lower limit of its own.
                resource.setrlimit(_RLIMIT_LOCKS, (self._mark, resource.getrlimit(_RLIMIT_LOCKS)[1]))


@unrecorded()
def kill_leftovers(mark: int) -> bool:
    """For a task. Ends what the workers with that mark have started on its node. Returns whether there was any."""
    killed: set[int] = set()
    for _ in range(_MAX_SWEEPS):  # One may have forked meanwhile.
        if not (found := {pid for pid in procfs.processes() if _is_leftover(pid, mark)}):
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
            state, parent, _ = procfs.Stat.of(pid)
            return state != b"Z" and (os.getpgid(parent) != os.getpgrp() or _has(parent, mark))
    return False


def may_be_jobs(pid: int, mark: int) -> bool:
    """A PID that was found a while ago may be another process's by now."""
    return _has(pid, mark) or 0 <= resource.getrlimit(_RLIMIT_LOCKS)[1] < mark


def _has(pid: int, mark: int) -> bool:
    return resource.prlimit(pid, _RLIMIT_LOCKS)[0] == mark
