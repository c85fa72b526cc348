"""Exceptions to payloads and back."""

from __future__ import annotations

import contextlib
import os
import pickle
import sys
import threading
import time
import traceback
from typing import TYPE_CHECKING, Any

from upwell import exceptions
from upwell._core import handlers, unread
from upwell._core.process import attached, process, thread
from upwell._core.serialization import ERROR_TAG, HIDDEN_ERROR_TAG, Pickler, forwarded, loads, read
from upwell._native import Failure, TaskContext
from upwell.exceptions import RayError, RaySystemError, RayTaskError

if TYPE_CHECKING:
    from upwell._native import Incoming, Outgoing

_OUR_FILES = os.path.dirname(os.path.dirname(__file__)) + os.sep

CONSTRUCTOR_RAISED = "its constructor raised an error. The actor died because of an error raised in its creation task"
NO_ENVIRONMENT = "its runtime_env could not be set up"
_INTERRUPT_TIMEOUT_S = 10.0
"""Its signal is on its way, but is put off during an import."""
_OUT_OF_MEMORY = "out of memory at "

# What befell another task, and becomes the cause of a `RayTaskError`. The engine must see other failures passed on.
_MISHAPS = {"Aborted", "ActorDied", "ActorRestarted", "CallCrashed", "WorkerCrashed"}

_FAILURES: dict[str, type[RayError]] = {
    "WorkerCrashed": exceptions.WorkerCrashedError,
    "ActorDied": exceptions.ActorDiedError,
    "ActorRestarted": exceptions.ActorUnavailableError,
    "Diverged": exceptions.NondeterminismError,
    "Expired": exceptions.ObjectExpiredError,
    "Unschedulable": exceptions.TaskUnschedulableError,
    "ActorUnschedulable": exceptions.ActorUnschedulableError,
    "GroupRemoved": exceptions.TaskPlacementGroupRemoved,
    "ActorGroupRemoved": exceptions.ActorPlacementGroupRemoved,
    "NameTaken": exceptions.ActorAlreadyExistsError,
    "OutOfDisk": exceptions.OutOfDiskError,
    "Lost": exceptions.ObjectLostError,
    "CallCrashed": exceptions.CallCrashedError,
    "StreamDiverged": exceptions.StreamingGeneratorReplayInconsistentError,
}


def is_error(payload: Incoming) -> bool:
    return isinstance(payload, Failure) or (isinstance(payload, tuple) and payload[0] == ERROR_TAG)


def value_of(payload: Incoming) -> Any:
    if type(payload) is not bytes and is_error(payload):
        if thread.run is not None and process.is_worker and not process.actor and thread.run.replaying:
            _await_own_cancellation(exception_of(payload))
        raise _as_caught(exception_of(payload))
    try:
        return read(payload)
    except Exception as error:
        raise RaySystemError(f"A value could not be unpickled: {error!r}") from error


def _as_caught(error: RayError) -> RayError:
    """One of Python's own signals is raised as such only where the caller of `get` catches it by its name."""
    if type(error) is RayTaskError and exceptions._is_signal(type(error.cause)):
        entry = sys._getframe()
        while entry.f_back and entry.f_back.f_code.co_filename.startswith(_OUR_FILES):
            entry = entry.f_back
        names = {kind.__name__ for kind in type(error.cause).__mro__ if exceptions._is_signal(kind)}
        if entry.f_code.co_name == "get" and handlers.is_caught_by_name(entry, names):
            with contextlib.suppress(Exception):  # Its class cannot be subclassed.
                return exceptions._blend(error)
    return error


def _await_own_cancellation(error: RayError) -> None:
    """A child's may have spread from this task while that had no worker. It would have been interrupted first."""
    if isinstance(root_cause(error), exceptions.TaskCancelledError):
        session = attached().session
        if not (task_context := TaskContext(session)).is_cancelled():
            task_context.report_cancellation()
            session.flush()
            if task_context.is_cancelled() and threading.current_thread() is threading.main_thread():
                time.sleep(_INTERRUPT_TIMEOUT_S)


def exception_of(payload: Incoming) -> RayError:
    """What a reader of this error should raise."""
    if isinstance(payload, Failure):
        return _exception_of_failure(payload)
    function_name, actor_repr, traceback_str, pid, kind, hint, pickled_cause = loads(payload)
    if kind:
        unread.note_read(kind)
    try:
        cause = read((ERROR_TAG, pickled_cause, payload[2]))
    except Exception:
        cause = exceptions.UnserializableException(traceback_str)
    error = RayTaskError(function_name, traceback_str, cause, pid=pid, actor_repr=actor_repr, hint=hint)
    return error.as_instanceof_cause()


def _exception_of_failure(failure: Failure) -> RayError:
    if failure.kind == "Cancelled":
        # A caller catches the same classes whether or not the task had begun.
        cause = exceptions.TaskCancelledError(error_message=failure.message)
        return RayTaskError("cancel", f"TaskCancelledError: {cause}", cause).as_instanceof_cause()
    if failure.kind == "Aborted":
        return exceptions.TaskAbortedError(error_message=failure.message)
    if failure.kind == "WorkerCrashed" and _OUT_OF_MEMORY in failure.message:
        return exceptions.OutOfMemoryError(failure.message)
    if failure.kind == "ActorDied" and NO_ENVIRONMENT in failure.message.partition("\n")[0]:
        return exceptions.ActorEnvSetupError(failure.message)
    error = _FAILURES.get(failure.kind, RayError)(failure.message)
    if isinstance(error, exceptions.RayActorError):
        error.actor_init_failed = CONSTRUCTOR_RAISED in failure.message
        if error.actor_init_failed:
            unread.note_read(unread.CONSTRUCTOR)
    return error


def inherited(function_name: str, failed: Incoming) -> Outgoing | Failure:
    """The result of a task or a call whose argument is this error."""
    if isinstance(failed, Failure) and failed.kind in _MISHAPS:
        return payload_of(function_name, exception_of(failed))
    return forwarded(failed)  # type: ignore[no-any-return]


def payload_of(function_name: str, error: BaseException, kind: str = "", hint: str = "") -> Outgoing:
    """The cause is a pickle within the pickle, so that a reader who cannot load it still sees the traceback.

    `kind` is as in `_unread`, and `hint` says how to debug it.
    """
    try:
        _, pieces, buffers, refs = Pickler().payload(root_cause(error))
    except Exception as problem:
        stand_in = RayError(f"The exception could not be pickled ({problem}); its traceback is all that is left.")
        _, pieces, buffers, refs = Pickler().payload(stand_in)
    where = full_name(function_name), process.actor.describe() if process.actor else None
    _, report, _, _ = Pickler().payload((*where, user_traceback(error), os.getpid(), kind, hint, b"".join(pieces)))
    return ERROR_TAG, report, buffers, refs


def full_name(label: str) -> str:
    """With its class or its module, unless the task was given a `name`."""
    if process.actor:
        return f"{process.actor.cls.__name__}.{label}"
    function = thread.function
    return f"{function.__module__}.{label}" if getattr(function, "__name__", None) == label else label


def cancellation_of(function_name: str, interruption: BaseException | None) -> Outgoing:
    """The result of a task or a call that was interrupted, with the place where."""
    cancelled = exceptions.TaskCancelledError(error_message=f"{function_name} was cancelled")
    return payload_of(function_name, cancelled.with_traceback(interruption.__traceback__ if interruption else None))


def hidden(error: Any) -> Outgoing:
    _, report, buffers, refs = error
    return HIDDEN_ERROR_TAG, [pickle.dumps(None)], [b"".join(report), *buffers], refs


def error_behind(payload: Incoming) -> Outgoing | None:
    """Undoes `hidden`, if that made this payload."""
    if not isinstance(payload, tuple) or payload[0] != HIDDEN_ERROR_TAG:
        return None
    report, *buffers = payload[2]
    return ERROR_TAG, [report], buffers, payload[3]


def root_cause(error: BaseException) -> BaseException:
    """What user code first raised, however many tasks it has passed through since."""
    return getattr(error, "_upwell_report", error).cause if isinstance(error, RayTaskError) else error


def user_traceback(error: BaseException) -> str:
    report = traceback.TracebackException.from_exception(error)
    pending: list[Any] = [report]
    while pending:
        link = pending.pop()
        link.stack[:] = [frame for frame in link.stack if not frame.filename.startswith(_OUR_FILES)]
        pending += filter(None, [link.__cause__, link.__context__, *(getattr(link, "exceptions", None) or [])])
    return "".join(report.format())


def summary(error: BaseException) -> tuple[str, str]:
    """The cause by which watchers group errors, and the traceback. Messages vary too much to be part of the cause."""
    cause = type(root_cause(error)).__name__
    places = [(frame.f_code.co_filename, line) for frame, line in traceback.walk_tb(error.__traceback__)]
    if theirs := [place for place in places if not place[0].startswith(_OUR_FILES)]:
        cause += f" at {os.path.basename(theirs[-1][0])}:{theirs[-1][1]}"
    return cause.encode(errors="replace").decode(), user_traceback(error).encode(errors="replace").decode()
