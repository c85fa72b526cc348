"""What a handle knows about its actor. It is plain data, so that holding a handle never needs the actor's class."""

from __future__ import annotations

import functools
import inspect
import pickle
from collections.abc import Callable
from typing import Any, NamedTuple

from upwell._signature import Parameters, Signature, parameters_of

METHOD_OPTIONS = "__upwell_method_options__"
STREAMING = -1
"""The number of returns of a generator that was not given one."""

_CACHED_INTERFACES = 1024


class ActorExit(SystemExit):
    """Ends the actor in which it is raised, for good."""


def _terminate(_instance: object) -> None:
    raise ActorExit


BUILT_IN_METHODS: dict[str, Callable[..., Any]] = {
    "__ray_ready__": lambda _instance: True,
    "__ray_call__": lambda instance, function, /, *args, **kwargs: function(instance, *args, **kwargs),
    "__ray_terminate__": _terminate,
}


class Method(NamedTuple):
    signature: Signature
    returns: int


class Interface(NamedTuple):
    encoded: bytes
    class_name: str
    methods: dict[str, Method]

    @staticmethod
    def of(cls: type) -> Interface:
        methods: dict[str, tuple[Parameters, int]] = {}
        for name, member in inspect.getmembers(cls, _is_method):
            if inspect.iscoroutinefunction(member) or inspect.isasyncgenfunction(member):
                raise NotImplementedError(f"Upwell does not support async actors, and {cls.__name__}.{name} is async.")
            takes_self = not inspect.ismethod(member) and not isinstance(
                inspect.getattr_static(cls, name), staticmethod
            )
            usual = STREAMING if inspect.isgeneratorfunction(member) else 1
            returns = getattr(member, METHOD_OPTIONS, {}).get("num_returns", usual)
            methods[name] = parameters_of(member, skip_self=takes_self), returns
        methods["__init__"] = _constructor_parameters(cls), 0
        return decode(pickle.dumps((cls.__name__, methods)))


def _is_method(member: object) -> bool:
    # Decorators such as functools.cache give objects that are not functions, but wrap one.
    return (
        inspect.isfunction(member) or inspect.ismethod(member) or inspect.isfunction(getattr(member, "__wrapped__", 0))
    )


def _constructor_parameters(cls: Any) -> Parameters:
    if cls.__init__ is object.__init__ and cls.__new__ is object.__new__:
        return ()
    return parameters_of(cls.__init__, skip_self=True)


@functools.lru_cache(_CACHED_INTERFACES)
def decode(encoded: bytes) -> Interface:
    class_name, described = pickle.loads(encoded)
    methods = {
        name: Method(Signature(f"{class_name}.{name}", parameters), returns)
        for name, (parameters, returns) in (dict.fromkeys(BUILT_IN_METHODS, (None, 1)) | described).items()
    }
    return Interface(encoded, class_name, methods)


class ActorSettings(NamedTuple):
    """What an actor's own process needs to know. It goes before the constructor's arguments, and into checkpoints."""

    interface: bytes
    deterministic: bool
    name: str | None
    checkpoint_every_call: bool
