"""`put`, `get` and `wait`."""

from __future__ import annotations

import math
from typing import TYPE_CHECKING, Any, TypeVar, overload

from upwell._core.errors import value_of
from upwell._core.generators import ObjectRefGenerator
from upwell._core.ids import TaskID
from upwell._core.process import attached, process, thread
from upwell._core.serialization import dumps, unpicklable
from upwell._core.submission import note_put
from upwell._native import ObjectRef, unpickle_all, unpickle_simple
from upwell.exceptions import GetTimeoutError

if TYPE_CHECKING:
    pass

T = TypeVar("T")


def put(value: T, *, _owner: object = None) -> ObjectRef[T]:
    """Stores a snapshot of `value` in the cluster, for as long as anything refers to it. It needs no `_owner`."""
    if type(value) is ObjectRef:
        raise TypeError("Calling put() on an ObjectRef is not allowed. To store the ref itself, wrap it in a list.")
    session = attached().session
    try:
        payload = dumps(value)
    except Exception as error:
        raise unpicklable(f"the {type(value).__name__} passed to put()", error) from error
    note_put(ref := session.put(payload), payload)
    return ref


@overload
def get(object_refs: ObjectRef[T], *, timeout: float | None = None) -> T: ...
@overload
def get(object_refs: list[ObjectRef[T]], *, timeout: float | None = None) -> list[T]: ...
def get(object_refs: Any, *, timeout: float | None = None) -> Any:
    """The value of a ref, or the values of a list of refs in the same order. NumPy arrays arrive read-only.

    Raises the error of the first that failed, or `GetTimeoutError` after `timeout` seconds. It does not wait long for
    the rest once one has failed. A task gives up its CPU while it waits.
    """
    if process.mender is not None and not thread.is_in_mender:
        return process.mender.wait(lambda: get(object_refs, timeout=timeout), timeout)
    single = type(object_refs) is ObjectRef
    if single and timeout is None:
        payload = (thread.attachment or process.attachment or attached()).session.get_one(object_refs)
        if type(payload) is bytes and (value := unpickle_simple(payload)) is not NotImplemented:
            return value
        return value_of(payload)
    if not single and not isinstance(object_refs, list):
        if isinstance(object_refs, ObjectRefGenerator):
            return object_refs
        raise ValueError(
            f"Invalid type of object refs, {type(object_refs)}: get() takes an ObjectRef or a list of ObjectRefs."
        )
    if timeout is not None:
        timeout = None if timeout == -1 else _seconds(timeout)
    if not single and not object_refs:
        return []
    payloads = attached().session.get([object_refs] if single else object_refs, timeout)
    if payloads is None:
        raise GetTimeoutError(f"Get timed out: some object(s) not ready after {timeout} s.")
    return value_of(payloads[0]) if single else unpickle_all(payloads) or [value_of(payload) for payload in payloads]


def wait(
    ray_waitables: list[ObjectRef[T]], *, num_returns: int = 1, timeout: float | None = None, fetch_local: bool = True
) -> tuple[list[ObjectRef[T]], list[ObjectRef[T]]]:
    """Waits until `num_returns` of the refs are ready, or for `timeout` seconds. A failed task counts as ready.

    Returns those that are ready, never more than `num_returns`, and the rest. Both keep the order given. Large values
    are fetched by `get`, whatever `fetch_local` says.
    """
    if process.mender is not None and not thread.is_in_mender:
        return process.mender.wait(lambda: wait(ray_waitables, num_returns=num_returns, timeout=timeout))
    if not isinstance(ray_waitables, list):
        raise TypeError(f"wait() expected a list of ObjectRefs, got {type(ray_waitables)}.")
    if timeout is not None:
        timeout = _seconds(timeout)
    if not ray_waitables:
        return [], []
    num_returns = int(num_returns)
    if not 0 < num_returns <= len(ray_waitables):
        raise ValueError(f"num_returns must be from 1 to the number of refs, {len(ray_waitables)}, not {num_returns}.")
    try:
        return attached().session.wait(ray_waitables, num_returns, timeout)
    except TypeError:
        if not any(isinstance(each, ObjectRefGenerator) for each in ray_waitables):
            raise
    return _wait_with_generators(ray_waitables, num_returns, timeout)


def _wait_with_generators(waitables: list[Any], count: int, timeout: float | None) -> tuple[list[Any], list[Any]]:
    """A generator is ready when `next` would not wait long: it has a ref to give, or has come to its end."""
    refs = [each._awaited if isinstance(each, ObjectRefGenerator) else each for each in waitables]
    ready, rest = attached().session.wait(refs, count, timeout)
    meant = dict(zip(refs, waitables, strict=True))
    return [meant[ref] for ref in ready], [meant[ref] for ref in rest]


def _seconds(timeout: float) -> float | None:
    if not timeout >= 0:
        raise ValueError(f"The 'timeout' argument must be nonnegative. Received {timeout}.")
    return None if timeout == math.inf else timeout


class _RefMethods:
    """Python ends a daemon thread by unwinding it, which aborts the process if a native method is under this code."""

    def task_id(self: Any) -> TaskID:
        return TaskID(self._task_id)

    def future(self: Any) -> Any:
        from upwell._core import ref_futures  # It imports this module.

        return ref_futures.future_of(self)

    def as_future(self: Any) -> Any:
        from upwell._core import ref_futures

        return ref_futures.awaitable_of(self)

    def __await__(self: Any) -> Any:
        return self.as_future().__await__()

    def _on_completed(self: Any, callback: Any) -> None:
        from upwell._core import ref_futures

        ref_futures.on_completed(self, callback)


for _name, _method in vars(_RefMethods).items():
    if callable(_method):
        _method.__qualname__ = f"ObjectRef.{_name}"
        setattr(ObjectRef, _name, _method)
