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
    "_canonical.forms": "upwell._core.canonical.forms",
    "_canonical.tensors": "upwell._core.canonical.tensors",
    "_code": "upwell._core.code",
    "_errors": "upwell._core.errors",
    "_extras": "upwell._remote.extras",
    "_generators": "upwell._core.generators",
    "_ids": "upwell._core.ids",
    "_interface": "upwell._remote.interface",
    "_jobs": "upwell._commands.jobs",
    "_likeness": "upwell._core.structural_diff",
    "_method": "upwell._remote.method",
    "_objects": "upwell._core.objects",
    "_process": "upwell._core.process",
    "_recording": "upwell._core.recording",
    "_script": "upwell._commands.script",
    "_script_output": "upwell._commands.script_output",
    "_signature": "upwell._remote.signature",
    "_weak": "upwell._core.weak",
    "_worker.actors": "upwell._worker.run.actors",
    "_worker.checkpoints.arrays": "upwell._worker.checkpoint.pickle.arrays",
    "_worker.checkpoints.contents": "upwell._worker.replay.contents",
    "_worker.checkpoints.databases": "upwell._worker.checkpoint.pickle.databases",
    "_worker.checkpoints.files": "upwell._worker.checkpoint.pickle.files",
    "_worker.checkpoints.instances": "upwell._worker.checkpoint.pickle.instances",
    "_worker.checkpoints.library_settings": "upwell._worker.checkpoint.pickle.library_settings",
    "_worker.checkpoints.locks": "upwell._worker.checkpoint.pickle.locks",
    "_worker.checkpoints.process_settings": "upwell._worker.checkpoint.pickle.process_settings",
    "_worker.checkpoints.sentinels": "upwell._worker.checkpoint.pickle.sentinels",
    "_worker.checkpoints.standard": "upwell._worker.checkpoint.pickle.standard",
    "_worker.checkpoints.tensors": "upwell._worker.checkpoint.pickle.tensors",
    "_worker.checkpoints.variables": "upwell._worker.checkpoint.pickle.variables",
    "_worker.inputs.changes": "upwell._worker.effects.files.changes",
    "_worker.inputs.commands": "upwell._worker.effects.processes.commands",
    "_worker.inputs.conversations": "upwell._worker.effects.network.conversations",
    "_worker.inputs.files": "upwell._worker.effects.files.opening",
    "_worker.inputs.fresh_maps": "upwell._worker.effects.files.fresh_maps",
    "_worker.inputs.handles": "upwell._worker.effects.files.handles",
    "_worker.inputs.outside": "upwell._worker.replay.outside",
    "_worker.inputs.pools": "upwell._worker.effects.processes.pools",
    "_worker.inputs.processes": "upwell._worker.effects.processes.forks",
    "_worker.inputs.questions": "upwell._worker.effects.files.questions",
    "_worker.inputs.statements": "upwell._worker.effects.sqlite.statements",
    "_worker.overlap.eventloop": "upwell._worker.concurrency.eventloop",
    "_worker.overlap.frames": "upwell._worker.concurrency.frames",
    "_worker.overlap.resting": "upwell._worker.checkpoint.pickle.resting",
    "_worker.overlap.resting_tasks": "upwell._worker.checkpoint.pickle.resting_tasks",
    "_worker.randomness": "upwell._worker.effects.randomness",
    "_worker.snapshots.machines": "upwell._worker.checkpoint.image.machines",
    "_worker.snapshots.marks": "upwell._worker.checkpoint.image.marks",
    "_worker.snapshots.restoring": "upwell._worker.checkpoint.image.restoring",
    "_worker.snapshots.substitutes": "upwell._worker.checkpoint.image.substitutes",
    "_worker.snapshots.writing": "upwell._worker.checkpoint.image.writing",
}
"""Each stored name, which never changes, and where that module is now. Only modules that pickles name need be here."""

_MOVED = {_STORED_IN + stored: place for stored, place in PLACES.items() if _STORED_IN + stored != place}
_STORED_AS = {place: stored for stored, place in _MOVED.items()}
_FORWARDED = {stored.rsplit(".", up)[0] for stored in _MOVED for up in range(stored.count("."))}
"""The stored names of the modules that have moved, and the packages that those were in."""


class _Finder:
    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> ModuleSpec | None:
        if name not in _STORED_AS and name not in _FORWARDED:
            return None
        spec = None if name in _MOVED else PathFinder.find_spec(name, path)
        if spec and spec.origin:
            if name in _STORED_AS:
                spec.loader = _Moved(name, spec.origin, spec.loader)
            return spec
        return ModuleSpec(name, _Forwarder(), is_package=True) if name in _FORWARDED else None  # type: ignore[arg-type]


class _Moved(SourceFileLoader):
    def __init__(self, name: str, path: str, found_by: Any) -> None:
        super().__init__(name, path)
        self._found_by = found_by

    def exec_module(self, module: ModuleType) -> None:
        self._found_by.exec_module(module)  # It may have the source in memory: see `_worker/own_source.py`.
        stored = _STORED_AS[module.__name__]
        definitions = _relabel(module, module.__name__, stored)
        # cloudpickle copies whatever is not in a module that is loaded.
        vars(importlib.import_module(stored)).update(definitions)


def _relabel(owner: object, place: str, stored: str) -> dict[str, object]:
    """Returns the owner's own classes and functions."""
    definitions = {}
    for name, member in list(vars(owner).items()):
        value = getattr(member, "__func__", member) if isinstance(member, staticmethod | classmethod) else member
        is_definition = isinstance(value, type | FunctionType) or hasattr(type(value), "cache_clear")
        if is_definition and value.__module__ == place:
            value.__module__, definitions[name] = stored, member
            if isinstance(value, type):
                _relabel(value, place, stored)
    return definitions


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
