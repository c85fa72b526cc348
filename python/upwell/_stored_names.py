"""Lets a module move, though pickles hold its name. Its classes and functions keep the name that they are stored under.

They are also written under that name, so that a replay gives the same bytes, and an old image can read them.
"""

from __future__ import annotations

import importlib
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import FunctionType, ModuleType
from typing import Any

_STORED_IN = "upwell."

PLACES = {
    "_as_ray.key_value": "upwell._as_ray.key_value",
    "_canonical.forms": "upwell._canonical.forms",
    "_canonical.tensors": "upwell._canonical.tensors",
    "_code": "upwell._code",
    "_errors": "upwell._errors",
    "_extras": "upwell._extras",
    "_generators": "upwell._generators",
    "_ids": "upwell._ids",
    "_interface": "upwell._interface",
    "_jobs": "upwell._jobs",
    "_likeness": "upwell._likeness",
    "_method": "upwell._method",
    "_objects": "upwell._objects",
    "_process": "upwell._process",
    "_recording": "upwell._recording",
    "_script": "upwell._script",
    "_script_output": "upwell._script_output",
    "_signature": "upwell._signature",
    "_weak": "upwell._weak",
    "_worker.actors": "upwell._worker.actors",
    "_worker.checkpoints.arrays": "upwell._worker.checkpoints.arrays",
    "_worker.checkpoints.contents": "upwell._worker.checkpoints.contents",
    "_worker.checkpoints.databases": "upwell._worker.checkpoints.databases",
    "_worker.checkpoints.files": "upwell._worker.checkpoints.files",
    "_worker.checkpoints.instances": "upwell._worker.checkpoints.instances",
    "_worker.checkpoints.library_settings": "upwell._worker.checkpoints.library_settings",
    "_worker.checkpoints.locks": "upwell._worker.checkpoints.locks",
    "_worker.checkpoints.process_settings": "upwell._worker.checkpoints.process_settings",
    "_worker.checkpoints.sentinels": "upwell._worker.checkpoints.sentinels",
    "_worker.checkpoints.standard": "upwell._worker.checkpoints.standard",
    "_worker.checkpoints.tensors": "upwell._worker.checkpoints.tensors",
    "_worker.checkpoints.variables": "upwell._worker.checkpoints.variables",
    "_worker.inputs.changes": "upwell._worker.inputs.changes",
    "_worker.inputs.commands": "upwell._worker.inputs.commands",
    "_worker.inputs.conversations": "upwell._worker.inputs.conversations",
    "_worker.inputs.files": "upwell._worker.inputs.files",
    "_worker.inputs.fresh_maps": "upwell._worker.inputs.fresh_maps",
    "_worker.inputs.handles": "upwell._worker.inputs.handles",
    "_worker.inputs.outside": "upwell._worker.inputs.outside",
    "_worker.inputs.pools": "upwell._worker.inputs.pools",
    "_worker.inputs.processes": "upwell._worker.inputs.processes",
    "_worker.inputs.questions": "upwell._worker.inputs.questions",
    "_worker.inputs.statements": "upwell._worker.inputs.statements",
    "_worker.overlap.eventloop": "upwell._worker.overlap.eventloop",
    "_worker.overlap.frames": "upwell._worker.overlap.frames",
    "_worker.overlap.resting": "upwell._worker.overlap.resting",
    "_worker.overlap.resting_tasks": "upwell._worker.overlap.resting_tasks",
    "_worker.randomness": "upwell._worker.randomness",
    "_worker.snapshots.machines": "upwell._worker.snapshots.machines",
    "_worker.snapshots.marks": "upwell._worker.snapshots.marks",
    "_worker.snapshots.restoring": "upwell._worker.snapshots.restoring",
    "_worker.snapshots.substitutes": "upwell._worker.snapshots.substitutes",
    "_worker.snapshots.writing": "upwell._worker.snapshots.writing",
}
"""Each stored name, which never changes, and where that module is now. Only modules that pickles name need be here."""

_MOVED = {_STORED_IN + stored: place for stored, place in PLACES.items() if _STORED_IN + stored != place}


class _Finder:
    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        is_place, is_stored = name in _MOVED.values(), any(f"{it}.".startswith(f"{name}.") for it in _MOVED)
        spec = PathFinder.find_spec(name, path) if is_place or is_stored else None
        if spec and spec.origin:
            spec.loader = _Moved(name, spec.origin) if is_place else spec.loader
            return spec
        return ModuleSpec(name, _Forwarder(), is_package=True) if is_stored else None  # type: ignore[arg-type]


class _Moved(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        stored = next(name for name, place in _MOVED.items() if place == module.__name__)
        _relabel(module, module.__name__, stored)
        importlib.import_module(stored)  # cloudpickle copies whatever is not in a module that is loaded.


def _relabel(owner: object, place: str, stored: str) -> None:
    for member in list(vars(owner).values()):
        value = getattr(member, "__func__", member) if isinstance(member, staticmethod | classmethod) else member
        is_definition = isinstance(value, type | FunctionType) or hasattr(type(value), "cache_clear")
        if is_definition and value.__module__ == place:
            value.__module__ = stored
            if isinstance(value, type):
                _relabel(value, place, stored)


class _Forwarder:
    """Makes what stands under a stored name. It imports nothing until it is asked, which would go round in circles."""

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        def forward(name: str) -> Any:
            if name.startswith("__") or module.__name__ not in _MOVED:
                raise AttributeError(name)
            return getattr(importlib.import_module(_MOVED[module.__name__]), name)

        vars(module)["__getattr__"] = forward


if _MOVED:
    sys.meta_path.insert(0, _Finder())
