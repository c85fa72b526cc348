"""What a worker starts ends with it, so that a replay never meets the child of an earlier run.

This module says what is to last instead, since no replay would start it again: what a command has left running once the
code has seen that end, and what was let go of before a checkpoint or a task's end. See `crates/link/src/leftovers.rs`.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import posix
import sys
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from upwell._core.process import process
from upwell._core.recording import site_of, unrecorded
from upwell._native import ChildChanges, Leftovers
from upwell._worker.effects.processes import cluster_children, commands, forks, pools, segments
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import disks
from upwell._worker.replay.children import has_children

has_started = False
"""A process has been started since the last task or checkpoint."""
_running: dict[int, weakref.ref[Any]] = {}
"""Each `Popen` that has not been seen to end, by the number of its command."""
_names: dict[int, int | None] = {}
"""Of the same commands, if they are an actor's. Each stands for the actor and the words."""
_begun_anew: set[int] = set()
"""The names of those that this worker has started in order to bring its actor back."""
_numbers = itertools.count(1)
may_carry_children = True
"""As of the last snapshot."""
_swept_by = _reaped = 0
_started_s = 0.0
_STARTING_UP_S = 10.0


def install() -> None:
    """Before any other shim, so that these see only the commands that are really run."""
    real_system = os.system

    @functools.wraps(real_system)
    def system(command: Any) -> int:
        with _command() as number:
            status = real_system(command)
        Leftovers.release_command(number)
        return status

    for module in os, posix:
        vars(module).update(system=system)
    os.register_at_fork(before=_note_start, after_in_parent=Forks.note)
    when_imported("subprocess", _adapt)
    when_imported("asyncio.base_subprocess", _adapt_transports)


def begin_worker() -> None:
    global has_started, _reaped
    has_started, _reaped = False, Leftovers.reaped_faults()  # Its own fork has counted as a start.
    Leftovers.begin_worker()
    process.snapshot_hooks.append(_Snapshots())


def end_task() -> None:
    Leftovers.release_set_apart()
    _release_unkept(Leftovers.release_all_but)


@unrecorded()
def pass_checkpoint(release: Callable[[list[int]], None] = Leftovers.release_all_but) -> None:
    """Native code starts processes too, of which the only sign is a child that is there or has been waited for."""
    global _reaped
    before, _reaped = _reaped, Leftovers.reaped_faults()
    if has_started or _reaped != before or has_children():
        _release_unkept(release)


def _release_unkept(release: Callable[[list[int]], None]) -> None:
    """The code that started them will not run again. One whose `Popen` is kept is for its keeper to start anew."""
    global has_started
    has_started = False
    for number, reference in list(_running.items()):
        if (popen := reference()) is None or popen in sys.modules["subprocess"]._active:
            _running.pop(number, None)
            if name := _names.pop(number, None):
                Leftovers.release_as(number, name)
    release(list(_running))


class Forks:
    """A delta would have all of a new fork's pages, where an image stores them once with its parent's."""

    _count = 0

    def __init__(self) -> None:
        self._seen = Forks._count

    @staticmethod
    def note() -> None:
        Forks._count += 1

    def call_for_base(self) -> bool:
        """Since this was last asked."""
        seen, self._seen = self._seen, Forks._count
        return seen != self._seen and has_children()


class _Snapshots:
    """An image holds a worker's descendants, and their daemons. Once they have all ended, it lets go of those."""

    def before_snapshot(self) -> list[int]:
        global may_carry_children
        if has_children():
            may_carry_children = Leftovers.is_tree_whole()
            may_carry_children &= ChildChanges.are_caught() or not pools.may_be_changing_outside()
            if may_carry_children:
                commands.note_snapshot()
                forks.note_snapshot()
        else:
            may_carry_children = True
            pass_checkpoint(Leftovers.release_orphans_but)
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            cluster_children.note_restore()
        ChildChanges.settle_in()
        for number, reference in list(_running.items()) if is_restored else ():
            if popen := reference():
                Leftovers.mark_restored(popen.pid, number)


@unrecorded()
def may_be_starting_up() -> bool:
    """A replay from such a moment would be told by its log that the child was ready, and might not find it so."""
    return 0 <= time.monotonic() - _started_s < _STARTING_UP_S and has_children()


def _note_start() -> None:
    """The first time, an earlier run may have died here together with all that could have swept up after it."""
    global has_started, _swept_by, _started_s
    with unrecorded():
        has_started, _started_s = True, time.monotonic()
    if _swept_by != (worker := Leftovers.worker()) and worker:
        _swept_by = worker
        Leftovers.sweep()


@contextlib.contextmanager
def _command() -> Iterator[int]:
    _note_start()
    Leftovers.begin_command(number := next(_numbers))
    try:
        yield number
    finally:
        Leftovers.begin_command(0)


def _claim_name(words: Any) -> int | None:
    """An actor that starts a command again as it is being brought back takes the first for lost, so that is ended."""
    if not (actor := process.actor) or process.is_script:
        return None
    name = site_of(actor.id, words)
    if actor.is_being_rebuilt() and name not in _begun_anew and not segments.is_trial and not disks.is_debugging():
        _begun_anew.add(name)
        Leftovers.end_named(name)
    return name


def _release(number: int) -> None:
    if _running.pop(number, None):
        _names.pop(number, None)
        Leftovers.release_command(number)


def _adapt(subprocess: Any) -> None:
    execute, handle_end = subprocess.Popen._execute_child, subprocess.Popen._handle_exitstatus

    @functools.wraps(execute)
    def executing(self: Any, words: Any, *args: Any, **keywords: Any) -> None:
        name = _claim_name(words)
        with _command() as number:
            execute(self, words, *args, **keywords)
        _names[number] = name
        self._upwell_number, _running[number] = number, weakref.ref(self)

    @functools.wraps(handle_end)
    def ending(self: Any, *args: Any, **keywords: Any) -> None:
        handle_end(self, *args, **keywords)
        # `subprocess` also collects those that the code has dropped, which a replay does start again.
        if _running and sys._getframe(2).f_code.co_name not in ("_cleanup", "__del__"):
            _release(getattr(self, "_upwell_number", 0))

    subprocess.Popen._execute_child, subprocess.Popen._handle_exitstatus = executing, ending


def _adapt_transports(module: Any) -> None:
    exited = module.BaseSubprocessTransport._process_exited

    @functools.wraps(exited)
    def exiting(self: Any, status: int) -> None:
        _release(getattr(self._proc, "_upwell_number", 0))
        exited(self, status)

    module.BaseSubprocessTransport._process_exited = exiting
