"""What `get` can raise. The names and the hierarchy are Ray's, so that `except` clauses carry over."""

from __future__ import annotations

import contextlib
import sys
import types
from typing import Any

from upwell._native import SessionLost as SessionLost
from upwell._native import ShardQuarantinedError as ShardQuarantinedError


class RayError(Exception):
    """The base of every error that a task, an actor or an object can end in."""


class RayTaskError(RayError):
    """User code raised `cause`. Where Python allows, `get` raises an instance of both this class and the cause's."""

    def __init__(
        self,
        function_name: str,
        traceback_str: str,
        cause: BaseException,
        proctitle: str | None = None,
        pid: int | None = None,
        ip: str | None = None,
        actor_repr: str | None = None,
        actor_id: str | None = None,
        *,
        hint: str = "",
    ) -> None:
        super().__init__(function_name, traceback_str, cause, proctitle, pid, ip, actor_repr)
        self._hint = hint
        self.proctitle, self.ip, self.actor_repr, self._actor_id = proctitle, ip, actor_repr, actor_id
        self.function_name = function_name
        self.traceback_str = traceback_str
        self.cause = cause
        self.pid = pid

    def __str__(self) -> str:
        details = [f"{name}={value}" for name, value in (("pid", self.pid), ("repr", self.actor_repr)) if value]
        where = f" ({', '.join(details)})" if details else ""
        return f"{self.function_name}() raised{where}:\n{self.traceback_str.rstrip()}\n{self._hint}".rstrip()

    def as_instanceof_cause(self) -> RayTaskError:
        """An equivalent that `except` also catches by the cause's class, or itself if that cannot be subclassed.

        It is also itself if the cause is one of Python's own signals, which would end its reader's loop in silence.
        """
        if isinstance(self, (_Blended, type(self.cause))) or _is_signal(type(self.cause)):
            return self
        try:
            return _blend(self)
        except Exception:
            return self

    def make_dual_exception_instance(self) -> RayTaskError:
        """As `as_instanceof_cause`, but it raises `TypeError` if the cause's class cannot be subclassed."""
        return self if isinstance(self, _Blended) else _blend(self)


def _is_signal(kind: type) -> bool:
    cancellation = getattr(sys.modules.get("asyncio.exceptions"), "CancelledError", ())  # It is slow to import.
    return issubclass(kind, (StopIteration, StopAsyncIteration, GeneratorExit, cancellation))


class _Blended(RayTaskError):
    """The first base of a class whose second is that of the cause. Where both have a field, the cause's wins."""

    _upwell_report: RayTaskError

    def __getattr__(self, name: str) -> Any:
        report = object.__getattribute__(self, "_upwell_report")
        return getattr(report if name in vars(report) and not hasattr(report.cause, name) else report.cause, name)

    def __str__(self) -> str:
        return str(self._upwell_report)

    def __bool__(self) -> bool:
        """A `Future` takes a falsy exception for none, and would give None as the value."""
        return True

    def __reduce__(self) -> tuple[Any, ...]:
        report = self._upwell_report
        where: dict[str, Any] = {"pid": report.pid, "actor_repr": report.actor_repr, "hint": report._hint}
        return _blend, (RayTaskError(report.function_name, report.traceback_str, report.cause, **where),)


def _blend(error: RayTaskError) -> RayTaskError:
    cause, kind = error.cause, type(error.cause)
    both: Any = type(f"RayTaskError({kind.__name__})", (_Blended, kind), {"__module__": __name__})
    # No constructor of the user's runs, since nobody knows what arguments it wants.
    builtin = both
    while builtin.__module__ != "builtins":
        builtin = builtin.__base__  # The base whose layout it has, since no other may allocate it.
    blended: RayTaskError = builtin.__new__(both, *cause.args)
    vars(blended).update(vars(cause), _upwell_report=error)
    BaseException.__init__(blended, *cause.args)
    # Fields such as OSError's errno are found on the class, so they never reach __getattr__.
    for base in kind.__mro__:
        for name, field in vars(base).items():
            if isinstance(field, types.MemberDescriptorType):
                with contextlib.suppress(AttributeError):
                    field.__set__(blended, getattr(cause, name))
    return blended


class RayActorError(RayError):
    """An actor could not serve a call."""

    def __init__(
        self,
        actor_id: str | None = None,
        error_msg: str = "The actor could not finish this call.",
        actor_init_failed: bool = False,
        preempted: bool = False,
    ) -> None:
        super().__init__(error_msg)
        self.actor_id, self.error_msg = actor_id, error_msg
        self.actor_init_failed, self.preempted = actor_init_failed, preempted

    def __str__(self) -> str:
        return self.error_msg


class ActorDiedError(RayActorError):
    """The actor is dead for good: it was killed, its constructor raised, or it crashed too often."""

    def __init__(self, cause: object = None) -> None:
        super().__init__(None, str(cause or "The actor died before finishing this call."))


class ActorUnavailableError(RayActorError):
    """The actor lives on, but this call failed. A call to an actor that is only recovering waits for it instead."""

    def __init__(self, error_message: str, actor_id: bytes | None = None) -> None:
        super().__init__(actor_id.hex() if actor_id else None, error_message)


class ActorAlreadyExistsError(ValueError, RayError):
    """A living actor already has this name in this namespace."""


class WorkerCrashedError(RayError):
    """The task's worker process died on every attempt that `max_retries` allowed."""


class CallCrashedError(ActorUnavailableError, WorkerCrashedError):
    """The actor's process died in this call more often than `max_task_retries` allows. It goes on without the call."""


class OutcomeUnknownError(RayError):
    """A command, a request or a connection was under way at a death, in work that has asked for no retries.

    It is raised where that would have been made again. Only the other side can tell whether it took effect.
    """


class TaskCancelledError(RayError):
    """The task or call was cancelled, or one whose result it needed."""

    def __init__(self, task_id: Any = None, error_message: str | None = None) -> None:
        super().__init__(task_id, error_message)
        self.task_id = task_id
        self.error_message = error_message

    def __str__(self) -> str:
        return self.error_message or f"Task: {self.task_id} was cancelled."


class TaskAbortedError(TaskCancelledError, WorkerCrashedError):
    """The task was cancelled with `force=True` while it ran."""


class PendingCallsLimitExceeded(RayError):
    """A handle already has `max_pending_calls` unfinished calls."""


class _Explained(RayError):
    def __init__(self, error_message: str | None = None) -> None:
        super().__init__(error_message)
        self.error_message = error_message


class TaskUnschedulableError(_Explained):
    """The task is tied to a node that cannot run it."""


class ActorUnschedulableError(ActorDiedError):
    """The actor is tied to a node that cannot run it."""

    @property
    def error_message(self) -> str:
        return self.error_msg


class TaskPlacementGroupRemoved(RayError):
    """The task's placement group was removed before the task had finished."""


class ActorPlacementGroupRemoved(ActorDiedError):
    """The actor's placement group was removed before the actor had been made."""


class RuntimeEnvSetupError(_Explained):
    """A `runtime_env`'s files could not be sent, its packages could not be installed, or its Python does not start."""


class ActorEnvSetupError(ActorDiedError, RuntimeEnvSetupError):
    """The actor was never made, for that reason."""

    def __init__(self, cause: object = None) -> None:
        super().__init__(cause)
        self.error_message = self.error_msg


class GetTimeoutError(RayError, TimeoutError):
    """The values were not all ready in time. Their work goes on."""


class ObjectLostError(RayError):
    """Every copy of something that this value depends on is gone for good."""


class ObjectExpiredError(ObjectLostError):
    """Nothing held this ID any longer, or it belongs to another cluster."""


class OwnerDiedError(ObjectLostError):
    """Never raised, because a value outlives its creator."""


class NondeterminismError(RayError):
    """Code that was run again did something different, or would have had to make a change twice."""


class RaySystemError(RayError):
    """A value could not be unpickled in this process, or the cluster refused a request."""

    def __init__(self, client_exc: object, traceback_str: str | None = None) -> None:
        super().__init__(client_exc)
        self.client_exc, self.traceback_str = client_exc, traceback_str


class StreamingGeneratorReplayInconsistentError(NondeterminismError, RaySystemError):
    """A generator was run again, and did not repeat the values that it had already given."""


class UnserializableException(RayError):
    """Stands in for a cause that could not be unpickled in this process."""

    def __init__(self, original_stack_trace: str) -> None:
        super().__init__(original_stack_trace)
        self._original_stack_trace = original_stack_trace

    def __str__(self) -> str:
        return f"Failed to deserialize exception, so its traceback is all that is left:\n{self._original_stack_trace}"


class ActorHandleNotFoundError(ValueError, RayError):
    """Never raised: a handle of an earlier session raises a plain `ValueError`."""


class ObjectRefStreamEndOfStreamError(RayError):
    """Never raised: a generator that has ended raises `StopIteration`."""


class UserCodeException(RayError):
    """Never raised: an error in user code is a `RayTaskError`."""


class AsyncioActorExit(RayError):
    """Never raised: `exit_actor()` raises a `SystemExit` in any kind of actor."""


class NodeDiedError(RayError):
    """Never raised, because work moves to another node."""


class LocalRayletDiedError(RayError):
    """Never raised, because a driver moves to another node."""


class OutOfMemoryError(WorkerCrashedError):
    """The task kept being killed for the memory that it took, though no other task took much beside it."""


class ObjectStoreFullError(RayError):
    """Never raised, because values spill to disk."""


class OutOfDiskError(RayError):
    """A value or a submission was refused, since a disk that would have had a copy of it is nearly full."""


class ObjectFetchTimedOutError(ObjectLostError):
    """Never raised, because a reader waits for as long as a copy may come back."""


class ObjectFreedError(ObjectLostError):
    """Never raised, because a value cannot be freed while it is held."""


class ObjectReconstructionFailedError(ObjectLostError):
    """Never raised: a value that lineage cannot bring back says why, with another error."""
