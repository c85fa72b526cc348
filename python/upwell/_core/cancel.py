"""`cancel`."""

from __future__ import annotations

from typing import Any

from upwell._core.generators import ObjectRefGenerator
from upwell._core.process import attached, process
from upwell._native import ObjectRef


def cancel(
    ray_waitable: ObjectRef[Any] | ObjectRefGenerator[Any], *, force: bool = False, recursive: bool = True
) -> None:
    """Asks that a task or a call should not run, or should stop. Its results then raise `TaskCancelledError`.

    A running task gets a `KeyboardInterrupt`, or with `force` has its process killed. A running `async def` method is
    cancelled as asyncio does it. Any other running method goes on to its end, and can ask the runtime context whether
    it `is_canceled()`. With `recursive`, all that it has submitted by then is cancelled too. What has finished is left
    alone, and what is cancelled is never retried.
    """
    ref = ray_waitable.completed() if isinstance(ray_waitable, ObjectRefGenerator) else ray_waitable
    if not isinstance(ref, ObjectRef):
        raise TypeError(f"cancel() only supported for object refs. For actors, try kill(). Got: {type(ref)}.")
    caller = process.engine.Caller(attached().session)
    if force and caller.is_call(ref):
        raise ValueError("force=True is not supported for actor tasks.")
    caller.cancel(ref, force, recursive)
