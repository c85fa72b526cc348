"""For your own tests: would this actor be the same after a recovery?"""

from __future__ import annotations

import os
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

from upwell._core import errors
from upwell._core.code import Code, Parcel
from upwell._core.objects import get
from upwell._core.process import attached
from upwell._core.serialization import received
from upwell._core.structural_diff import Leaf, describe, differing_paths, leaves
from upwell._decorator import remote
from upwell._native import InputLog, Recorder
from upwell._worker.checkpoint.pickle import actor_state, origins
from upwell._worker.effects import randomness

if TYPE_CHECKING:
    from upwell._native import ObjectRef

__all__ = ["ReplayDiverged", "check_replay"]

_REPLY = "reply"


class ReplayDiverged(AssertionError):
    """A recovered actor would differ.

    Attributes:
        restored_after: how many calls the checkpoint came after.
        call: the place in `calls` of the first that went otherwise. None if the restored state already differed.
        what: a path that begins with "reply" or "self", such as "self.scores[3]".
    """

    def __init__(self, message: str, restored_after: int = 0, call: int | None = None, what: str = "") -> None:
        super().__init__(message)
        self.restored_after, self.call, self.what = restored_after, call, what


def check_replay(
    actor_class: Any,
    calls: Iterable[Sequence[Any]],
    *,
    args: Sequence[Any] = (),
    kwargs: dict[str, Any] | None = None,
    restores: int = 8,
    ignore: Iterable[str] = (),
) -> None:
    """Raises `ReplayDiverged` unless an actor that is restored part of the way through `calls` goes on just the same.

    >>> check_replay(Counter, [("add", 1), ("add", 2), ("total",)], args=[10])

    The calls run once, with checkpoints at up to `restores` places. Each checkpoint is then restored in a new process,
    which runs the calls that follow it. The plain data in each reply and in the instance is compared, except under
    the paths in `ignore`. What an extension's objects keep inside shows only by its effects.

    Unlike a real replay this repeats what the actor submits, so give it helpers that have no state. Its methods must
    not be `async def` or generators. The class may be plain, or have had `@remote`.
    """
    cls = getattr(actor_class, "__ray_actor_class__", actor_class)
    script = [(name, tuple(arguments)) for name, *arguments in calls]
    places = sorted({len(script) * turn // restores for turn in range(restores)})
    code = [Code(cls).ref(attached())]
    prober: Any = remote(_Probe)
    first, saved, input_logs = get(prober.remote(code, script, list(ignore)).run.remote(args, kwargs or {}, places))
    for place in reversed(places):  # The shortest way to go wrong is the easiest to understand.
        if isinstance(saved[place], str):
            raise ReplayDiverged(f"{cls.__name__} cannot be checkpointed after {place} calls: {saved[place]}", place)
        again = get(prober.remote(code, script, list(ignore)).replay.remote(saved[place], place, input_logs))
        for done, (before, after) in enumerate(zip(first[place:], again, strict=True), place):
            call = done - 1 if done > place else None
            if what := _difference(before, after, is_call=call is not None):
                when = "at once" if call is None else f"at call {call}, {script[call][0]}()"
                how = describe(what, before, after)
                message = f"Restored after {place} calls, {cls.__name__} diverged {when}: {how}."
                raise ReplayDiverged(message, place, call, what)


def _difference(before: dict[str, Leaf], after: dict[str, Leaf], *, is_call: bool) -> str | None:
    return next((what for what in differing_paths(before, after) if is_call or not what.startswith(_REPLY)), None)


class _Probe:
    """Holds the instance in a process of its own, which has none of the globals that another's calls have set."""

    def __init__(self, code: list[ObjectRef[Any]], script: list[tuple[str, tuple[Any, ...]]], ignore: list[str]):
        self._code, self._script, self._ignore = code, script, ignore

    def __upwell_save__(self) -> Any:
        return self._code, self._script, self._ignore

    def __upwell_restore__(self, saved: Any) -> None:
        self._code, self._script, self._ignore = saved

    def run(self, args: Sequence[Any], kwargs: dict[str, Any], places: list[int]) -> Any:
        """What was seen before the first call and after each, the checkpoints or why not, and each call's inputs."""
        randomness.seed(os.urandom(16))
        self._instance = self._load()(*args, **kwargs)
        seen, saved = [self._look(None)], {}
        input_logs = [InputLog() for _ in self._script]
        for done in range(len(self._script) + 1):
            if done in places:
                saved[done] = self._checkpoint()
            seen += [self._call(input_logs[done], *call) for call in self._script[done : done + 1]]
        return seen, saved, [input_log.take() for input_log in input_logs]

    def replay(self, checkpoint: Any, done: int, input_logs: list[bytes]) -> list[dict[str, Leaf]]:
        self._instance = actor_state.revive(self._load(), self._checkpointer.load(checkpoint))
        rest = zip(input_logs[done:], self._script[done:], strict=True)
        return [self._look(None), *(self._call(InputLog(input_log), *call) for input_log, call in rest)]

    def _load(self) -> Any:
        used_modules = frozenset(origins.later_modules())
        cls, definitions = Parcel.of(*attached().session.get(self._code, None)).unpack()
        self._checkpointer = actor_state.Checkpointer(cls, self._code[0], definitions, used_modules)
        self._checkpointer.begin(uses_pickles=True)
        return cls

    def _checkpoint(self) -> Any:
        try:
            return received(self._checkpointer.save(actor_state.state_of(self._instance)))
        except Exception as error:
            return str(error)

    def _call(self, input_log: InputLog, name: str, args: tuple[Any, ...]) -> dict[str, Leaf]:
        method = getattr(self._instance, name)
        Recorder.mount(input_log)
        try:
            return self._look(method(*args))
        except Exception as error:
            return self._look(f"a raised {type(errors.root_cause(error)).__name__}")
        finally:
            Recorder.mount(None)

    def _look(self, reply: Any) -> dict[str, Leaf]:
        ignore = set(self._ignore)
        return leaves(_REPLY, reply, ignore) | leaves("self", self._instance, ignore)
