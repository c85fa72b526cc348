"""A parent's side of the children that may use the cluster: see `_core/child_notes.py`."""

from __future__ import annotations

import collections
import contextlib
import ctypes
import functools
import itertools
import os
import posix
import shlex
import threading
import weakref
from collections.abc import Iterator
from typing import Any

from upwell._core import child_notes
from upwell._core.child_notes import Place
from upwell._core.process import process, thread
from upwell._core.reachable_refs import refs_within
from upwell._core.recording import exempted, recall, record, site_of, unrecorded
from upwell._native import ObjectRef, Recorder
from upwell._worker.effects import terminals
from upwell._worker.patching import sites
from upwell._worker.replay import children, disks, entropy, notices, outside, repeats
from upwell.exceptions import OutcomeUnknownError

_PLACE = site_of("a child's place")
_OTHER_FORKERS = "multiprocessing.popen_fork", "subprocess"
_WAITS = "wait", "waitpid", "waitid", "wait3", "wait4"
_MAX_CHILDREN = 256

Started = tuple[Place | None, int, list[ObjectRef[Any]]]
"""With the count of restores at its start, and the refs that are held for it."""

_running: weakref.WeakKeyDictionary[Any, Started] = weakref.WeakKeyDictionary()
"""By each one's `Popen`."""
_commands: weakref.WeakSet[Command] = weakref.WeakSet()
_of_step: dict[bytes | None, collections.deque[Place]] = {}
"""The latest children, other than commands, of the last step to start one."""
_starting = threading.local()
"""Its `place` is that of the command which this thread is starting."""


def begin_worker() -> None:
    """After `nondeterminism.begin`, so that a fork's wait for the log saves its token."""
    os.environ.pop(child_notes.VARIABLE, None)  # A command may have started this node.
    _watch_waits()
    os.register_at_fork(before=_prepare_fork, after_in_parent=lambda: vars(child_notes.forking).clear())


def spawning(real: Any) -> Any:
    """`posix_spawn` is a bare fork that goes straight on to a command."""

    def spawn(path: Any, words: Any, variables: Any, /, **options: Any) -> Any:
        if getattr(_starting, "place", None) or not (process.is_worker and (asker := outside.asker())):
            return real(path, words, variables, **options)
        _place_fork(sites.at(asker[0], "a fork's place"))
        if place := vars(child_notes.forking).pop("place", None):
            outside.save()
        return real(path, words, _with_place(variables, place), **options)

    return spawn


def _prepare_fork() -> None:
    frame = sites.caller(past=terminals.forkpty.__code__) if process.is_worker else None
    if frame and frame.f_globals.get("__name__") not in _OTHER_FORKERS:
        _place_fork(sites.at(frame, "a fork's place"))


@exempted
def _place_fork(site: int) -> None:
    try:
        if (place := _place_at(site, 0)) and (input_stream := Recorder.input_stream()):
            child_notes.forking.place = place._replace(step=input_stream.step.hex())
    except OutcomeUnknownError:  # A fork goes on whatever its hooks raise.
        notices.refuse("a child's tasks", "its child process had submitted tasks, and would submit them again")


def _place_at(site: int, depth: int) -> Place | None:
    """None if nothing is recorded, or if the child is to make its calls again regardless."""
    if not (Recorder.is_recording() and Recorder.is_durable()) or disks.is_debugging() or not (driver := _driver()):
        return None
    past = recall(site)
    place = Place(driver, past[0] if past else record(site, entropy.real_urandom(12).hex()), depth)
    kinds = list(place.notes()) if past else []
    if any(it.startswith(child_notes.CALLS) for it in kinds):
        notices.refuse("a child's calls", child_notes.REASON)
        return None
    if kinds:
        repeats.allow("a child process that submits tasks")
    if (step := _step()) not in _of_step:
        _of_step.clear()
    _of_step.setdefault(step, collections.deque(maxlen=_MAX_CHILDREN)).append(place)
    return place


def _driver() -> str | None:
    if thread.run:
        return thread.run.driver
    return process.actor.driver if process.actor else process.task[1] if process.task else None


def _watch_waits() -> None:
    """From the start, since code may have one of these in hand by the time that it forks."""
    for name in _WAITS:
        wait = _checking(getattr(os, name))
        for module in os, posix:
            setattr(module, name, wait)


def _checking(real: Any) -> Any:
    @functools.wraps(real)
    def wait(*args: Any, **keywords: Any) -> Any:
        ending = real(*args, **keywords)
        if outside.restores and _of_step and process.is_worker and ending and ending[0]:
            _check_forks()
        return ending

    return wait


@exempted
def _check_forks() -> None:
    input_stream, driver = Recorder.input_stream(), _driver()
    if input_stream and driver and Place(driver, input_stream.step.hex(), 0).notes(child_notes.REFUSED):
        notices.refuse("a child's calls", child_notes.REASON)


@exempted
def prepare(child: Any) -> Started:
    """Ahead of its start."""
    if not process.is_worker:
        child_notes.pass_on(child)
        return None, 0, []
    if place := _place_at(_PLACE, len(child._identity)):
        child._config[child_notes.KEY] = tuple(place)
    return place, outside.restores, refs_within(child)


def note_start(popen: Any, started: Started) -> None:
    if started[0] or started[2]:
        _running[popen] = started


def note_end(popen: Any) -> None:
    place, restores, _ = _running.pop(popen, (None, 0, []))
    if place and restores != outside.restores and place.notes(child_notes.REFUSED):
        notices.refuse("a child's calls", child_notes.REASON)


class Command:
    """One that may use the cluster. It is made in every attempt, and ahead of the save that precedes its start."""

    def __init__(self, site: int, *, is_logged: bool) -> None:
        self._place: Place | None = None
        self._step, self._restores = _step(), outside.restores
        self._past = past = recall(site := site_of(_PLACE, site))
        if process.is_worker and Recorder.is_durable() and (past or not is_logged) and (driver := _driver()):
            token = past[0] if past else record(site, exempted(entropy.real_urandom)(12).hex())
            self._place = None if disks.is_debugging() else Place(driver, token, 0)

    @contextlib.contextmanager
    def starting(self) -> Iterator[None]:
        if self._place and (self._past or self._restores != outside.restores) and self._has_note(child_notes.CALLS):
            notices.refuse("a child's calls", child_notes.REASON)
            self._place = None
        _starting.place = self._place
        _commands.add(self)
        try:
            yield
        finally:
            _starting.place = None

    def note_end(self) -> None:
        _commands.discard(self)
        if self._restores != outside.restores and self._has_note(child_notes.REFUSED):
            notices.refuse("a child's calls", child_notes.REASON)

    @unrecorded()
    def _has_note(self, kind: str) -> bool:
        return bool(self._place and self._place.notes(kind))


def _step() -> bytes | None:
    return input_stream.step if (input_stream := Recorder.input_stream()) else None


def environment_for(given: Any) -> Any:
    """Of the command that this thread is starting."""
    return _with_place(given, getattr(_starting, "place", None))


def _with_place(given: Any, place: Place | None) -> Any:
    """One that is given a bare environment keeps it."""
    if not place:
        return given
    variables = _native_environment() if given is None else {os.fsencode(name): it for name, it in given.items()}
    if given is not None and not any(it == b"PATH" or it.startswith(b"UPWELL_") for it in variables):
        return given
    return variables | {child_notes.VARIABLE.encode(): place.as_variable()}


def _native_environment() -> dict[bytes, bytes]:
    """`os.environ` lacks what `putenv` and native code have set."""
    entries: Any = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.pythonapi, "environ")
    parts = (bytes(it).partition(b"=") for it in itertools.takewhile(bool, entries or ()))
    return {name: value for name, _, value in parts if name}


def for_shell(line: Any) -> Any:
    """The same for `os.system`."""
    if not (place := getattr(_starting, "place", None)):
        return line
    return os.fsencode(f"export {child_notes.VARIABLE}={shlex.quote(place.as_variable())}; ") + os.fsencode(line)


@unrecorded()
def note_restore() -> None:
    """Before the children go on. A command of an open step must not go on to a driver that has made its calls.

    One that an actor has kept from an earlier call is a server, which may well have to announce itself again.
    """
    if thread.run and children.has_children():
        step = thread.run.id
        for place in *_of_step.get(step, ()), *(it._place for it in _commands if it._place and it._step == step):
            for key in place.notes(child_notes.CALLS):
                place.notes(child_notes.STALE, key.removeprefix(child_notes.CALLS), b"")
