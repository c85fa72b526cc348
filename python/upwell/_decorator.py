"""`@remote`."""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, ParamSpec, TypeVar, overload

from upwell._core import upcalls
from upwell._core.code import Code
from upwell._remote.option_parsing import ACTOR, TASK
from upwell.actor import ActorClass, ActorHandle
from upwell.remote_function import RemoteFunction

if TYPE_CHECKING:
    from upwell._core.generators import ObjectRefGenerator
    from upwell._native import ObjectRef
    from upwell._typed import Class, Constructs, Decorator, Function, UnpackingDecorator

P = ParamSpec("P")
T = TypeVar("T")


class _MisuseError(TypeError, AssertionError):
    """Ray raises now one and now the other."""


@overload
def remote(target: Constructs[P, T], /) -> Class[Callable[P, ActorHandle[T]]]: ...  # type: ignore[overload-overlap]
@overload
def remote(target: Callable[P, Iterator[T]], /) -> Function[Callable[P, ObjectRefGenerator[T]]]: ...  # type: ignore[overload-overlap]
@overload
def remote(target: Callable[P, T], /) -> Function[Callable[P, ObjectRef[T]]]: ...
@overload
def remote(*, num_returns: int | str, **options: Any) -> UnpackingDecorator: ...
@overload
def remote(**options: Any) -> Decorator: ...
def remote(*targets: Any, **options: Any) -> Any:
    """Makes a function into a task, or a class into an actor: `@remote`, or `@remote(num_cpus=2)`.

    Options for both, which `.options()` can override for one use:
        num_cpus, num_gpus, resources: what it holds while it runs. Fractions are fine. By default a task holds one
            CPU and an actor none. With GPUs, it gets a process of its own, and CUDA_VISIBLE_DEVICES names them.
        scheduling_strategy: "DEFAULT", "SPREAD" or a `NodeAffinitySchedulingStrategy`.
        deterministic: promises that running it again does the same, which saves waits and copies. It is checked.
        on_divergence: what happens if it is run again after a failure, and does something else: "fail", or "warn" and
            go on. By default a task or a call in progress raises, and an actor dies if it had answered the call. One
            with a GPU goes on.

    For tasks:
        num_returns: how many refs a call gives. A generator gives an `ObjectRefGenerator` unless this is a number, or
            "dynamic". `_generator_backpressure_num_objects` limits how far it may run ahead of its reader.
        retry_exceptions: True, or a list of classes, to have those exceptions retried as crashes are.
        checkpoint: "every_output" for one that no replay can repeat: each output waits for an image of its process.
        max_calls: how many of these tasks a worker runs before it is replaced.
        max_retries: how often its worker may crash (3; -1 for no limit). Losing a machine never counts.
        name: what errors and prints call it.

    For actors:
        max_restarts: how often its worker may crash in all. A restarted actor has its state back.
        recovery: "restart" for Ray's way, which suits code with its own recovery. Nothing is kept, and after any loss
            only the constructor runs again. Both limits are then 0 by default, and losing a machine counts.
        max_task_retries: how often a call is begun again if the worker crashes in it, or as `retry_exceptions` says.
        max_concurrency, concurrency_groups: how many calls run at once, on threads or, if any method is `async def`,
            on an event loop.
        max_pending_calls: how many unfinished calls one handle may have.
        name, namespace, get_if_exists: see `get_actor`.
        lifetime: "detached" to live without handles, until it is killed.
        checkpoint: "every_call" for an actor that reads devices, and so cannot be replayed: each reply
            waits for an image of its process, or with "pickle_every_call" for a pickle.
            "pickle" to be saved by pickles instead of images of its process, and "snapshot" never to be.
            An actor that uses a GPU is saved with every call, unless it has "pickle".

    An actor's state is what its instance refers to, and the globals and class attributes of your own code. See
    `upwell.actor` for one that cannot be checkpointed.
    """
    if not targets:
        return functools.partial(_make_remote, options=options)
    if len(targets) > 1 or options:
        raise _MisuseError("remote() takes a function or a class alone, or options alone: remote(num_cpus=2)(f).")
    return _make_remote(targets[0], {})


def _make_remote(target: Any, options: dict[str, Any]) -> RemoteFunction | ActorClass:
    if isinstance(target, type):
        return ActorClass(Code(target), ACTOR.merge({}, options))
    if callable(target) and not isinstance(target, RemoteFunction | ActorClass):
        return RemoteFunction(Code(target), TASK.merge({}, options))
    raise _MisuseError(f"The @remote decorator must be applied to either a function or a class, not {target!r}.")


upcalls.remote = remote
