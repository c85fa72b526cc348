"""Finds a moment at which an image could be taken: one when no thread is in the middle of Upwell's own code.

The engine's code reads an input and records it, or asks the node and waits, in several steps. A restored process would
find its session replaced between two of them.
"""

from __future__ import annotations

import os
import sys
import threading
import traceback
from collections.abc import Callable, Collection
from types import CodeType, FrameType
from typing import Any

from upwell._core import ref_futures
from upwell._native import current_frames
from upwell._worker.patching.frame_locals import LocalsKeeper
from upwell._worker.patching.user_code import users_frames

_OURS = os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + os.sep
_AS_ANY_LIBRARY = _OURS + "util" + os.sep
_ENTRIES = {
    (_OURS + file, function)
    for file, function in (
        ("_worker/run/serving.py", "_run"),
        ("_worker/run/actors.py", "construct"),
        ("_worker/steps/task_context.py", "perform"),
        ("_worker/steps/task_context.py", "take"),
        ("_commands/script.py", "_execute"),
    )
}
"""The functions that call a step's own code."""
_WRAPPERS = tuple(
    f"{_OURS}_worker/{it}.py" for it in ("replay/input_streams", "replay/spawning", "concurrency/blocking")
)
"""They only start a thread, or pass its waits on."""
_LOOP_RUNNERS = {(_OURS + "_worker/replay/wakeups.py", function) for function in ("run_forever", "_run_once")}
"""They are beneath all that any event loop does."""
_PASSER = _OURS + "_worker/effects/files/opening.py", "pass_or_use"
"""It is above a thread that waits in `os.read`."""
_LANE = _OURS + "_worker/concurrency/threads.py", "_work"
_MAX_EVENTS = 2000
"""Looking slows the code down, so it is given up after so many calls and returns, until next time."""


def only_passes_on(frame: FrameType) -> bool:
    return (frame.f_code.co_filename, frame.f_code.co_name) == _PASSER


def _is_engines(frame: FrameType) -> bool:
    file = frame.f_code.co_filename
    if (file, frame.f_code.co_name) in _LOOP_RUNNERS or only_passes_on(frame):
        return False
    return file.startswith((_OURS, "<frozen importlib.")) and not file.startswith(_AS_ANY_LIBRARY)


def is_in_steps_own_code(top: FrameType | None) -> bool:
    frame = top
    while frame and not _is_engines(frame):
        frame = frame.f_back
    return frame is not None and frame is not top and (frame.f_code.co_filename, frame.f_code.co_name) in _ENTRIES


def steps_own_frames(top: FrameType | None) -> list[FrameType]:
    """From the outermost, up to any call that it makes to the engine."""
    frames: list[FrameType] = []
    while top and (top.f_code.co_filename, top.f_code.co_name) not in _ENTRIES:
        frames = [] if _is_engines(top) else [top, *frames]
        top = top.f_back
    return frames if top else []


def at_next(frame: FrameType | None, act: Callable[[], object]) -> None:
    """Acts now if the thread, which stands at `frame`, is in its step's own code, and otherwise when it gets there."""
    events, keeper = 0, LocalsKeeper()

    def look(frame: FrameType, event: str, _argument: Any) -> None:
        nonlocal events
        events += 1
        is_there = is_in_steps_own_code(frame.f_back if event == "return" else frame)
        if is_there or events > _MAX_EVENTS:
            sys.setprofile(None)
        try:
            if is_there:
                act()
        finally:
            if keeper.is_refill_due(frame):
                _ = frame.f_locals

    if is_in_steps_own_code(frame):
        act()
    elif sys.getprofile() is None:
        sys.setprofile(look)


def is_any_thread_in(code: CodeType) -> bool:
    """A thread's ID would not tell, since the next to be started is given that of the last to have ended."""
    tops = current_frames()
    del tops[threading.get_ident()]
    return any(frame.f_code is code for top in tops.values() for frame, _ in traceback.walk_stack(top))


def _awaits_work(engines: FrameType) -> bool:
    return (engines.f_code.co_filename, engines.f_code.co_name) == _LANE or ref_futures.is_resolvers_rest(engines)


def busy_thread(parked: Collection[int], tops: dict[int, FrameType] | None = None) -> str | None:
    """The name of another thread that could not be carried. A library's, or an idle one of a pool, can."""
    tops = current_frames() if tops is None else tops
    tops.pop(threading.get_ident(), None)  # Or else this frame would hold itself, and its callers, in a cycle.
    for ident, top in tops.items():
        frame: FrameType | None = top
        while frame and (not _is_engines(frame) or frame.f_code.co_filename in _WRAPPERS):
            frame = frame.f_back
        if ident not in parked and not (frame and _awaits_work(frame)) and (frame or users_frames(top)):
            return next((each.name for each in threading.enumerate() if each.ident == ident), str(ident))
    return None
