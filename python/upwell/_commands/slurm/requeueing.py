"""How a job of `sbatch --requeue` comes to be started again. Slurm's controller may be too busy to answer."""

from __future__ import annotations

import math
import re
import signal
import time
from collections.abc import Sequence

from upwell._commands.slurm import allocation

_AHEAD_S = 30
_ASK_EVERY_S = 300
"""The limit may be changed."""
_RETRY_GAP_S = 3
_MAX_TRIES = 40
_WARNINGS = signal.SIGUSR1, signal.SIGUSR2
_BUSY = re.compile(r"(?i)timed out|unable to contact|temporar|try again|connect|communication|zero bytes|standby")
"""In the words of Slurm's commands."""


def await_limit() -> None:
    """Slurm does not requeue a job whose time is up. Returns once it has agreed to, just ahead of that."""
    limit_s = math.inf
    while True:
        if (left_s := _time_left_s()) is not None:
            limit_s = time.time() + left_s
        if (spare_s := limit_s - time.time() - _AHEAD_S) <= 0 and _requeue():
            return
        time.sleep(_RETRY_GAP_S if left_s is None or spare_s <= 0 else min(spare_s, _ASK_EVERY_S))


def answer_signal(heard: Sequence[int]) -> None:
    """Once the nodes have ended. It gives up at any further signal."""
    count, tries = len(heard), 0
    while len(heard) == count and tries < _MAX_TRIES:
        if heard[0] in _WARNINGS:  # A job that has asked to be warned of its time limit means to go on.
            if _requeue() is not None:
                return
            tries += 1
        elif heard[0] != signal.SIGTERM or (is_in_grace := _is_in_grace()) is False:
            return
        else:
            # Slurm deals with a preempted job as its partition says only if that is still there as its grace ends.
            tries = 0 if is_in_grace else tries + 1
        time.sleep(_RETRY_GAP_S)


def _time_left_s() -> float | None:
    asked = allocation.ask("squeue", "--all", "--noheader", "--format=%L", f"--jobs={allocation.own_job()}")
    if asked.returncode:
        return None
    if left := re.match(r"(?:(\d+)-)?(?:(\d+):)?(\d+):(\d+)", asked.stdout):
        return sum(int(part or 0) * unit_s for part, unit_s in zip(left.groups(), (86400, 3600, 60, 1), strict=True))
    return 0 if asked.stdout.startswith("INVALID") else math.inf  # The first is for a job that is over its limit.


def _requeue() -> bool | None:
    """Whether Slurm has agreed, which it does only for a batch job that allows it. None if it has not said."""
    asked = allocation.ask("scontrol", "requeue", allocation.own_job())
    return None if asked.returncode and _BUSY.search(asked.stderr) else not asked.returncode


def _is_in_grace() -> bool | None:
    asked = allocation.ask("scontrol", "show", "job", allocation.own_job())
    if asked.returncode:
        return None if _BUSY.search(asked.stderr) else False
    marks = r"\bJobState=RUNNING\b", r"\bRequeue=1\b", r"\bBatchFlag=1\b", r"\bPreemptTime=(?!None)"
    return all(re.search(mark, asked.stdout) for mark in marks)
