"""Records what a task or a call reads from outside itself, so that a replay is given the same.

Inputs are kept by *site*: a number for a place in the code and for what is read there, the same in every process.
"""

from __future__ import annotations

import copy
import functools
import hashlib
import pickle
import sys
import threading
from collections.abc import Callable
from types import FunctionType
from typing import Any, ParamSpec, TypeVar, cast

from upwell._core import upcalls
from upwell._core.process import process, thread
from upwell._native import AppendRun, CoveredChanges, Nondeterminism, ProtectedMaps, Recorder

P = ParamSpec("P")
T = TypeVar("T")

told: dict[tuple[str, Any], Any] = {}
"""Where this task or actor has been told that it runs, now or before it was recovered, by kind and by value."""
_ever_told: dict[str, Any] = {}
"""By kind, what any step of this process was told last. A cache may have kept it for later ones."""
has_told_former = False
"""Its code may know it for another process, which it has replayed or is an image of."""


def unrecorded(*, saves: bool | None = None) -> _Unrecorded:
    """Keeps what this thread reads from clocks, entropy and files out of the cluster's log. It is also a decorator.

    A replay reads those afresh. In case they decide a call, an item or a reply, an actor's process is saved with that.
    So is a task's, but encrypted by a key that no disk has if it has read anything here but clocks and the status of
    files, since that may be a secret. `saves=True` says that it is none. `saves=False` spares the cost for what decides
    nothing.
    """
    is_engines = sys._getframe(1).f_globals.get("__name__", "").startswith("upwell.")
    return _Unrecorded() if is_engines else _UsersUnrecorded(saves)


class _Pause(threading.local):
    hides_nondeterminism = False
    """The innermost `unrecorded` is an actor's own."""


pause = _Pause()
after_pause: list[Callable[[], None]] = []
"""Each is called as an actor's own outermost `unrecorded` ends."""
step_with_unrecorded: bytes | None = None
"""The last that has read something which a replay reads afresh."""
step_with_timings: bytes | None = None
"""The last that has done so for what decides nothing. It may write that down."""
open_blocks: list[None] = []
"""One for each of the user's `unrecorded` that any thread is in."""
_UNRECORDED = "it uses unrecorded()"


def note_unrecorded(step: bytes) -> None:
    global step_with_unrecorded
    step_with_unrecorded = step
    AppendRun.revoke_permits()
    if process.actor is None:
        CoveredChanges.note_reading_afresh()
    Nondeterminism.note()


class _Unrecorded:
    """Not a generator, which would keep a function that it decorates from being pickled."""

    _is_users = False

    def __enter__(self) -> None:
        hides_nondeterminism = self._is_users and process.actor is not None and not process.is_script
        self._before = (
            Recorder.set_paused(True),
            Nondeterminism.set_ignored(not hides_nondeterminism),
            pause.hides_nondeterminism,
        )
        pause.hides_nondeterminism = hides_nondeterminism

    def __exit__(self, *_: object) -> None:
        was_paused, was_ignored, pause.hides_nondeterminism = self._before
        Recorder.set_paused(was_paused)
        Nondeterminism.set_ignored(was_ignored)

    def __call__(self, function: Callable[P, T]) -> Callable[P, T]:
        @functools.wraps(function)
        def call(*args: P.args, **keywords: P.kwargs) -> T:
            with copy.copy(self):
                return function(*args, **keywords)

        return call


class _UsersUnrecorded(_Unrecorded):
    _is_users = True
    _saves: bool | None = None
    """The first release's pickles lack it."""

    def __init__(self, saves: bool | None = None) -> None:
        self._saves = saves

    def __enter__(self) -> None:
        global step_with_timings
        self._step = input_stream.step if (input_stream := Recorder.input_stream()) else thread.run and thread.run.id
        open_blocks.append(None)
        upcalls.note_escape(_UNRECORDED)  # Even what decides nothing may shift the turns.
        Recorder.note_unrecorded()
        if self._saves is False:
            step_with_timings = self._step
        elif self._step:
            note_unrecorded(self._step)
        super().__enter__()
        if self._step and not self._saves:
            Nondeterminism.watch_for_secrets(True)

    def __exit__(self, *_: object) -> None:
        if self._step and not self._saves:
            Nondeterminism.watch_for_secrets(False)
        if self._saves is not False:
            Nondeterminism.note()
            ProtectedMaps.close()  # The next store may rest on what was read.
        # It may come to name a file, or be written to one. But by default a task's next attempt is to read afresh.
        if self._saves or (self._saves is None and process.actor):
            Nondeterminism.take_for_draw()
        super().__exit__()
        upcalls.note_escape(_UNRECORDED)
        del open_blocks[-1:]
        for listener in () if pause.hides_nondeterminism else after_pause:
            listener()


PAUSING = [it.__code__ for kind in (_Unrecorded, _UsersUnrecorded) for it in (kind.__enter__, kind.__exit__)]
"""The code that pauses and resumes a thread's recording."""


class Exemption:
    """How much of what a thread does interception leaves unnoted. A stand-in for a module's function has `INPUTS`."""

    NONE, INPUTS, LOADING, ALL = range(4)


def exempted(function: Callable[P, T], exemption: int = Exemption.ALL) -> Callable[P, T]:
    """For the engine's own work, and for a stand-in that records all that it does. Interception notes none of its
    calls."""
    return cast("Callable[P, T]", Nondeterminism.exempted(function, exemption))


def with_exempted_methods(cls: type[T]) -> type[T]:
    """Those that others call."""
    for name, method in list(vars(cls).items()):
        if isinstance(method, FunctionType) and (name == "__init__" or not name.startswith("_")):
            setattr(cls, name, exempted(method))
    return cls


def site_of(*parts: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(parts).encode(), digest_size=8).digest(), "little")


def recall(site: int) -> tuple[Any] | None:
    entry = Recorder.recall(site)
    return None if entry is None else (pickle.loads(entry),)


def record(site: int, value: T) -> T:
    Recorder.record(site, pickle.dumps(value))
    return value


def replayed(site: int, read: Callable[[], T]) -> T:
    """What `read` gave at this point of an earlier attempt, or else what it gives now."""
    if not Recorder.is_recording():
        return read()
    past = recall(site)
    return past[0] if past else record(site, read())


def replayed_aside(site: int, present: T) -> T:
    """As `replayed`, for what a replay may not ask for, since a library has cached it."""
    past = Recorder.recall_or_record_aside(site, entry := pickle.dumps(present))
    return present if past is None or past == entry else pickle.loads(past)


def locate(kind: str, site: int, ask: Callable[[], T]) -> T:
    """As `replayed`, for a PID or the like."""
    global has_told_former
    if not Recorder.is_recording():
        return ask()
    present = None if (past := recall(site)) else ask()
    if past or not Recorder.is_replaying():
        location = past[0] if past else record(site, present)
    else:
        is_told = (kind, _ever_told.get(kind)) in told and not process.actor
        location = record(site, _ever_told[kind] if is_told else _inherited(kind, present))
    Recorder.discount_input()
    has_told_former |= location != present
    _ever_told[kind] = location
    known: T = told.setdefault((kind, location), location)
    return known


def repeat_locations() -> bool:
    """For a task on a used worker. Returns whether its earlier attempts had the same."""
    return all(_inherited(kind, location) == location for kind, location in _ever_told.copy().items())


def _inherited(kind: str, present: T) -> T:
    return replayed_aside(_site_of_inherited(kind), present)


@functools.cache
def _site_of_inherited(kind: str) -> int:
    return site_of("inherited", kind)


def is_own(kind: str, location: str) -> bool:
    """Whether this very string came from `locate`, and so means "here". An equal one means what it says."""
    return told.get((kind, location)) is location
