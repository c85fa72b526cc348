"""The tables of libraries that an actor's code can reach, such as a registry. A pickle holds what has changed.

One is reached if the code names it, or names a function of its library that does.
"""

from __future__ import annotations

import contextlib
import importlib
import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from upwell._worker.checkpoint.pickle import origins, scopes
from upwell._worker.checkpoint.pickle.dependencies import Dependencies
from upwell._worker.checkpoint.pickle.fingerprints import fingerprint
from upwell._worker.patching.import_hooks import when_imported

Place = tuple[str, str]
"""A module, and the name of one of its variables."""
Changes = dict[Place, tuple[Any, list[Any]]]
"""For a dict, its new entries and the keys that have gone. Any other table is there whole."""

_APART = frozenset({"upwell", "ray", "sys", "warnings"})
"""The last two have tables that a pickle holds among the settings of its process."""
_MAX_ENTRIES = 4096


class LibraryTables:
    def __init__(self, dependencies: Dependencies) -> None:
        self._dependencies = dependencies
        self._awaited: set[str] = set()
        self._first: dict[Place, dict[Any, int]] = {}
        self._extent = 0, 0

    def watch(self) -> None:
        """From now, or from the moment at which the actor imports their library."""
        for name in self._dependencies.imports - self._awaited:
            self._awaited.add(name)
            when_imported(name, self._survey)
        self._survey()

    def _survey(self, _imported: object = None) -> None:
        if self._extent != (extent := (len(sys.modules), len(self._dependencies.names))):
            self._extent = extent
            with contextlib.suppress(Exception):  # An import must not fail of this.
                for place in set(self._reached()) - self._first.keys():
                    self._first[place] = _fingerprints(_table_at(place))

    def _reached(self) -> Iterator[Place]:
        names, modules = self._dependencies.names, set(self._dependencies.libraries | self._dependencies.imports)
        pending = [(vars(it), names, True) for it in map(sys.modules.get, modules) if type(it) is ModuleType]
        pending += [(it.__globals__, set(it.__code__.co_names), False) for it in self._dependencies.library_functions]
        for variables, wanted, is_named_by_user in pending:
            home = str(variables.get("__name__"))
            if home not in sys.modules or origins.package_of(home) in _APART or origins.is_users_scope(variables):
                continue
            for name in wanted & variables.keys():
                kind = type(value := variables[name])
                if kind in (dict, list, set) and len(value) <= _MAX_ENTRIES:
                    yield from [(home, name)] if not name.startswith("_") or _is_text(value) else []
                elif kind is FunctionType and is_named_by_user:
                    pending.append((value.__globals__, set(value.__code__.co_names), False))
                elif kind is ModuleType and is_named_by_user and value.__name__ not in modules:
                    modules.add(value.__name__)
                    pending.append((vars(value), names, True))

    def changes(self) -> Changes:
        found: Changes = {}
        for place, first in self._first.items():
            if (now := _fingerprints(table := _table_at(place))) == first:
                continue
            if place[1].startswith("_") and not _is_text(table):
                continue
            if type(table) is dict:
                entries = {key: table[key] for key, mark in now.items() if first.get(key) != mark}
                found[place] = entries, [key for key in first if key not in now]
            elif type(table) in (list, set):
                found[place] = table.copy(), []
        return found

    def restore(self, changes: Changes) -> None:
        for (module, name), (contents, gone) in changes.items():
            table: Any = getattr(importlib.import_module(module), name, None)
            if type(table) is not type(contents):  # Its library makes it on demand.
                continue
            self._first.setdefault((module, name), _fingerprints(table))
            if type(table) is not dict:
                table.clear()
            for key in gone:
                table.pop(key, None)
            table.extend(contents) if type(table) is list else table.update(contents)


def _is_text(table: Any) -> bool:
    """A private table of anything else may describe the process itself, such as its threads or descriptors."""
    return all(type(it) is str for it in [*table, *(table.values() if type(table) is dict else ())])


def _table_at(place: Place) -> Any:
    return getattr(sys.modules.get(place[0]), "__dict__", {}).get(place[1])


def _fingerprints(table: Any) -> dict[Any, int]:
    if type(table) is not dict:
        return {None: fingerprint(table)}
    return {key: fingerprint(value) for key, value in table.copy().items() if type(key) in scopes.ATOMS}
