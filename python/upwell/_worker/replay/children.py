"""What any shim may need to know of this process's children."""

from __future__ import annotations

import contextlib
import os
import weakref
from typing import Any

from upwell._core.recording import unrecorded
from upwell._native import Recorder
from upwell._worker.replay.spawning import here

helpers: weakref.WeakSet[Any] = weakref.WeakSet()
is_child = False
"""This process is a step's child, and any server on this machine may be its parent or another of those."""
has_lasting = False
"""As such a child, it has made a change that would show twice."""


@unrecorded()
def has_children() -> bool:
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def has_helpers() -> bool:
    return is_child or any(helper.returncode is None for helper in list(helpers))


def note_conversation() -> None:
    """The step talks to something in a way that is not recorded. If that is a child, a replay will need it."""
    Recorder.note_unrecorded()
    if here.logical_thread:
        here.logical_thread.pay_debt()
    for helper in list(helpers):
        helper._upwell_child.is_exposed = True
