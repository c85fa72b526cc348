"""What this process is part of, and what each of its threads is running."""

from __future__ import annotations

import os
import threading
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from collections import Counter

    from upwell._native import Run, Session
    from upwell._worker.actors import HostedActor


class Program(NamedTuple):
    """One `init()` of one driver, and all the work that follows from it. It travels with code."""

    token: str
    """Random, since the IDs of an embedded cluster are the same on every run."""
    namespace: str
    directory: str
    env_vars: dict[str, str]


class Attachment(NamedTuple):
    session: Session
    program: Program


class Process:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self.attachment: Attachment | None = None
        self.is_worker = False
        self.is_script = False
        """This worker runs a submitted script, whose `init()` finds it connected already."""
        self.actor: HostedActor | None = None
        self.gpu_ids: list[int | str] = []


class Thread(threading.local):
    """Set while a worker's thread runs a step. Other threads go by the process."""

    attachment: Attachment | None = None
    run: Run | None = None
    label = ""
    classes_named: Counter[str] | None = None
    returning = False
    """The step's own code is over, and its results are being pickled."""


process = Process()
thread = Thread()


def attached() -> Attachment:
    """The calling thread's session and program. The first use in a driver connects."""
    return thread.attachment or process.attachment or _attach()


def _attach() -> Attachment:
    from upwell._driver import init  # It imports this module.

    init(ignore_reinit_error=True)
    return attached()


def _forget_parent() -> None:
    process.forget()
    vars(thread).clear()


os.register_at_fork(after_in_child=_forget_parent)
