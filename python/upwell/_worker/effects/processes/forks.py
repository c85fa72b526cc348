"""A `multiprocessing.Process` that user code starts has an input log of its own, which its parent logs once it has
ended.

A replay starts it again, since it may answer by a queue, a pipe or shared memory. But it is given that input log, and
so reads what it read before and leaves out the changes that it made.

Children that run side by side and may have heard from one another have no input logs, since a replay may share out
their work differently. Their parent takes a savepoint instead, once it has seen one end.
"""

from __future__ import annotations

import contextlib
import functools
import io
import os
import pickle
import sys
import weakref
from typing import Any

from upwell._core import child_notes, pauses
from upwell._core.process import process
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._native import InputLog, Nondeterminism, Recorder, memory_file
from upwell._worker.effects import clocks
from upwell._worker.effects.files import handles, native_files, opening
from upwell._worker.effects.network import http_clients, responses
from upwell._worker.effects.processes import child_changes, child_maps, cluster_children, commands, siblings
from upwell._worker.effects.sqlite import databases
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import (
    children,
    disks,
    entropy,
    input_streams,
    lost_folders,
    made,
    markers,
    open_transactions,
    outside,
    repeats,
)

_INPUT_LOG = site_of("process")
_HAS_JOINED_CLUSTER = site_of("process with a session")
_HAS_LASTING = site_of("process with a lasting change")
_END = b"end of tape"
"""A child may be killed as it writes that."""

_running: weakref.WeakKeyDictionary[Any, tuple[Any, io.FileIO]] = weakref.WeakKeyDictionary()
"""By each one's `Popen`, its input stream and the file in which it will leave its input log."""
_children: weakref.WeakSet[Any] = weakref.WeakSet()
_accompanied: weakref.WeakSet[Any] = weakref.WeakSet()
"""Each has run beside another."""
_is_installed = False
_in_snapshot: weakref.WeakSet[Any] = weakref.WeakSet()


def install() -> None:
    global _is_installed
    _is_installed = True
    child_maps.install()
    os.register_at_fork(after_in_child=_forget_parent)
    when_imported("multiprocessing.process", _adapt_processes)
    for method in "fork", "forkserver":
        when_imported(f"multiprocessing.popen_{method}", _watch_ends)


def note_snapshot() -> None:
    _in_snapshot.update(_running.copy())


def _forget_parent() -> None:
    Recorder.mount(None)
    Nondeterminism.before_first_output(lambda: None)  # The parent's listener would use the parent's session.
    _running.clear()
    _children.clear()
    if lost_folders.stocked:
        lost_folders.inherit(lost_folders.lost())


def _install_in_child() -> None:
    """Unless it was forked."""
    global _is_installed
    if not _is_installed:
        _is_installed = True
        for source in clocks, entropy, opening, native_files, databases, commands, responses, http_clients:
            source.install()
        os.register_at_fork(after_in_child=_forget_parent)


class _LostFolders:
    """Among a child's settings. One that is spawned is guarded as it unpickles them."""

    def __init__(self, lost: dict[str, lost_folders.Stock] | None = None) -> None:
        if lost:
            _install_in_child()
            lost_folders.inherit(lost)

    def __reduce__(self) -> tuple[Any, ...]:
        return _LostFolders, (lost_folders.lost(),)


def _adapt_processes(module: Any) -> None:
    real = module.BaseProcess.start

    def start_for_real(self: Any) -> None:
        started = cluster_children.prepare(self)
        if lost_folders.stocked and lost_folders.lost():
            self._config["upwell-lost-folders"] = _LostFolders()
        real(self)
        cluster_children.note_start(self._popen, started)

    def start(self: Any) -> None:
        child_changes.note_start()
        if process.mender and process.is_worker:
            process.mender.note_holder(pauses.CHILD)
        if made.on_delegation:
            made.on_delegation()
        is_users = sites.is_by(sys._getframe(1), sites.Author.USER) and "run" not in vars(self)
        if not is_users or not (input_stream := input_streams.start("process")):
            return start_for_real(self)
        if open_transactions.by_connection:
            open_transactions.compare_deed(sites.at(sys._getframe(1), outside.describe(getattr(self, "_args", ()))))
        if input_streams.run_as(input_stream, recall, _HAS_JOINED_CLUSTER):
            repeats.doubt()  # The output snapshot that followed its end may be in reserve.
        if input_streams.run_as(input_stream, recall, _HAS_LASTING):
            markers.note_lasting(_HAS_LASTING, is_logged=True)
        past, file = input_streams.run_as(input_stream, _recall), io.FileIO(memory_file("tape"))
        path = None if past else f"/proc/{os.getpid()}/fd/{file.fileno()}"
        self.run = functools.partial(_run, self, past, path, disks.remade())
        try:
            start_for_real(self)
            if others := [other for other in _children.copy() if other.returncode is None]:
                _accompanied.update([*others, self._popen])
            _children.add(self._popen)
        finally:
            del self.run
            if path and self._popen:
                _running[self._popen] = input_stream, file
            else:
                file.close()

    sites.replace(module.BaseProcess, "start", start)


def _recall() -> bytes:
    outside.touch()
    past = recall(_INPUT_LOG)
    return (outside.fetch(past[0]) if past else None) or b""


def _watch_ends(module: Any) -> None:
    real = module.Popen.poll

    def poll(self: Any, *args: Any, **keywords: Any) -> Any:
        status = real(self, *args, **keywords)
        if status is not None:
            cluster_children.note_end(self)
        if status is not None and (ended := _running.pop(self, None)):
            with ended[1] as file:
                report = file.readall()
            if report.endswith(_END):
                input_log, may_have_heard, paths, has_joined_cluster, has_lasting = pickle.loads(report)
                if has_lasting:
                    input_streams.run_as(ended[0], _log_lasting)
                if has_joined_cluster:
                    input_streams.run_as(ended[0], _log_joining)
                if has_input_log := input_log is not None and not (may_have_heard and self in _accompanied):
                    input_streams.run_as(ended[0], _log, input_log)
                if not has_input_log or self in _in_snapshot:
                    commands.save_past_child(paths)
        return status

    sites.replace(module.Popen, "poll", poll)


def _log_joining() -> None:
    if Recorder.is_recording():
        record(_HAS_JOINED_CLUSTER, None)
        outside.save()


def _log_lasting() -> None:
    """With no cluster nothing follows a child's system calls, so this is the only word of that."""
    if Recorder.is_recording() and not Recorder.is_durable():
        record(_HAS_LASTING, None)
        markers.note_lasting(_HAS_LASTING, is_logged=False)
        outside.save()


def _log(input_log: bytes) -> None:
    if Recorder.is_recording():
        record(_INPUT_LOG, outside.keep(input_log))
        outside.touch(len(input_log))
        outside.save()


def _run(child: Any, past: bytes, path: str | None, remade: dict[str, str]) -> None:
    """In the child. It leaves its input log at `path` if it has changed anything."""
    del child.run
    _install_in_child()
    child_notes.pass_to_commands()
    disks.remade().update(remade)
    if path:
        siblings.begin()
    children.is_child, saves, pid = True, outside.count_saves(), os.getpid()
    handles.has_left_a_map = children.has_lasting = False
    Recorder.mount(input_log := InputLog(past))
    try:
        child.run()
    finally:
        Recorder.mount(None)
        has_joined_cluster = bool(process.attachment)  # As a driver, whose calls no replay would leave out.
        if (
            path
            and (outside.count_saves() > saves or handles.has_left_a_map or has_joined_cluster)
            and os.getpid() == pid
        ):
            with unrecorded(), contextlib.suppress(OSError), io.BufferedWriter(io.FileIO(path, "w")) as file:
                made.sync(made.unsynced())
                paths = [it for it in made.by_this_work_item() if it != path]
                # What it has written to a map is written again, and so must be all that led up to that.
                entries = None if handles.has_left_a_map or has_joined_cluster else bytes(input_log.take())
                report = entries, siblings.may_have_heard(), paths, has_joined_cluster, children.has_lasting
                file.write(pickle.dumps(report) + _END)
