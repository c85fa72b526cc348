"""What a handle knows about its actor. It is plain data, so that holding a handle never needs the actor's class."""

from __future__ import annotations

import functools
import inspect
import pickle
import types
from collections.abc import Callable
from typing import Any, NamedTuple

from upwell._remote import extras
from upwell._remote.option_parsing import Options
from upwell._remote.signature import Parameters, Signature, parameters_of

METHOD_OPTIONS = "__upwell_method_options__"

_CACHED_INTERFACES = 1024
_DESCRIPTION_LIMIT = 200
_OPTIONS_OF_CALLS = "allow_out_of_order_execution", "max_pending_calls", "max_task_retries"


class ActorExit(SystemExit):
    """Ends the actor in which it is raised, for good."""

    REASON = "it ended itself, by exit_actor() or __ray_terminate__"


def _terminate(_instance: object) -> None:
    raise ActorExit


BUILT_IN_METHODS: dict[str, Callable[..., Any]] = {
    "__ray_ready__": lambda _instance: True,
    "__ray_call__": lambda instance, function, /, *args, **kwargs: function(instance, *args, **kwargs),
    "__ray_terminate__": _terminate,
}

_LATER_METHODS = {"_QueueActor": ("get", "put", "empty", "full")}
"""What our own actors have gained since their first release. A replay compares interfaces, so these are left out."""
_LATER_THAN_0_2 = {"_QueueActor": ("empty", "full")}
"""That release had no such list, so its histories have the others."""


def method_of(instance: Any, cls: type, name: str) -> Any:
    """The class's method, even if the instance has a field of the same name."""
    found = getattr(cls, name, None)
    if found is None and name in BUILT_IN_METHODS:
        return functools.partial(BUILT_IN_METHODS[name], instance)
    bound: Any = getattr(instance, name)
    if type(bound) is types.MethodType and bound.__func__ is found and bound.__self__ is instance:
        return bound
    member = inspect.getattr_static(type(instance), name, bound)
    return member.__get__(instance, type(instance)) if member is not bound and hasattr(member, "__get__") else member


def description_of(instance: Any) -> str | None:
    """Its `repr`, if its class has one of its own that works."""
    cls: Any = type(instance)
    if cls.__repr__ is object.__repr__ or instance is None:
        return None
    try:
        text = " ".join(repr(instance).split())
    except Exception:
        return None
    return text if len(text) <= _DESCRIPTION_LIMIT else f"{text[:_DESCRIPTION_LIMIT]}..."


class Method(NamedTuple):
    signature: Signature
    options: Options
    is_generator: bool


class Interface(NamedTuple):
    encoded: bytes
    class_name: str
    methods: dict[str, Method]
    is_async: bool
    options: Options
    """What the options of one actor say about all of its calls."""

    @staticmethod
    def of(cls: type, left_out: dict[str, Any] = _LATER_METHODS) -> Interface:
        methods: dict[str, tuple[Parameters, Options, bool]] = {}
        later = left_out.get(cls.__name__, ()) if cls.__module__.startswith("upwell.") else ()
        members = [it for it in inspect.getmembers(cls, _is_method) if it[0] not in later]
        for name, member in members:
            takes_self = not inspect.ismethod(member) and not isinstance(
                inspect.getattr_static(cls, name), staticmethod
            )
            options = getattr(member, METHOD_OPTIONS, {})
            is_generator = extras.is_generator(member) or extras.is_generator(inspect.unwrap(member))
            extras.returns_of(options, is_generator)
            methods[name] = parameters_of(member, skip_self=takes_self), options, is_generator
        methods["__init__"] = _constructor_parameters(cls), {}, False
        is_async = any(extras.is_async(member) for _, member in members)
        return decode(pickle.dumps((cls.__name__, methods, is_async, {})))

    def encode_for(self, options: Options, concurrency: extras.Concurrency | None, is_scarce: bool) -> bytes:
        """The interface of one actor of the class. It `is_scarce` if others may want its name or resources."""
        own: Options = {name: options[name] for name in _OPTIONS_OF_CALLS if name in options}
        own |= {"groups": list(concurrency.limits)} if concurrency else {}
        own |= {"is_scarce": True} if is_scarce else {}
        return pickle.dumps((*pickle.loads(self.encoded)[:-1], own)) if own else self.encoded


def as_in_0_2(cls: type) -> Interface | None:
    """The interface that 0.2.0 recorded for one of our own actors, if that was another."""
    is_ours = cls.__name__ in _LATER_THAN_0_2 and cls.__module__.startswith("upwell.")
    return Interface.of(cls, _LATER_THAN_0_2) if is_ours else None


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
    class_name, described, is_async, options = pickle.loads(encoded)
    undescribed = *BUILT_IN_METHODS, *_LATER_METHODS.get(class_name, ())
    methods = {
        name: Method(Signature(f"{class_name}.{name}", parameters), *rest)
        for name, (parameters, *rest) in (dict.fromkeys(undescribed, (None, {}, False)) | described).items()
    }
    return Interface(encoded, class_name, methods, is_async, options)


class ActorSettings(NamedTuple):
    """What an actor's own process needs to know. It goes before the constructor's arguments, and into checkpoints."""

    interface: bytes
    deterministic: bool
    name: str | None
    checkpoint: str
    concurrency: extras.Concurrency | None
    restarts_after_exit: bool
    """It was given `max_restarts`, so `sys.exit()` counts as a crash."""
    keeps_no_history: bool = False
    """It is never replayed or checkpointed: a restart runs its constructor again."""
    description: str | None = None
    """Its `repr` as its constructor left it, which goes before what it prints."""
    must_be_exact: bool = False
    """It was given `on_divergence="fail"`."""
