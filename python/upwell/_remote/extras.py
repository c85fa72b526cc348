"""What the options of a task, an actor or a method ask of the engine and of the worker, beyond a plain run."""

from __future__ import annotations

import functools
import inspect
import pickle
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple

import cloudpickle

from upwell._remote.option_parsing import DEFAULT_RETRIES, Options

if TYPE_CHECKING:
    from upwell._native import Template

DEFAULT_GROUP = ""
EVERY_CALL = "every_call", "pickle_every_call"
_DEFAULT_ASYNC_CONCURRENCY = 1000
_CACHED_CALL_OPTIONS = 256
_UNLIMITED = -1


class CallOptions(NamedTuple):
    """How a worker is to run one task or call."""

    retry_on: bytes | None = None
    """The classes of the exceptions that are worth another attempt, pickled."""
    retries: int = 0
    yields: str | None = None
    """For a generator: "streaming", "dynamic", or "fixed" if it has a number of returns."""
    backpressure: int | None = None
    max_calls: int = 0
    """-1 is for no limit, even with a GPU."""
    group: str = DEFAULT_GROUP
    saves_every_output: bool = False
    """Only a task has it. An actor may run an earlier release, which takes no more fields than the others."""

    def encode(self) -> bytes:
        return b"" if self == CallOptions() else pickle.dumps(self[: None if self.saves_every_output else -1])

    @staticmethod
    @functools.lru_cache(_CACHED_CALL_OPTIONS)
    def decode(encoded: bytes | None) -> CallOptions:
        return CallOptions(*pickle.loads(encoded)) if encoded else CallOptions()


class Concurrency(NamedTuple):
    """How the calls of an actor overlap."""

    is_async: bool
    limits: dict[str, int]
    """How many may run at once in each group."""


def is_generator(function: Callable[..., Any]) -> bool:
    return inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function)


def is_async(function: Callable[..., Any]) -> bool:
    return inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function)


def portable(options: Options) -> Options:
    """The same as plain data, which can be unpickled where the user's exception classes cannot."""
    retry_on = options.get("retry_exceptions")
    if isinstance(retry_on, list | tuple):
        return options | {"retry_exceptions": cloudpickle.dumps(tuple(retry_on))}
    return options


def returns_of(options: Options, generator: bool) -> int:
    """How many results the engine is to expect."""
    asked = options.get("num_returns", 1)
    if isinstance(asked, int):
        return asked
    if not generator:
        raise ValueError(
            f"num_returns={asked!r} can only be used with generator functions (functions that use 'yield'). "
            "The decorated function is not a generator function."
        )
    return 1


def keeps_gpu_worker(options: Options) -> bool:
    """Otherwise a worker ends with its task, since only so does a process give back its memory on a GPU."""
    return bool(options.get("num_gpus")) and "max_calls" in options


def for_task(template: Template, options: Options, generator: bool) -> Template:
    call_options = _call_options(portable(options), generator, options.get("max_retries", DEFAULT_RETRIES))
    call_options = call_options._replace(saves_every_output=options.get("checkpoint") == "every_output")
    if keeps_gpu_worker(options):
        call_options = call_options._replace(max_calls=call_options.max_calls or _UNLIMITED)
    return template.with_extra_options(call_options=call_options.encode(), is_paced=_is_paced(call_options))


def for_call(template: Template, own: Options, actors: Options, generator: bool) -> Template:
    """`actors` has what the actor's options say about all of its calls."""
    call_options = _call_options(own, generator, (actors | own).get("max_task_retries", 0))
    if call_options.group not in actors.get("groups", [DEFAULT_GROUP]):
        raise ValueError(f"The actor has no concurrency group named {call_options.group!r}.")
    return template.with_extra_options(
        call_options=call_options.encode(),
        is_paced=_is_paced(call_options),
        is_concurrent=actors.get("allow_out_of_order_execution", "groups" in actors),
        max_call_retries=own.get("max_task_retries"),
    )


def for_actor(template: Template, options: Options, cls: type, concurrency: Concurrency | None) -> Template:
    max_restarts, max_call_retries = options.get("max_restarts"), options.get("max_task_retries")
    if keeps_no_history(options):
        # The limits are then Ray's, defaults included.
        max_restarts, max_call_retries = (
            None if max_restarts == _UNLIMITED else max_restarts or 0,
            max_call_retries or 0,
        )
    elif max_restarts == _UNLIMITED:
        # Left at that, a call that always kills its worker would be tried for ever.
        max_restarts, max_call_retries = None, DEFAULT_RETRIES if max_call_retries is None else max_call_retries
        if max_call_retries == _UNLIMITED:
            max_call_retries = None
    return template.with_extra_options(
        is_concurrent=concurrency is not None,
        max_restarts=max_restarts,
        max_call_retries=max_call_retries,
        has_shutdown_hook=hasattr(cls, "__ray_shutdown__") or hasattr(cls, "__del__"),
        keeps_no_history=keeps_no_history(options),
        saves_every_call=options.get("checkpoint") in EVERY_CALL,
    )


def keeps_no_history(options: Options) -> bool:
    if options.get("recovery") != "restart":
        return False
    if options.get("deterministic") or options.get("checkpoint") in EVERY_CALL:
        raise ValueError(
            'With recovery="restart" nothing is replayed or saved: leave out deterministic and checkpoint.'
        )
    return True


def crashes_in_a_row(options: Options) -> int:
    """How often an actor may crash without making progress, where no limit of its own applies."""
    return int(min(options.get("max_restarts", DEFAULT_RETRIES), DEFAULT_RETRIES))


def concurrency_of(options: Options, has_async_methods: bool) -> Concurrency | None:
    usual = _DEFAULT_ASYNC_CONCURRENCY if has_async_methods else 1
    limits = {DEFAULT_GROUP: options.get("max_concurrency") or usual, **dict(options.get("concurrency_groups", {}))}
    if not has_async_methods and limits == {DEFAULT_GROUP: 1}:
        return None
    kind = "async" if has_async_methods else "multi-threaded"
    if options.get("allow_out_of_order_execution") is False and (has_async_methods or limits[DEFAULT_GROUP] > 1):
        raise ValueError(
            f"If you're using {kind} actors, their calls cannot be executed in order. "
            "Set `allow_out_of_order_execution=True` to allow out-of-order execution."
        )
    if options.get("deterministic") or options.get("checkpoint") in EVERY_CALL:
        raise ValueError(
            f'The calls of {kind} actors overlap, so deterministic and checkpoint="every_call" cannot hold.'
        )
    return Concurrency(has_async_methods, limits)


def _call_options(options: Options, generator: bool, retries: int) -> CallOptions:
    retry_on = options.get("retry_exceptions")
    if retry_on is True:
        retry_on = pickle.dumps((Exception,))
    asked = options.get("num_returns", "streaming")
    backpressure = options.get("_generator_backpressure_num_objects", _UNLIMITED)
    return CallOptions(
        retry_on=retry_on or None,
        retries=retries if retry_on else 0,
        yields=(asked if isinstance(asked, str) else "fixed") if generator else None,
        backpressure=backpressure if generator and asked == "streaming" and backpressure > 0 else None,
        max_calls=options.get("max_calls", 0),
        group=options.get("concurrency_group", DEFAULT_GROUP),
    )


def _is_paced(call_options: CallOptions) -> bool | None:
    return call_options.backpressure is not None if call_options.yields == "streaming" else None
