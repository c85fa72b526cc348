"""What any shim may need to know of this process's children."""

from __future__ import annotations

import _socket
import contextlib
import os
import weakref
from typing import Any

from upwell._core.recording import exempted, unrecorded
from upwell._native import Recorder
from upwell._worker.replay.spawning import here

helpers: weakref.WeakSet[Any] = weakref.WeakSet()
listeners: weakref.WeakSet[Any] = weakref.WeakSet()
"""This process's own sockets."""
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


def has_helpers(port: int | None = None) -> bool:
    """With a `port`, only one that may be the server there: none that was started when that already listened."""
    running = (it for it in list(helpers) if it.returncode is None)
    return is_child or any(port not in helper._upwell_child.earlier_ports for helper in running)


@exempted
def listens_at(port: int | None = None) -> bool:
    """Whether this process does. With no `port`, anywhere."""
    sockets = (it for it in list(listeners) if _socket.socket.fileno(it) >= 0)
    return any(port is None or _socket.socket.getsockname(it)[1:2] == (port,) for it in sockets)


def note_conversation() -> None:
    """The step talks to something in a way that is not recorded. If that is a child, a replay will need it."""
    Recorder.note_unrecorded()
    if here.logical_thread:
        here.logical_thread.pay_debt()
    for helper in list(helpers):
        helper._upwell_child.is_exposed = True
