"""A child process has its script's classes too, and workers must know which of them are the parent's.

One that holds no data has one ID in all the processes of a `multiprocessing` tree. Any other has one in a *family*: a
process that has connected, and the children that it spawns from then on. Trials in forks can thus each set their own.
"""

from __future__ import annotations

import enum
import os
import sys
import types
import zlib
from typing import Any

from cloudpickle import cloudpickle

from upwell._core import inherited_context, upcalls
from upwell._core.process import process
from upwell._native import pickle_simple

MODULES = "__main__", "__mp_main__"
"""The script's, and its name in a spawned child."""

_CODE = (
    *(type, types.FunctionType, types.BuiltinFunctionType, types.ModuleType, types.MemberDescriptorType),
    *(classmethod, staticmethod, property),
)

_taken_ids: set[str] = set()
"""A class that is defined anew is another."""


def give_id(cls: type) -> None:
    """Before it is pickled."""
    if process.is_worker and not process.is_script:
        return
    if cls in cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS or _look_up(cls.__qualname__) is not cls:
        return
    if family := inherited_context.family():
        its_id = f"{_script()}/{family if _holds_data(cls) else _in_tree(cls, family)}/{cls.__qualname__}"
        if its_id not in _taken_ids:
            _taken_ids.add(its_id)
            cloudpickle._lookup_class_or_track(its_id, cls)


def find(tracker_id: str | None) -> type | None:
    """This script's own class of that ID, though it may never have pickled it."""
    if not tracker_id or tracker_id.count("/") != 2 or tracker_id in _taken_ids:
        return None
    script, scope, name = tracker_id.split("/")
    if script != _script() or not (family := inherited_context.family()) or (cls := _look_up(name)) is None:
        return None
    return cls if scope in (family, _in_tree(cls, family)) else None


def _holds_data(cls: type) -> bool:
    if issubclass(cls, enum.Enum):
        return False
    return not all(isinstance(it, _CODE) for it in upcalls.survey_class(vars(cls)).values.values())


def _in_tree(cls: type, family: str) -> str:
    members = [(it.name, pickle_simple(it.value)) for it in cls] if issubclass(cls, enum.Enum) else []
    return f"{inherited_context.tree_of(family)}-{zlib.crc32(repr(members).encode()):x}"


def _script() -> str:
    return os.path.basename(getattr(sys.modules["__main__"], "__file__", None) or "")


def _look_up(qualified_name: str) -> type | None:
    found: Any = sys.modules["__main__"]
    for name in qualified_name.split("."):
        found = getattr(found, name, None)
    return found if isinstance(found, type) and found.__module__ in MODULES else None
