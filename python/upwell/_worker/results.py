"""What user code returned, as payloads."""

from __future__ import annotations

import os
import site
import sys
from collections.abc import Sized
from typing import TYPE_CHECKING, Any

from upwell._native import Performer, Run, pickle_simple
from upwell._process import attached, thread
from upwell._serialization import detached, dumps, unpicklable
from upwell._worker.checkpoints.origins import file_of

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
    is_declared_task = type(run) is Run and run.deterministic and run.kind == "task"
    # A re-run is another task, whose classes have other IDs.
    if is_declared_task and (thread.classes_named or _modules.may_be_edited()):
        Performer(attached().session).report_unrepeatable()
    return payloads


def _pickled(label: str, value: Any) -> Outgoing | Failure:
    try:
        return dumps(value)
    except Exception as error:
        raise unpicklable(f"the result of {label}", error) from error


class _Modules:
    """Lineage has the code that came by value. Of the rest, it can rely only on what is installed."""

    def __init__(self) -> None:
        ours = os.path.dirname(os.path.dirname(__file__))
        folders = os.path.dirname(os.__file__), ours, *site.getsitepackages(), site.getusersitepackages()
        self._installed = tuple(os.path.join(folder, "") for folder in folders)
        self._count_seen = 0
        self._may_be_edited = False

    def may_be_edited(self) -> bool:
        if not self._may_be_edited and self._count_seen != len(sys.modules):
            modules = list(sys.modules.values())
            self._may_be_edited = any(file and not file.startswith(self._installed) for file in map(file_of, modules))
            self._count_seen = len(modules)
        return self._may_be_edited


_modules = _Modules()
