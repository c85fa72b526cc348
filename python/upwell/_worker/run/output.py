"""Sends what user code prints to its driver, in whole lines. It is shown once all that it may show is saved."""

from __future__ import annotations

import io
import os
import sys
import threading
from typing import TYPE_CHECKING, Any, Literal

from upwell._core.marks import Mark
from upwell._core.process import process, thread
from upwell._native import Nondeterminism
from upwell._worker.replay import outside
from upwell._worker.replay.spawning import here
from upwell._worker.run import print_places

if TYPE_CHECKING:
    from upwell._native import Session

_Stream = Literal["stdout", "stderr"]

_LINE_LIMIT_BYTES = 64 << 10

_savepoints_left = 3
"""Most libraries draw once, and output snapshots would slow every later output. But a savepoint stalls its print."""


class Output:
    """Takes over `sys.stdout` and `sys.stderr`.

    What is written to their descriptors is read by the node, and reaches the driver that way.
    """

    def __init__(self, session: Session) -> None:
        self._session = session
        self.driver = ""
        """Who hears from threads that have no step."""
        self.owner = ""
        """The actor's class, if there is one."""
        self.unfinished: dict[tuple[int, _Stream], bytes] = {}
        """Each thread's partial line."""
        sys.stdout, sys.stderr = (
            io.TextIOWrapper(_Sink(self, stream, descriptor), "utf-8", "backslashreplace", write_through=True)
            for stream, descriptor in (("stdout", 1), ("stderr", 2))
        )

    def write(self, stream: _Stream, data: bytes) -> None:
        if thread.run and thread.run.finished:
            return
        key = threading.get_ident(), stream
        data = self.unfinished.pop(key, b"") + data
        end = data.rfind(b"\n") + 1
        if len(data) > _LINE_LIMIT_BYTES or data.find(b"\r", end) >= 0:  # A progress bar is whole as it is.
            end = len(data)
        if end < len(data):
            self.unfinished[key] = data[end:]
        if end:
            self._send(stream, data[:end])

    def finish_lines(self) -> None:
        for stream in ("stdout", "stderr"):
            if rest := self.unfinished.pop((threading.get_ident(), stream), None):
                self._send(stream, rest)

    def _send(self, stream: _Stream, data: bytes) -> None:
        run, place = thread.run or process.task_run, None
        if notes := None if run and run.is_rerun else Mark.notes:
            is_own_thread = run is thread.run
            place = (
                print_places.of(run).next(run.id, data, is_own_thread=is_own_thread)
                if run
                else print_places.in_turn(data)
            )
        if is_repeated():
            return
        is_drawn, driver = needs_output_snapshot(), thread.run.driver if thread.run else self.driver
        source = f"{self.owner or thread.label or 'worker'} pid={os.getpid()}"
        outside.send_background_inputs()
        text = data.decode(errors="replace")
        if notes:
            notes.printed(driver, place, (1 + (stream == "stderr"), source), text, is_drawn)
        else:
            self._session.print(driver, stream, source, text, is_drawn)


def is_repeated() -> bool:
    """Whether this thread is replaying what is known to have been shown."""
    logical_thread = here.logical_thread
    return bool(thread.run.finished if thread.run else logical_thread and logical_thread.part.turns)


def needs_output_snapshot() -> bool:
    """Whether the next print may show what native code has drawn. The process may be a restored one by then."""
    global _savepoints_left
    if not Nondeterminism.take_draw_for_print():
        return False
    if _savepoints_left and threading.current_thread() is threading.main_thread():
        _savepoints_left -= 1
        Nondeterminism.save_ahead()
        if not Nondeterminism.has_drawn():
            return False
    process.begin_output_snapshots()
    return True


class _Sink(io.RawIOBase):
    def __init__(self, output: Output, stream: Any, descriptor: int) -> None:
        self.name = f"<{stream}>"
        self._output = output
        self._stream = stream
        self._descriptor = descriptor
        self._pid = os.getpid()
        process.snapshot_hooks.append(self)

    def before_snapshot(self) -> list[int]:
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        self._pid = os.getpid()

    def write(self, data: Any) -> int:
        if os.getpid() != self._pid:  # User code has forked, and the child has no session.
            return os.write(self._descriptor, data)
        self._output.write(self._stream, bytes(data))
        return len(data)

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor
