"""Notices that a task can reach what earlier tasks have left in the user's variables. A replay would not find it there.

Each variable has a fingerprint from when its code was loaded. Those that a function can reach, by the names in it, are
compared with that.
"""

from __future__ import annotations

import contextlib
import dis
import sys
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

from upwell._core.process import thread
from upwell._core.recording import unrecorded
from upwell._worker.checkpoint.pickle import bytecode, caches, instances, origins, scopes, sets
from upwell._worker.checkpoint.pickle.dependencies import Dependencies
from upwell._worker.checkpoint.pickle.fingerprints import fingerprint
from upwell._worker.checkpoint.pickle.scopes import ABSENT, Path

Fingerprints = dict[Path, dict[Any, int]]
"""By the path of a scope, and the name of a variable. They keep nothing alive, which would look like a leak."""

_MAX_CACHED_RESULTS = 16
_TRANSPARENT = sys.stdlib_module_names | {"numpy", "upwell"}
_UNKNOWN = -1
"""No value has this fingerprint."""

_of_modules: Fingerprints = {}


def note_imports(modules: dict[str, bool]) -> None:
    """Each with whether it has read inputs. Its data may then rest on those, which only this task has recorded."""
    if thread.run and thread.run.kind == "task":
        for name, has_read_inputs in modules.items():
            if (name,) not in _of_modules and origins.is_users_module(name):
                _survey((name,), sys.modules[name], _of_modules, is_known=not has_read_inputs)


class Inheritance:
    """Of one function that a worker has loaded."""

    def __init__(self, definitions: list[Any]) -> None:
        self._own: Fingerprints = {}
        self._reached: list[tuple[Path, dict[Any, int], set[str] | None]] = []
        """Each scope with the names that count, or None if all do."""
        self._module_count = 0
        scripts = {}
        for place, definition in enumerate(definitions):
            _survey((place,), definition, self._own)
            if type(definition) is FunctionType:
                scripts[id(definition.__globals__)] = place
        for place in scripts.values():
            _survey((place, "__globals__"), definitions[place].__globals__, self._own)

    @unrecorded()
    def has_any(self, function: Any, definitions: list[Any]) -> bool:
        try:
            if self._module_count != len(sys.modules):
                self._find_reach(function, definitions)
            return any(_differs(scopes.follow(path, definitions), first, names) for path, first, names in self._reached)
        except Exception:  # A definition has gone, or another thread is changing something.
            return True

    def _find_reach(self, function: Any, definitions: list[Any]) -> None:
        dependencies = Dependencies(origins.KNOWN, lambda _: True)
        dependencies.add([function])
        self._reached = []
        for path, first in (_of_modules | self._own).items():
            with contextlib.suppress(KeyError):
                owner = scopes.follow(path, definitions) if type(path[0]) is int or path[0] in sys.modules else None
                if names := dependencies.globals_of(owner):
                    self._reached.append((path, first, names))
                elif dependencies.reaches(owner, None):
                    self._reached.append((path, first, None))
        self._module_count = len(sys.modules)


def _survey(path: Path, owner: Any, found: Fingerprints, *, is_known: bool = True) -> None:
    """With the scopes that are defined within it."""
    pending, seen = [(path, owner)], {id(owner)}
    home = path[0] if type(path[0]) is str else getattr(owner, "__module__", ABSENT)
    with unrecorded(), contextlib.suppress(Exception):  # A proxy may object to being looked at.
        literals = [] if is_known else _literals_of(owner)
        for path, owner in pending:
            variables = _variables_of(owner)
            first = {name: fingerprint(value) for name, value in variables.items()}
            if not is_known and isinstance(owner, ModuleType | type):
                first |= {name: _UNKNOWN for name, it in variables.items() if not _is_in_source(it, literals)}
            found[path] = first | {name: _UNKNOWN for name, it in variables.items() if _is_opaque(it)}
            for name, value in variables.items():
                if _is_scope(value) and id(value) not in seen and getattr(value, "__module__", home) == home:
                    seen.add(id(value))
                    pending.append(((*path, name), value))


def _literals_of(module: Any) -> list[Any]:
    codes = list(bytecode.with_inner(module.__loader__.get_code(module.__name__)))
    small = [it.argval for code in codes for it in dis.get_instructions(code) if it.opname == "LOAD_SMALL_INT"]
    return small + [it for code in codes for it in code.co_consts]


def _is_in_source(value: Any, literals: list[Any]) -> bool:
    return scopes.is_code(value) or (scopes.is_constant(value) and value in literals)


def _is_opaque(value: Any) -> bool:
    """A set's members are numbered by the step that has loaded them. An extension may keep state behind a pointer."""
    kind: Any = type(value)
    if kind in (set, frozenset):
        return sets.follows_addresses(value)
    if kind.__hash__ is not object.__hash__ or scopes.is_code(value):
        return False
    return origins.package_of(instances.native_base_of(kind).__module__) not in _TRANSPARENT


def _is_scope(value: Any) -> bool:
    return not issubclass(type(value), ModuleType) and scopes.is_code(value)


def _variables_of(owner: Any, names: Iterable[Any] | None = None) -> dict[Any, Any]:
    bindings = scopes.bindings_of(owner)
    present = list(bindings) if names is None else bindings.keys() & names
    return {name: bindings[name] for name in present if name == "__wrapped__" or not scopes.is_machinery(owner, name)}


def _differs(owner: Any, first: dict[Any, int], names: set[str] | None) -> bool:
    if type(owner) is caches.CACHE:
        return _has_changed_result(owner, first)
    now = _variables_of(owner, names)
    has_lost_any = any(name not in now for name in (first if names is None else first.keys() & names))
    data = ((name, value) for name, value in now.items() if type(value) is not ModuleType)  # An import may add one.
    return has_lost_any or any(first.get(name) != fingerprint(value) for name, value in data)


def _has_changed_result(cached: Any, first: dict[Any, int]) -> bool:
    """Another process would fill the cache with the same. But a result may be an object that tasks go on to change."""
    _, _, limit, count = cached.cache_info()
    entries = caches.entries_of(cached) if count <= _MAX_CACHED_RESULTS and (count != limit or count == 1) else []
    return any(first.setdefault((id(it),), mark := fingerprint(it)) != mark for _, it in entries)
