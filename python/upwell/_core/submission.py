"""How arguments travel, and how submissions share a wait."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable
from types import FunctionType
from typing import TYPE_CHECKING, Any, NoReturn

from upwell._core.classes import Source
from upwell._core.process import attached, process
from upwell._core.serialization import dumps, read, unpicklable
from upwell._native import Batch, ObjectRef, pickle_simple, unpickle_all, unpickle_simple
from upwell.exceptions import RaySystemError

if TYPE_CHECKING:
    from upwell._native import Incoming, Outgoing

_MAX_PUTS = 1024

_puts_with_handles: dict[bytes, None] = {}


def has_handles(payload: Outgoing) -> bool:
    """Or refs to values that this process has put, and that have any."""
    return type(payload) is tuple and any(ref._is_actor or ref._id in _puts_with_handles for ref in payload[3])


def needs_handles(needs: list[ObjectRef[Any]]) -> bool:
    return bool(_puts_with_handles) and any(ref._id in _puts_with_handles for ref in needs)


def note_put(ref: ObjectRef[Any], payload: Outgoing) -> None:
    if process.is_worker and has_handles(payload):
        _puts_with_handles[ref._id] = None
        if len(_puts_with_handles) > _MAX_PUTS:
            _puts_with_handles.pop(next(iter(_puts_with_handles.copy())), None)


def pack(label: str, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[Outgoing, list[ObjectRef[Any]]]:
    """The pickled arguments, and the top-level refs that were taken out of them.

    The commonest call is just its tuple. Any other is a list: the values, the keywords of the last few, and the places
    that the refs' values fill.
    """
    needs: list[ObjectRef[Any]] = []
    if not kwargs and (simple := pickle_simple(args)):
        return simple, needs
    for value in args:
        if type(value) is ObjectRef:
            needs.append(value)
    call: Any = args
    if needs or kwargs:
        values = [*args, *kwargs.values()]
        needs = [value for value in values if type(value) is ObjectRef]
        places = [place for place, value in enumerate(values) if type(value) is ObjectRef]
        for place in places:
            values[place] = None
        call = [values, list(kwargs), places]
    try:
        return dumps(call), needs
    except Exception as error:
        raise unpicklable(f"an argument of {label}", error) from error


def unpack(payload: Incoming, needed: list[Incoming]) -> tuple[Any, dict[str, Any]]:
    try:
        if type(payload) is bytes and type(simple := unpickle_simple(payload)) is tuple:
            return simple, {}
        call: Any = read(payload, Source.ARGUMENT) if payload else ()  # The engine itself calls an actor's hooks.
        if type(call) is tuple:
            for value in call:  # For a few arguments, a loop takes a third of the time of a `map`.
                if type(value) is FunctionType and process.actor:
                    process.actor.note_functions(call)
                    break
            return call, {}
        values, keywords, places = call
        simple_values = unpickle_all(needed)
        for place, value in zip(places, simple_values or needed, strict=False):  # A claim to a name may follow.
            values[place] = value if simple_values else read(value, Source.REF_ARGUMENT)
    except Exception as error:
        raise RaySystemError(f"An argument could not be unpickled: {error!r}") from error
    if process.actor and FunctionType in map(type, values):
        process.actor.note_functions(values)
    positional = len(values) - len(keywords)
    return values[:positional], dict(zip(keywords, values[positional:], strict=True))


class _Batch(Batch, contextlib.ContextDecorator):
    pass


# On eight machines at ea776e26 this made 138,000 tasks a second, where a plain loop made 559
# (journal/first-comparison.md). It is not the default because a ref is then returned before it is saved. Use it round a
# loop of many submissions. See journal/baseline.md.
def batch() -> _Batch:
    """Lets this thread's submissions share one wait for the log, at the end of the block.

    Inside, `remote()` and `put()` return at once and their work starts, but their refs are provisional: they are sure
    to survive a failure only after the block, or after `ref.hex()`. `get` and `wait` work as usual.
    """
    return _Batch(attached().session)


class Remote:
    """What functions, classes and methods have in common."""

    def _remote(self: Any, args: Iterable[Any] | None = None, kwargs: Any = None, **options: Any) -> Any:
        """The older spelling of `.options(...).remote(...)`."""
        return self.options(**options).remote(*(args or ()), **(kwargs or {}))

    def bind(self, /, *args: Any, **kwargs: Any) -> NoReturn:
        raise NotImplementedError("Upwell does not support bind(), which belongs to ray.dag. Use remote().")


def submit_many(remote: Callable[..., Any], iterables: tuple[Iterable[Any], ...], kwargs: dict[str, Any]) -> list[Any]:
    if not iterables:
        raise TypeError("remote_many() takes an iterable for each positional parameter, as map() does.")
    calls = list(zip(*iterables, strict=True))
    with batch():
        return [remote(*args, **kwargs) for args in calls]
