"""A thread keeps its IDs through a restore, but a replay in a new process has others.

Nothing can stand in for them, since a thread's handle is an address. So a work item is saved when it first asks for
one.
"""

from __future__ import annotations

import dis
import logging
import sys
import threading
import weakref
from collections.abc import Callable
from types import FrameType
from typing import Any

from upwell._core.process import process
from upwell._native import Nondeterminism, Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author

_NAMES_IN_A_QUESTION = 3
"""At most, as in `threading.main_thread().ident`."""

save_soon: Callable[[FrameType], None] | None = None

_saved: weakref.WeakKeyDictionary[threading.Thread, bytes] = weakref.WeakKeyDictionary()
"""For each thread, the task that has been saved with it. An actor has its process to itself."""


def install() -> None:
    Nondeterminism.watch_thread_ids(_is_programs, lambda: _note(sys._getframe(1)))
    for name in "ident", "native_id":
        _watch_attribute(name)
    logging.LogRecord.thread = property(_of_record, lambda it, ident: vars(it).update(thread=ident))  # type: ignore[assignment]


def _is_programs(filename: str) -> bool:
    return sites.author_of(filename) in (Author.PACKAGE, Author.USER)


def _watch_attribute(name: str) -> None:
    real: Any = vars(threading.Thread)[name]

    def read(self: threading.Thread) -> Any:
        if (frame := sys._getframe().f_back) and _is_programs(frame.f_code.co_filename):
            _note(frame, self)
        return real.fget(self)

    setattr(threading.Thread, name, real.getter(read))


def _of_record(record: logging.LogRecord) -> Any:
    if "thread" not in vars(record):
        raise AttributeError("thread")
    if (frame := sys._getframe().f_back) and _is_programs(frame.f_code.co_filename):
        _note(frame)
    return vars(record)["thread"]


def _note(frame: FrameType, thread: threading.Thread | None = None) -> None:
    if not (save_soon and Recorder.is_recording() and (input_stream := Recorder.input_stream())) or sites.only_compares(
        frame
    ):
        return
    thread, work_item = thread or threading.current_thread(), b"" if process.actor else input_stream.step
    if _saved.get(thread) != work_item and not Recorder.is_replaying() and not sites.is_importing(frame):
        if _is_for_the_c_library(frame):
            return
        _saved[thread] = work_item
        save_soon(frame)


def _is_for_the_c_library(frame: FrameType) -> bool:
    """As in `pthread_kill(get_ident(), ...)`, which shows it to nobody. A savepoint there would repeat that signal."""
    steps = (it for it in dis.get_instructions(frame.f_code) if it.offset < frame.f_lasti and it.opcode in dis.hasname)
    return any(it.argval.startswith("pthread_") for it in list(steps)[-_NAMES_IN_A_QUESTION - 1 :])
