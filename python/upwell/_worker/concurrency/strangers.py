"""Notices a lock or a queue that the program shares with a *stranger*, which is a thread that takes no turns.

The engine has some, and every thread is one as it begins and ends. No record says when a stranger acts. So whatever the
two have both used is an escape, whichever comes second, and whether or not either has to wait.
"""

from __future__ import annotations

import functools
import sys
import weakref
from types import FrameType
from typing import Any

from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author
from upwell._worker.patching.user_code import Origin, origins
from upwell._worker.replay import escapes

_CAUSE = "it shares a lock or a queue with a thread that takes no turns"
_FINALIZE = weakref.finalize.__call__.__code__

used_in_turns: dict[int, weakref.ref[Any]] = {}
used_by_strangers: dict[int, weakref.ref[Any]] = {}
"""Both go by `id`, since to hash a thing would give it a number."""


def watch_thread() -> None:
    """For one that has had its last turn. Its variables are freed as it ends, which may run finalizers."""
    if sys.getprofile() is None:
        sys.setprofile(_look_at_call)


def _look_at_call(frame: FrameType, event: str, _argument: object) -> None:
    if event == "call" and (origins[frame.f_code.co_filename] is Origin.USER or frame.f_code is _FINALIZE):
        escapes.note("a thread has run a finalizer after its last turn")


def note_use_in_turn(thing: object) -> None:
    """By the user's code."""
    _note_use(thing, used_in_turns, used_by_strangers)


def note_use_by_stranger(thing: object) -> None:
    _note_use(thing, used_by_strangers, used_in_turns)


def note_use_by_library(thing: object, frame: FrameType | None) -> None:
    """In a turn. What the engine and the standard library lock for themselves tells the program nothing."""
    if id(thing) in used_by_strangers:
        while frame and origins[frame.f_code.co_filename] is Origin.WAITING:
            frame = frame.f_back
        if frame and sites.is_by(frame, Author.PACKAGE):
            escapes.note(_CAUSE)


def _note_use(thing: object, own: dict[int, weakref.ref[Any]], others: dict[int, weakref.ref[Any]]) -> None:
    key = id(thing)
    if key not in own:
        own[key] = weakref.ref(thing, functools.partial(own.pop, key))
    if key in others:
        escapes.note(_CAUSE)
