"""Notices that an installed library of pure Python has kept something in its own globals, or has a thread.

No checkpoint holds those, and to put them back would part them from whatever else refers to them. So an actor that has
changed them is replayed. What looks like a cache is passed over, since the library will fill it again.
"""

from __future__ import annotations

import collections
import contextlib
import itertools
import operator
import re
import sys
import threading
import types
from collections.abc import Collection, Iterable, Iterator
from typing import Any

from upwell._worker.checkpoint.pickle import origins, scopes
from upwell._worker.patching.import_hooks import when_imported

CACHE_NAME = re.compile(r"cache|memo(?!r)|intern(?!al)|lazy|warn|compiled|(^|_)(logger|log|lock|pool)$", re.IGNORECASE)
_ONLY_BOOKKEEPING = frozenset({"attr", "attrs", "filelock", "fsspec", "opt_einsum"})
"""Their globals change with ordinary use, but hold only counters and what is loaded on demand."""
_DEPTH = 4
_SAMPLED_ITEMS = 64
"""From each end of a container. Of the rest it is seen only whether they have been replaced."""


class LibraryGlobals:
    def __init__(self) -> None:
        self._asked: set[str] = set()
        self._packages: set[str] = set()
        self._module_count = 0
        self._first: dict[str, dict[tuple[str, ...], Any]] = {}
        """For each module, the summaries of its variables when it was first seen."""

    def watch(self, packages: set[str]) -> None:
        """From now, or from the moment at which one is imported."""
        for package in packages - self._asked - _ONLY_BOOKKEEPING:
            self._asked.add(package)
            when_imported(package, self.note_package)

    def note_package(self, package: Any) -> None:
        self._packages.add(origins.package_of(getattr(package, "__name__", "")))
        with contextlib.suppress(Exception):  # Its import must not fail. A pickle will meet the same, and be refused.
            self._note_modules()

    def _note_modules(self) -> None:
        modules = list(sys.modules.items())
        for name, module in modules:
            is_new = origins.package_of(name) in self._packages and name not in self._first
            if is_new and origins.file_of(module) and not origins.is_users_module(name):
                self._first[name] = dict(_summaries(name))
        self._module_count = len(modules)

    def start_afresh(self) -> None:
        """Follows a restore, which may have had the library make its objects again."""
        self._first = {name: dict(_summaries(name)) for name in self._first}

    def first_change(self, saved: Collection[tuple[str, ...]]) -> tuple[str, str] | None:
        """A package, and what has changed in it that is not one of the variables that are saved."""
        if self._packages and len(sys.modules) != self._module_count:
            self._note_modules()
        for module, first in self._first.items():
            now = dict(_summaries(module))
            for path in sorted(first.keys() | now.keys()) if now != first else ():
                if now.get(path) != first.get(path) and not any(it[: len(path)] == path for it in saved):
                    return origins.package_of(module), f"global {'.'.join(path)} has changed"
        for thread in threading.enumerate() if self._packages else ():
            package = origins.package_of(getattr(getattr(thread, "_target", None) or thread.run, "__module__", None))
            if package in self._first and not hasattr(thread, "_upwell_logical_thread"):
                return package, f"thread {thread.name} is running"
        return None


def _summaries(module: str) -> Iterator[tuple[tuple[str, ...], Any]]:
    """Of its globals, and of its classes' attributes."""
    package, variables = origins.package_of(module), getattr(sys.modules.get(module), "__dict__", {})
    for name, value in _named(variables):
        if issubclass(type(value), type) and value.__module__ == module:
            yield from (((module, name, inner), _summary(it, package, _DEPTH)) for inner, it in _named(vars(value)))
        elif (summary := _summary(value, package, _DEPTH)) is not None:
            yield (module, name), summary


def _named(variables: Any) -> Iterator[tuple[str, Any]]:
    for name, value in list(variables.items()):
        if type(name) is str and not name.startswith(("__", "_abc_")) and not CACHE_NAME.search(name):
            yield name, value


def _summary(value: Any, package: str, depth: int) -> Any:
    """It differs if the value has been seen to change. It is None for what is mere code, or is made on demand."""
    kind = type(value)
    if kind in scopes.ATOMS:
        return repr(value) if kind in (float, complex) else value
    if kind is types.FunctionType and value.__closure__ and depth and origins.package_of(value.__module__) == package:
        cells = {
            value.__code__.co_freevars[place]: it
            for place, it in scopes.bindings_of(value).items()
            if type(place) is int
        }
        summaries = {name: _summary(it, package, depth - 1) for name, it in _named(cells)}
        return {name: it for name, it in summaries.items() if it is not None} or None
    if issubclass(kind, type | types.ModuleType | types.FunctionType | types.BuiltinFunctionType | re.Pattern):
        return None
    if not depth:
        return kind
    if kind is itertools.count:
        return repr(value)
    if (base := next((it for it in (dict, list, tuple, set, collections.deque) if issubclass(kind, it)), None)) is dict:
        return _of_items([it for pair in _ends(dict.items(value)) for it in pair], dict.values(value), package, depth)
    if base is set:
        return set.__len__(value)
    if base:
        return _of_items(_ends(value), value, package, depth)
    if kind.__module__ == "random" and kind.__name__ == "Random":
        return hash(value.getstate()[1])
    if kind.__dictoffset__ and (origins.package_of(kind.__module__) == package or kind is types.SimpleNamespace):
        attributes = _named(object.__getattribute__(value, "__dict__"))
        return {name: _summary(it, package, depth - 1) for name, it in attributes if not _is_computed(kind, name)}
    return kind


def _ends(items: Any) -> list[Any]:
    if len(items) <= 2 * _SAMPLED_ITEMS:
        return list(items)
    return [*itertools.islice(items, _SAMPLED_ITEMS), *itertools.islice(reversed(items), _SAMPLED_ITEMS)]


class _Same(list[Any]):
    def __eq__(self, other: Any) -> bool:
        return type(other) is _Same and len(self) == len(other) and all(map(operator.is_, self, other))


def _of_items(ends: Iterable[Any], items: Any, package: str, depth: int) -> Any:
    middle = _Same(itertools.islice(items, _SAMPLED_ITEMS, max(len(items) - _SAMPLED_ITEMS, 0)))
    return len(items), [_summary(item, package, depth - 1) for item in ends], middle


def _is_computed(kind: type, name: str) -> bool:
    """As a `cached_property` is."""
    return any(hasattr(type(vars(base).get(name)), "__get__") for base in kind.__mro__)
