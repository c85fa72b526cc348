"""Commands that read what a worker writes to their pipes, as an encoder does. They finish once their input ends.

In plain Python that is at the exit, which they outlive. A worker's commands end with it, so it waits for them.
"""

from __future__ import annotations

import contextlib
import os
import stat
import sys
import time
from collections.abc import Iterator
from typing import Any

from upwell._core import procfs
from upwell._core.recording import unrecorded
from upwell._native import read_without_yielding
from upwell._worker.replay import children

_MAX_WAIT_S = 25.0
"""The node waits a little longer."""
_MAX_IDLE_S, _MAX_IDLE_WRITER_S = 1.0, 5.0
"""One that has not computed for so long is taken for a server."""
_TICK_S = 0.01


def find() -> list[Any]:
    """Their `Popen`s."""
    helpers = (reference() for reference in list(children.helpers.data))  # type: ignore[attr-defined]
    return [it for it in helpers if it and it.returncode is None and it.stdin]


@unrecorded()
def finish(commands: list[Any]) -> None:
    for command in commands:
        with contextlib.suppress(OSError):
            command.stdin.close()
    began_s = worked_s = time.monotonic()
    has_written = False
    while commands := [it for it in commands if it.poll() is None]:
        time.sleep(_TICK_S)
        now_s = time.monotonic()
        pids = [pid for it in commands for pid in _tree(it.pid)]
        is_writing = any(map(_is_writing, pids))
        # One that answers by a pipe, and has no file, may just be spinning on the end of its input.
        if (is_writing or not all(it.stdout for it in commands)) and any(map(_is_running, pids)):
            worked_s = now_s
        has_written |= is_writing
        if now_s > min(began_s + _MAX_WAIT_S, worked_s + (_MAX_IDLE_WRITER_S if has_written else _MAX_IDLE_S)):
            for command in commands:
                print(f"{command.args} has outlasted its input, and is ended with its worker.", file=sys.stderr)
            return


def _tree(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(OSError):  # It has ended.
        for child in procfs.children(pid):
            yield from _tree(child)


def _is_running(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return procfs.Stat.parse(read_without_yielding(f"/proc/{pid}/stat")).state in b"RD"
    return False


def _is_writing(pid: int) -> bool:
    """It has a file open for that."""
    with contextlib.suppress(OSError):
        links = (f"/proc/{pid}/fd/{number}" for number in procfs.descriptors(pid))
        return any(os.lstat(it).st_mode & stat.S_IWUSR and _is_named_file(os.stat(it)) for it in links)
    return False


def _is_named_file(status: os.stat_result) -> bool:
    return stat.S_ISREG(status.st_mode) and status.st_nlink > 0
