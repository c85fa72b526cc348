"""Stops the step that `upwell replay` is running again, and hands it to pdb."""

from __future__ import annotations

import contextlib
import os
import pdb
import sys
import threading
from types import FrameType, TracebackType
from typing import TYPE_CHECKING, Any

from upwell._core import errors
from upwell._core.process import thread
from upwell._core.recording import unrecorded
from upwell._worker.patching.sites import Author, is_by
from upwell._worker.replay.disks import REPLAY_VARIABLE

if TYPE_CHECKING:
    from upwell._native import Run

MODE, _STEP = os.environ[REPLAY_VARIABLE].split()


class Debugger(pdb.Pdb):
    """What it reads, and what is typed at its prompt, takes nothing from the step's recorded inputs."""

    def __init__(self) -> None:
        # A process that has come back from an image has the streams of a worker.
        streams: Any = (open(it, mode, 1, closefd=False) for it, mode in ((0, "r"), (1, "w")))  # noqa: SIM115
        stdin, stdout = streams
        super().__init__(stdin=stdin, stdout=stdout, skip=["upwell", "upwell.*"], nosigint=True, readrc=False)
        # As pdb does, but another user may have left one in the working directory.
        for path in os.path.expanduser("~/.pdbrc"), ".pdbrc":
            with contextlib.suppress(OSError), open(path, encoding="utf-8") as file:
                if os.fstat(file.fileno()).st_uid == os.geteuid():
                    self.rcLines.extend(file)
        self.use_rawinput = sys.stdin is not None and sys.stdin.isatty()

    def interaction(self, frame: FrameType | None, traceback: Any) -> None:
        with unrecorded():
            super().interaction(frame, traceback)

    def do_quit(self, arg: str) -> bool:
        os._exit(1)

    do_q = do_exit = do_EOF = do_quit


def set_trace(*_: object, **_keywords: object) -> None:
    """What `breakpoint()` does."""
    with unrecorded():
        debugger = Debugger()
    debugger.set_trace(sys._getframe(1))


def stop_at_first_line() -> None:
    def trace(frame: FrameType, event: str, argument: object) -> Any:
        run, caller = thread.run, frame.f_back
        if run is None or run.id.hex() != _STEP or caller is None or is_by(frame, Author.ENGINE):
            return None
        # The function may have been given another name, but then it is the first that is called with the arguments.
        is_named = frame.f_code.co_name in (run.label, "__init__" if run.kind == "constructor" else None)
        if not is_named and frame.f_code is not getattr(thread.function, "__code__", None):
            return None
        threading.settrace(None)
        with unrecorded():
            debugger = Debugger()
        debugger.set_trace(frame)
        return frame.f_trace

    threading.settrace(trace)
    sys.settrace(trace)


def handle_error(run: Run, error: BaseException) -> None:
    """Does not return if this is the step that is being debugged."""
    if run.id.hex() != _STEP:
        return
    sys.settrace(None)
    with unrecorded():
        os.write(2, errors.user_traceback(error).encode(errors="replace"))
        if MODE != "run":
            debugger, traceback = Debugger(), _without_engine(error.__traceback__)
            debugger.reset()
            debugger.interaction(None, traceback or error.__traceback__)
    os._exit(1)


def _without_engine(traceback: TracebackType | None) -> TracebackType | None:
    links = []
    while traceback:
        links.append(traceback)
        traceback = traceback.tb_next
    for link in reversed(links):
        if not is_by(link.tb_frame, Author.ENGINE):
            traceback = TracebackType(traceback, link.tb_frame, link.tb_lasti, link.tb_lineno)
    return traceback
