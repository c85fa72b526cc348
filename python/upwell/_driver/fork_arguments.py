"""Holds the refs and handles that a forked `multiprocessing.Process` can reach, until it has ended.

The child has no session yet, and the `Process` lets go of its arguments as it starts. Other refs are not held for it,
since a pool's idle processes would then keep every actor that their parent drops.
"""

from __future__ import annotations

import _thread
import os
import sys
import threading
from typing import Any

from upwell._core.process import process
from upwell._core.reachable_refs import refs_within
from upwell._native import ObjectRef

_forking = threading.local()


def install() -> None:
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)


def _before_fork() -> None:
    frame = sys._getframe().f_back
    is_by_process = frame and frame.f_globals.get("__name__") == "multiprocessing.popen_fork"
    if frame and is_by_process and process.address and (refs := refs_within(frame.f_locals.get("process_obj"))):
        _forking.loan = refs, *os.pipe()


def _in_parent() -> None:
    if loan := vars(_forking).pop("loan", None):
        refs, ours, childs = loan
        os.close(childs)
        _thread.start_new_thread(_hold, (refs, ours))


def _in_child() -> None:
    if loan := vars(_forking).pop("loan", None):
        os.close(loan[1])


def _hold(_refs: list[ObjectRef[Any]], pipe: int) -> None:
    with open(pipe, "rb", buffering=0) as file:
        file.read()
