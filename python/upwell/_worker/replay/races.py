"""No record has the order in which threads change the memory that they share. So a work item that has had two gets
output snapshots.

The one exception is a *waiter*: a thread that a task's own code keeps in order to wait for refs, and that hands each
result over by releasing a lock. Whoever waits for that lock cannot tell when it woke.
"""

from __future__ import annotations

import _queue
import _thread
import gc
import os
import sys
import threading
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any

from upwell._core import objects
from upwell._core.process import attached, process
from upwell._core.recording import recall, record, site_of
from upwell._native import AppendRun, Races, Recorder, TaskContext, TaskTurns
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author
from upwell._worker.replay import locks
from upwell._worker.replay.contents import lock_for_real, unlock_for_real
from upwell._worker.replay.spawning import here

_WAITS = objects.get.__code__, objects.wait.__code__
_INHERITED = site_of("inherited")
_COUNTS_AT_ONCE = site_of("a daemon thread counts from its start")
_MAX_LOOKS, _LOOK_GAP_S = 400, 0.005
_MAX_LINES = 32
"""Of the user's, between a waiter's start and its first wait."""


class _Here(threading.local):
    is_programs = False
    """Otherwise it is one of the engine's threads, or has been started by one."""


_here = _Here()
waiters: set[int] = set()
_suspects: set[_Trial] = set()
"""Of the threads that have yet to pass as waiters, or have failed to."""


def install() -> None:
    _here.is_programs = True
    os.register_at_fork(after_in_child=Races.forget_threads)


def _is_programs() -> bool:
    return _here.is_programs or here.logical_thread is not None


def note() -> None:
    if _is_programs():
        Races.note()


def note_change() -> None:
    """Ahead of one to the outside. When a trial ends depends on timing, and every run must compare the same writes. So
    it waits for those that are under way. Any thread that is no waiter by then may come first in a replay."""
    if _suspects and (Races.has_any() or not all(it.may_pass() for it in list(_suspects))):
        Races.set_has_any(True)
        Races.note()


def has_suspects() -> bool:
    return bool(_suspects)


def is_harmless(thread: threading.Thread) -> bool:
    """tqdm's only draws progress bars again. A queue's feeder only writes to a pipe, which interception sees."""
    return thread.name.startswith(("upwell", "QueueFeederThread")) or type(thread).__module__ == "tqdm._monitor"


def prelude(starter: FrameType | None, *, is_daemon: bool, takes_turns: bool = False) -> Callable[[], None] | None:
    """What a thread that is being started must do first, if anything. It must then call `end_thread` last."""
    if not _is_programs():
        return None
    if takes_turns and TaskTurns.are_on():
        return _begin_racer
    is_traced = threading.gettrace() or threading.getprofile()
    if is_daemon and process.actor is None and starter and sites.is_by(starter, Author.USER) and not is_traced:
        note_waiters()
        trial = _Trial()
        if Recorder.decide(_COUNTS_AT_ONCE, not Recorder.is_replaying()):  # 0.3.0's logs lack the flag.
            _suspects.add(trial)
            AppendRun.revoke_permits()
        return trial.begin
    Races.note()
    locks.follow_waits()
    return _begin_racer


def note_waiters() -> None:
    """A replay that differs may do so for their order, and must then fail rather than mix two runs."""
    if Recorder.is_replaying():
        TaskContext(attached().session).report_read_afresh()


def note_inheritance() -> None:
    """No record has the order in which tasks came to this worker either. A replay, on a clean one, must be told."""
    Races.set_has_any(True)
    _for_all_threads(record, True)


def recall_inheritance() -> bool:
    return bool(_for_all_threads(recall))


def _for_all_threads(use: Callable[..., Any], *entry: Any) -> Any:
    if not (input_stream := Recorder.input_stream()):
        return None
    outer = Recorder.enter(input_stream.sibling(_INHERITED))
    try:
        Recorder.note_change_site(_INHERITED)
        return use(_INHERITED, *entry)
    finally:
        Recorder.enter(outer)


def is_librarys(starter: FrameType) -> bool:
    while starter.f_back and sites.is_by(starter, Author.ENGINE):
        starter = starter.f_back
    return sites.is_by(starter, Author.PACKAGE)


def begin_late() -> None:
    """For a thread that has only waited so far."""
    Races.note()
    _begin_racer()


def end_thread() -> None:
    sys.settrace(None)
    sys.setprofile(None)
    waiters.discard(threading.get_ident())
    _suspects.difference_update([it for it in list(_suspects) if it.ident == threading.get_ident()])
    Races.end_thread()


def _begin_racer() -> None:
    _here.is_programs = True
    if process.actor is None:  # An actor's output snapshots never end.
        Races.follow_thread()


def _has_lock_to_release(frame: FrameType) -> bool:
    """One that is held, in a local variable of the user's or an attribute of one."""
    frames = [it for it, _ in traceback.walk_stack(frame) if sites.is_by(it, Author.USER)]
    values = [value for it in frames for value in it.f_locals.values()]
    parts = gc.get_referents(*values)
    values += *parts, *gc.get_referents(*(it for it in parts if type(it) is dict))
    return any(type(it) is _thread.LockType and it.locked() for it in values)


class _Trial:
    """Until it waits for a ref, a waiter calls only the user's own functions, and takes one piece of work."""

    _lines = _takes = 0
    ident: int | None = None
    _awaited: Any = None
    """The queue from which it is taking its work."""

    def __init__(self) -> None:
        self._verdict = _thread.allocate_lock()
        lock_for_real(self._verdict)

    def may_pass(self) -> bool:
        """It waits for the verdict, unless the thread has nothing to do. A waiter waits for no other."""
        is_waiter, idle_looks = threading.get_ident() in waiters, 0
        for _ in range(_MAX_LOOKS):
            if lock_for_real(self._verdict, True, 0 if is_waiter else _LOOK_GAP_S):
                unlock_for_real(self._verdict)
                return self not in _suspects
            idle_looks = idle_looks + 1 if self._awaited and self._awaited.empty() else 0
            if is_waiter or idle_looks > 1 or self.ident == threading.get_ident():
                break
        return is_waiter

    def begin(self) -> None:
        _here.is_programs = True
        self.ident = threading.get_ident()
        sys.settrace(self._look)
        sys.setprofile(self._look)

    def _look(self, frame: FrameType, event: str, callee: Any) -> Any:
        is_waiting = frame.f_code in _WAITS
        if Races.is_collecting() or (not is_waiting and self._is_idle(frame, event, callee)):
            return self._look
        sys.settrace(None)
        sys.setprofile(None)
        if not (is_waiting and self._takes and _has_lock_to_release(frame)):
            unlock_for_real(self._verdict)
            locks.follow_waits()
            return Races.follow_thread()
        waiters.add(threading.get_ident())
        _suspects.discard(self)
        unlock_for_real(self._verdict)
        return Races.begin_waiter()

    def _is_idle(self, frame: FrameType, event: str, callee: Any) -> bool:
        if not sites.is_by(frame, Author.USER):
            return not self._lines and (frame.f_globals is vars(threading) or sites.is_by(frame, Author.ENGINE))
        self._lines += event == "line"
        if event == "c_call":
            self._takes += 1
            is_take = callee.__name__ == "get" and isinstance(getattr(callee, "__self__", None), _queue.SimpleQueue)
            self._awaited = callee.__self__ if is_take else None
            return is_take and self._takes == 1
        self._awaited = None
        return self._lines <= _MAX_LINES
