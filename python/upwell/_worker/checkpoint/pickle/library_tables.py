"""The tables of libraries that an actor's code can reach, such as a registry. A pickle holds what has changed.

One is reached if the code names it, or names a function of its library that does. So is a variable that such a
function sets to its argument.
"""

from __future__ import annotations

import contextlib
import importlib
import pickle
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType, NoneType
from typing import Any

from upwell._worker.checkpoint.pickle import bytecode, origins, scopes
from upwell._worker.checkpoint.pickle.dependencies import Dependencies
from upwell._worker.checkpoint.pickle.fingerprints import fingerprint
from upwell._worker.checkpoint.pickle.library_globals import CACHE_NAME
from upwell._worker.patching.import_hooks import when_imported

Place = tuple[str, str]
"""A module, and the name of one of its variables."""
Changes = dict[Place, tuple[Any, list[Any]]]
"""For a dict, its new entries and the keys that have gone. Any other table is there whole, and a variable's value is
in a tuple."""

_APART = frozenset({"upwell", "ray", "sys", "warnings"})
"""The last two have tables that a pickle holds among the settings of its process."""
_MAX_ENTRIES = 4096
_DEPTH = 4


class LibraryTables:
    def __init__(self, dependencies: Dependencies) -> None:
        self._dependencies = dependencies
        self._awaited: set[str] = set()
        self._first: dict[Place, dict[Any, int]] = {}
        self._settings: dict[Place, Any] = {}
        """The first value of each variable that has a setter."""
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
        pending += map(self._follow, self._dependencies.library_functions)
        for variables, wanted, is_named_by_user in pending:
            home = str(variables.get("__name__"))
            if not _is_librarys(variables):
                continue
            for name in wanted & variables.keys():
                kind = type(value := variables[name])
                if kind in (dict, list, set) and len(value) <= _MAX_ENTRIES:
                    yield from [(home, name)] if not name.startswith("_") or not CACHE_NAME.search(name) else []
                elif kind is FunctionType and is_named_by_user:
                    pending.append(self._follow(value))
                elif kind is ModuleType and is_named_by_user and value.__name__ not in modules:
                    modules.add(value.__name__)
                    pending.append((vars(value), names, True))

    def _follow(self, function: FunctionType) -> tuple[dict[str, Any], set[str], bool]:
        variables = function.__globals__
        for name in bytecode.globals_set_by(function.__code__) if _is_librarys(variables) else ():
            self._settings.setdefault((variables["__name__"], name), variables.get(name))
        return variables, set(function.__code__.co_names), False

    def changes(self, can_save: Callable[[Any], bool]) -> Changes:
        """Those that cannot be saved are left out, unless they have something of the user's. Then this raises."""
        found: Changes = {}
        for place, change in self._all_changes():
            if can_save(change):
                found[place] = change
            elif _is_users(change[0]):
                raise pickle.PicklingError(f"what it has put in {'.'.join(place)} is too large, or has no pickle")
        return found

    def _all_changes(self) -> Iterator[tuple[Place, tuple[Any, list[Any]]]]:
        for place, value in self._settings.items():
            if _table_at(place) is not value:
                yield place, ((_table_at(place),), [])
        for place, first in self._first.items():
            if (now := _fingerprints(table := _table_at(place))) == first:
                continue
            if type(table) is dict:
                entries = {key: table[key] for key, mark in now.items() if first.get(key) != mark}
                change: tuple[Any, list[Any]] = entries, [key for key in first if key not in now]
            elif type(table) in (list, set):
                change = table.copy(), []
            else:
                continue
            if not place[1].startswith("_") or _is_registration(*change):
                yield place, change

    def restore(self, changes: Changes) -> None:
        for (module, name), (contents, gone) in changes.items():
            table: Any = getattr(importlib.import_module(module), name, None)
            if type(contents) is tuple:
                self._settings.setdefault((module, name), table)
                setattr(sys.modules[module], name, *contents)
                continue
            if type(table) is not type(contents):  # Its library makes it on demand.
                continue
            self._first.setdefault((module, name), _fingerprints(table))
            if type(table) is not dict:
                table.clear()
            for key in gone:
                table.pop(key, None)
            table.extend(contents) if type(table) is list else table.update(contents)


def _is_librarys(variables: dict[str, Any]) -> bool:
    home = str(variables.get("__name__"))
    return home in sys.modules and origins.package_of(home) not in _APART and not origins.is_users_scope(variables)


def _is_users(contents: Any) -> bool:
    """Whether a table has any of the user's code, or an instance of it. No library can make that again."""
    return any(origins.is_users(it if isinstance(it, type | FunctionType) else type(it)) for it in _leaves(contents))


def _is_registration(table: Any, gone: list[Any]) -> bool:
    """Whether a private table's change is only of names for text, code or the user's objects. Any other may
    describe the process itself, such as its threads or descriptors."""
    if type(table) is dict and not all(type(key) is str for key in [*table, *gone]):
        return False
    return all(type(it) in (str, bool, NoneType) or scopes.is_code(it) or _is_users(it) for it in _leaves(table))


def _leaves(value: Any, depth: int = _DEPTH) -> Iterator[Any]:
    if depth and type(value) in (dict, list, tuple, set):
        for part in list(value.values() if type(value) is dict else value):
            yield from _leaves(part, depth - 1)
    else:
        yield value


def _table_at(place: Place) -> Any:
    return getattr(sys.modules.get(place[0]), "__dict__", {}).get(place[1])


def _fingerprints(table: Any) -> dict[Any, int]:
    if type(table) is not dict:
        return {None: fingerprint(table)}
    return {key: fingerprint(value) for key, value in table.copy().items() if type(key) in scopes.ATOMS}
