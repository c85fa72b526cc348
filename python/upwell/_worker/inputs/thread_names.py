"""Code often tags its work with the name of its thread, which depends on the process's past and on a pool's races."""

from __future__ import annotations

import sys
import threading
from typing import Any

from upwell._native import Recorder
from upwell._process import process
from upwell._recording import replayed, site_of
from upwell._worker.imports import when_imported
from upwell._worker.inputs import sites

_OF_PIECE = site_of("name of a pool's thread")
_POOLS = "concurrent.futures.thread", "multiprocessing.pool"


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
    """A piece of work is told of the thread that it first had."""
    real: Any = vars(threading.Thread)["name"]
    told = threading.local()

    def name(self: Any) -> Any:
        own, frame = real.fget(self), sys._getframe().f_back
        is_pooled = getattr(getattr(self, "_target", None), "__module__", None) in _POOLS
        if not is_pooled or self.ident != threading.get_ident() or not (branch := Recorder.branch()):
            return own
        if not frame or not _is_in_task() or not sites.is_by(frame, sites.Author.USER):
            return own
        if getattr(told, "question", None) != (question := (branch.step, branch.id, own)):
            told.question, told.name = question, replayed(_OF_PIECE, lambda: own)
        return told.name

    threading.Thread.name = real.getter(name)
