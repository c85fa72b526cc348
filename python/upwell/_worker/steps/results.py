"""What user code returned, as payloads."""

from __future__ import annotations

from collections.abc import Sized
from typing import TYPE_CHECKING, Any

from upwell._core.process import attached, process, thread
from upwell._core.serialization import detached, dumps, unpicklable
from upwell._native import Run, TaskContext, pickle_simple
from upwell._worker.steps import lineage

if TYPE_CHECKING:
    from upwell._native import Failure, Outgoing

FAILED = dumps("failed")
"""What a failed call's digest is taken from. Its message and traceback may rightly differ on a replay."""


def results_of(label: str, returns: int, returned: Any) -> list[Outgoing | Failure]:
    if returns == 1 and (simple := pickle_simple(returned)):
        return [simple]
    if returns == 0:
        return []
    if returns == 1:
        payloads = [_pickled(label, returned)]
    else:
        # An iterator may change what it has given, as it goes on.
        is_lazy = not isinstance(returned, Sized)
        payloads = [detached(_pickled(label, value)) if is_lazy else _pickled(label, value) for value in returned]
    if len(payloads) != returns:
        raise ValueError(f"{label} returned {len(payloads)} values, but num_returns={returns}.")
    run = thread.run
    is_deterministic_task = type(run) is Run and run.deterministic and run.kind == "task"
    # A re-run is another task, whose classes have other IDs.
    knows_its_run = thread.classes_named or process.has_asked_about_run
    if is_deterministic_task and (knows_its_run or not lineage.is_code_kept(attached().program)):
        TaskContext(attached().session).report_unrepeatable()
    return payloads


def _pickled(label: str, value: Any) -> Outgoing | Failure:
    try:
        return dumps(value)
    except Exception as error:
        raise unpicklable(f"the result of {label}", error) from error
