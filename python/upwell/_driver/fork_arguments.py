"""Holds the refs and handles that a forked `multiprocessing.Process` was given, until it has ended.

The child has no session yet, and the `Process` lets go of its arguments as it starts. Other refs are not held for it,
since a pool's idle processes would then keep every actor that their parent drops.
"""

from __future__ import annotations

import _thread
import gc
import heapq
import os
import sys
import threading
from types import FrameType, FunctionType, ModuleType
from typing import Any

from upwell._core.process import process
from upwell._native import ObjectRef

_MAX_SEARCHED = 20_000
"""Objects. A data set may be among the arguments."""

_forking = threading.local()


def install() -> None:
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)


def _before_fork() -> None:
    frame = sys._getframe().f_back
    is_by_process = frame and frame.f_globals.get("__name__") == "multiprocessing.popen_fork"
    if frame and is_by_process and process.address and (refs := _refs_within(frame.f_locals.get("process_obj"))):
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


def _refs_within(root: object) -> list[ObjectRef[Any]]:
    """What lies in large containers comes last."""
    seen, left, budget = {id(root): root}, [(1, 0, root)], _MAX_SEARCHED
    while left and budget:
        breadth, _, whole = heapq.heappop(left)
        budget -= len(parts := _parts_of(whole)[:budget])
        for part in parts:
            if id(part) not in seen and (gc.is_tracked(part) or type(part) in (ObjectRef, tuple, dict)):
                seen[id(part)], length = part, len(part) if type(part) in (list, tuple, dict, set) else 1
                heapq.heappush(left, (breadth * length, len(seen), part))
    return [it for it in seen.values() if type(it) is ObjectRef]


def _parts_of(value: Any) -> list[Any]:
    if type(value) is FunctionType:
        return [value.__closure__, value.__defaults__, value.__kwdefaults__]
    return [] if issubclass(type(value), type | ModuleType | FrameType) else gc.get_referents(value)
