"""What user code returned, as payloads."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from upwell._native import pickle_simple
from upwell._process import thread
from upwell._serialization import dumps, unpicklable

if TYPE_CHECKING:
    from upwell._native import Failure, Outgoing

FAILED = dumps("failed")
"""What a failed call's digest is taken from. Its message and traceback may rightly differ on a replay."""


def results_of(label: str, returns: int, returned: Any) -> list[Outgoing | Failure]:
    if returns == 1 and (simple := pickle_simple(returned)):
        return [simple]
    if returns == 0:
        return []
    values = [returned] if returns == 1 else list(returned)
    if len(values) != returns:
        raise ValueError(f"{label} returned {len(values)} values, but num_returns={returns}.")
    thread.returning = True
    try:
        return list(map(dumps, values))
    except Exception as error:
        raise unpicklable(f"the result of {label}", error) from error
    finally:
        thread.returning = False
