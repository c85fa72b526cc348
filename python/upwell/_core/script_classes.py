"""A spawned child defines its script's classes again. Each gets the ID that it has in the parent."""

from __future__ import annotations

import os
import sys
from typing import Any

from cloudpickle import cloudpickle

from upwell._core import heritage
from upwell._core.process import process

IN_SPAWNED_CHILD = "__mp_main__"
"""The name of the script's module."""

_taken_ids: set[str] = set()
"""A class that is defined anew is another."""


def give_id(cls: type) -> None:
    """Before it is pickled."""
    if process.is_worker and not process.is_script:
        return
    if cls in cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS or _look_up(cls.__qualname__) is not cls:
        return
    if (family := heritage.family()) and (its_id := f"{_script()}/{family}/{cls.__qualname__}") not in _taken_ids:
        _taken_ids.add(its_id)
        cloudpickle._lookup_class_or_track(its_id, cls)


def find(tracker_id: str | None) -> type | None:
    """This script's own class of that ID, though it may never have pickled it."""
    if not tracker_id or tracker_id.count("/") != 2 or tracker_id in _taken_ids:
        return None
    script, family, name = tracker_id.split("/")
    return _look_up(name) if script == _script() and (process.is_script or family == heritage.family()) else None


def _script() -> str:
    return os.path.basename(getattr(sys.modules["__main__"], "__file__", None) or "")


def _look_up(qualified_name: str) -> type | None:
    found: Any = sys.modules["__main__"]
    for name in qualified_name.split("."):
        found = getattr(found, name, None)
    return found if isinstance(found, type) and found.__module__ in ("__main__", IN_SPAWNED_CHILD) else None
