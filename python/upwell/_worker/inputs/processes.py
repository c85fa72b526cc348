"""A `multiprocessing.Process` that user code starts has a tape of its own, which its parent logs once it has ended.

A replay starts it again, since it may answer by a queue, a pipe or shared memory. But it is given that tape, and so
reads what it read before and leaves out the changes that it made.

Children that run side by side and may have heard from one another have no tapes, since a replay may share out their
work differently.
"""

from __future__ import annotations

import contextlib
import functools
import io
import os
import sys
import weakref
from typing import Any

from upwell._native import Recorder, Tape
from upwell._recording import recall, record, site_of, unrecorded
from upwell._worker.imports import when_imported
from upwell._worker.inputs import (
    branches,
    clocks,
    commands,
    databases,
    disks,
    entropy,
    files,
    handles,
    http_clients,
    made,
    native_files,
    outside,
    responses,
    sites,
)

_TAPE = site_of("process")
_END = b"end of tape"
"""A child may be killed as it writes that."""
_TOOK_WORK, _TOOK_NONE = b"1", b"0"
"""The byte before it."""

_running: weakref.WeakKeyDictionary[Any, tuple[Any, io.FileIO]] = weakref.WeakKeyDictionary()
"""By each one's `Popen`, its branch and the file in which it will leave its tape."""
_children: weakref.WeakSet[Any] = weakref.WeakSet()
_accompanied: weakref.WeakSet[Any] = weakref.WeakSet()
"""Each has run beside another."""
_is_installed = _has_received = False


def install() -> None:
    global _is_installed
    _is_installed = True
    os.register_at_fork(after_in_child=_forget_parent)
    when_imported("multiprocessing.process", _adapt_processes)
    for method in "fork", "forkserver":
        when_imported(f"multiprocessing.popen_{method}", _watch_ends)


def _forget_parent() -> None:
    Recorder.mount(None)
    _running.clear()
    _children.clear()


def _adapt_processes(module: Any) -> None:
    real = module.BaseProcess.start

    def start(self: Any) -> None:
        is_users = sites.is_by(sys._getframe(1), sites.Author.USER) and "run" not in vars(self)
        if not is_users or not (branch := branches.start("process")):
            return real(self)  # type: ignore[no-any-return]
        past, file = branches.run_as(branch, _recall), io.FileIO(os.memfd_create("tape"))
        path = None if past else f"/proc/{os.getpid()}/fd/{file.fileno()}"
        self.run = functools.partial(_run, self, past, path, disks.remade())
        try:
            real(self)
            if others := [other for other in _children.copy() if other.returncode is None]:
                _accompanied.update([*others, self._popen])
            _children.add(self._popen)
        finally:
            del self.run
            if path and self._popen:
                _running[self._popen] = branch, file
            else:
                file.close()

    sites.replace(module.BaseProcess, "start", start)


def _recall() -> bytes:
    outside.touch()
    past = recall(_TAPE)
    return (outside.fetch(past[0]) if past else None) or b""


def _watch_ends(module: Any) -> None:
    real = module.Popen.poll

    def poll(self: Any, *args: Any, **keywords: Any) -> Any:
        status = real(self, *args, **keywords)
        if status is not None and (ended := _running.pop(self, None)):
            with ended[1] as file:
                branches.run_as(ended[0], _log, file.readall(), self in _accompanied)
        return status

    sites.replace(module.Popen, "poll", poll)


def _watch_connections(module: Any) -> None:
    """Pipes, queues and managers are all read through this."""
    real = module.Connection._recv_bytes

    def receive(*args: Any, **keywords: Any) -> Any:
        global _has_received
        _has_received = True
        return real(*args, **keywords)

    sites.replace(module.Connection, "_recv_bytes", receive)


def _has_empty_heap() -> bool:
    """`multiprocessing` keeps its heap mapped when the last `Value` in it has gone."""
    heap = (module := sys.modules.get("multiprocessing.heap")) and module.BufferWrapper._heap
    return bool(heap and heap._arenas and not any(heap._allocated_blocks.values()))


def _shares_memory(had_empty_heap: bool) -> bool:
    """Other than a semaphore's, or the engine's own."""
    harmless = [b"/sem.", b"/memfd:upwell", *([b"/pym-"] if had_empty_heap else [])]
    with open("/proc/self/maps", "rb") as maps:
        return any(b" rw-s " in line and not any(name in line for name in harmless) for line in maps)


def _log(tape: bytes, has_run_beside_another: bool) -> None:
    ending = _TOOK_NONE + _END if has_run_beside_another else _END
    if tape.endswith(ending) and Recorder.is_recording():
        record(_TAPE, outside.keep(tape[: -len(_TOOK_NONE + _END)]))
        outside.touch(len(tape))
        outside.save()


def _run(child: Any, past: bytes, path: str | None, remade: dict[str, str]) -> None:
    """In the child. It leaves its tape at `path` if it has changed anything."""
    global _has_received
    del child.run
    _has_received, had_empty_heap = False, _has_empty_heap()
    when_imported("multiprocessing.connection", _watch_connections)
    if not _is_installed:  # It was not forked.
        for source in clocks, entropy, files, native_files, databases, commands, responses, http_clients:
            source.install()
        os.register_at_fork(after_in_child=_forget_parent)
        disks.remade().update(remade)
    commands.is_child, saves, pid = True, outside.count_saves(), os.getpid()
    handles.has_left_a_map = False
    Recorder.mount(tape := Tape(past))
    try:
        child.run()
    finally:
        Recorder.mount(None)
        # What it has written to a map is written again, and so must be all that led up to that.
        if path and outside.count_saves() > saves and not handles.has_left_a_map and os.getpid() == pid:
            with unrecorded(), contextlib.suppress(OSError), open(path, "wb") as file:
                made.sync(made.unsynced())
                may_have_taken_work = _has_received or _shares_memory(had_empty_heap)
                file.write(bytes(tape.take()) + (_TOOK_WORK if may_have_taken_work else _TOOK_NONE) + _END)
