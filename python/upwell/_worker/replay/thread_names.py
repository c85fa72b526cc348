"""Code often tags its work with the name of its thread, which depends on the process's past and on a pool's races."""

from __future__ import annotations

import sys
import threading
import time
from typing import Any

from upwell._core.process import process
from upwell._core.recording import note_unrecorded, recall, replayed, site_of
from upwell._native import Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.patching.pool_threads import queue_and_initializer
from upwell._worker.replay.spawning import here
from upwell._worker.replay.timeouts import WakingClock

_OF_PIECE = site_of("name of a pool's thread")
_POOLS = "concurrent.futures.thread", "multiprocessing.pool"
_TIMEOUT_S, _POLL_S = 10.0, 0.001

_told = threading.local()
_holders: dict[tuple[int, str], tuple[int, bool]] = {}
"""By pool and name, the thread whose piece has been told that name, and whether it is the thread's own."""


def install() -> None:
    _record_numbering()
    _record_name_in_pool()
    when_imported("concurrent.futures.thread", _record_prefix)


def _is_in_task() -> bool:
    """An actor has its process to itself, and its threads take turns."""
    return process.actor is None or process.is_script


def _record_numbering() -> None:
    real = threading._newname  # type: ignore[attr-defined]

    def new_name(template: str) -> Any:
        if template.startswith("Dummy") and not _is_in_task() and here.logical_thread is None:
            return template % 0  # The engine's own threads begin at other moments in a replay.
        name, frame = real(template), sites.caller()
        return replayed(sites.at(frame, "thread", template), lambda: name) if frame and _is_in_task() else name

    sites.replace(threading, "_newname", new_name)


def _record_prefix(module: Any) -> None:
    real = module.ThreadPoolExecutor._counter

    def count() -> Any:
        number, frame = real(), sites.caller()
        return replayed(sites.at(frame, "executor"), lambda: number) if frame and _is_in_task() else number

    module.ThreadPoolExecutor._counter = staticmethod(count)


def _record_name_in_pool() -> None:
    """A task is told the truth, since it may keep things under that name, and has output snapshots in case its replay
    differs.

    In a script, and in the first release, a piece of work is told of the thread that it first had.
    """
    real: Any = vars(threading.Thread)["name"]

    def name(self: Any) -> Any:
        own, frame = real.fget(self), sys._getframe().f_back
        is_pooled = getattr(getattr(self, "_target", None), "__module__", None) in _POOLS
        if not is_pooled or self.ident != threading.get_ident() or not (input_stream := Recorder.input_stream()):
            return own
        pool, initializer = queue_and_initializer(self)
        if not frame or not _is_in_task() or not sites.is_by(frame, sites.Author.USER):
            return own
        if not process.is_script:
            note_unrecorded(input_stream.step)
        if callable(initializer):
            return own
        if getattr(_told, "question", None) != (question := (input_stream.step, input_stream.id, own)):
            give_back()
            _told.question = question
            _told.name = replayed(_OF_PIECE, lambda: own) if process.is_script else (recall(_OF_PIECE) or (own,))[0]
            _take((id(pool), _told.name), is_own=_told.name == own)
        return _told.name

    threading.Thread.name = real.getter(name)


def _take(key: tuple[int, str], *, is_own: bool) -> None:
    """What is kept under a thread's name is for one piece at a time. Only in a replay is a name not its own."""
    holder, clock = (threading.get_ident(), is_own), WakingClock()
    while (other := _holders.setdefault(key, holder)) != holder:
        if (is_own and other[1]) or clock.elapsed_s() > _TIMEOUT_S:
            return
        time.sleep(_POLL_S)
    _told.key = key


def give_back() -> None:
    """This thread's piece of work is over."""
    if key := vars(_told).pop("key", None):
        del _holders[key]
