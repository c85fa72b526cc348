"""The user's variables outside the instance, and which of them a checkpoint must hold.

A restore begins as the actor did, by loading its code. So a definition that is still bound where that left it is only
named. Data is saved, in one pickle with the instance, unless loading the code is known to bring it back or nothing that
the actor runs can reach it.
"""

from __future__ import annotations

import dataclasses
import itertools
import operator
import pickle
import sys
import types
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from upwell._native import Spotter
from upwell._worker.checkpoint.pickle import caches, origins, scopes
from upwell._worker.checkpoint.pickle.dependencies import Dependencies
from upwell._worker.checkpoint.pickle.scopes import ABSENT, Path

LARGE_BYTES = 1 << 20
"""Data of this size is worth hashing, to learn that it need not be copied."""
_HUGE_BYTES = 64 << 20
"""Only data of this size is left to an import, which unlike the actor's code need not give the same again."""
_CACHES = frozenset({"__slotnames__", "__warningregistry__", "__annotations__", "__builtins__", "__annotate_func__"})


class Measure(NamedTuple):
    size_bytes: int
    """Or no less than this, if it is large."""
    digest: bytes | None
    """None if it cannot be pickled, or if it is large and was not worth finishing."""
    error: str = ""

    @property
    def is_large(self) -> bool:
        return self.size_bytes > LARGE_BYTES


@dataclasses.dataclass(eq=False)
class _Scope:
    path: Path
    owner: Any
    is_early: bool
    """It was first seen before the actor could have changed it."""
    is_pristine: bool
    """And before any task could have."""
    settled: dict[Any, Any] = dataclasses.field(default_factory=dict)
    """The bindings that need no saving for as long as they last."""
    data: dict[Any, tuple[Any, Measure | None]] = dataclasses.field(default_factory=dict)
    """What the others were at first. A constant is not measured."""
    names: set[Any] = dataclasses.field(default_factory=set)
    _values: list[Any] | None = None
    _changes: tuple[list[Any], list[Any]] = ([], [])

    def changes(self, bindings: Mapping[Any, Any]) -> tuple[list[Any], list[Any]]:
        """The names that are not settled, and those that are gone. Mostly they are the same as last time."""
        last = self._values
        if last is None or len(last) != len(bindings) or not all(map(operator.is_, bindings.values(), last)):
            now = dict(bindings)
            unsettled = [name for name, value in now.items() if self.settled.get(name, ABSENT) is not value]
            self._changes = [name for name in unsettled if name not in _CACHES], list(self.names - now.keys())
            # An unsettled value is not kept, since it may be large and about to be replaced.
            self._values = None if unsettled else list(now.values())
        return self._changes


class _Variable(NamedTuple):
    scope: _Scope
    name: Any
    value: Any


class _Fates(NamedTuple):
    saved: list[_Variable]
    spare: list[_Variable]
    """Out of the actor's reach, and saved only if they have changed."""
    left: list[_Variable]
    """Large, unchanged, and left to the loading of the code."""


class Saved(NamedTuple):
    bindings: list[tuple[Any, dict[Any, Any], list[Any]]]
    """Each owner, with what to bind in it and what to delete."""
    expected: list[tuple[Path, Any]]
    """Large data that is left to an import, with its measure."""
    cached: list[tuple[Any, list[caches.Entry]]]


class Variables:
    def __init__(self, spotter: Spotter, dependencies: Dependencies, measure: Callable[[Any, bool], Measure]) -> None:
        self.modules: dict[str, str] = {}
        """The user's, with their files."""
        self.suspects: dict[str, str] = {}
        """By the error that pickling it alone gave, the name of a variable that was to be saved."""
        self._spotter, self._dependencies, self._measure = spotter, dependencies, measure
        self._scopes: list[_Scope] = []
        self._bare_functions: list[_Scope] = []
        """Most have nothing but their code, and need only be asked whether they have been given an attribute."""
        self._bare_attributes: list[dict[str, Any]] = []
        self._caches: list[Any] = []
        self._module_count = 0
        self._unmeasured: list[tuple[_Scope, Any, Any]] = []
        self._lent: list[Any] = []
        self._spare_digest: object = None

    def survey_code(self, definitions: list[Any]) -> None:
        """These are all the classes and functions that came by value."""
        for place, definition in enumerate(definitions):
            self._spotter.name(definition, (place,))
        for place, definition in enumerate(definitions):
            self._survey(_Scope((place,), definition, is_early=True, is_pristine=True))
            script = getattr(definition, "__globals__", None)
            if script is not None and self._spotter.name_of(script) is None:
                self._spotter.name(script, path := (place, "__globals__"))
                self._survey(_Scope(path, script, is_early=True, is_pristine=True))

    def survey_modules(self, *, is_early: bool = False, used_before: frozenset[str] = frozenset()) -> bool:
        """Returns whether anything has been imported since the last time."""
        if len(sys.modules) == self._module_count:
            return False
        self._module_count = len(sys.modules)
        modules = None
        for name in origins.later_modules():
            if name not in self.modules and origins.is_users_module(name):
                module, modules = sys.modules[name], modules or _variables_by_module()
                self.modules[name] = origins.file_of(module)
                self._spotter.name(module, (name,))
                self._spotter.name(vars(module), (name, "__dict__"))
                scope = _Scope((name,), module, is_early, is_early and name not in used_before)
                self._survey(scope, modules if isinstance(module, types.ModuleType) else None)
        return True

    def _survey(self, scope: _Scope, modules: dict[str, dict[str, Any]] | None = None) -> None:
        """`modules` are given for a module."""
        owner, has_travelled = scope.owner, type(scope.path[0]) is int
        is_function = type(owner) is types.FunctionType
        for name, value in list(scopes.bindings_of(owner).items()):
            scope.names.add(name)
            if scopes.is_code(value) and (scope.is_early or _is_where_defined(name, value)):
                scope.settled[name] = value
                self._descend(scope, name, value)
            elif scopes.is_machinery(owner, name) or (modules and _is_imported(name, value, modules)):
                scope.settled[name] = value
            elif not scopes.is_constant(tuple(value.values()) if name == "__kwdefaults__" else value):
                self._unmeasured.append((scope, name, value))
            elif has_travelled or (name in scopes.DEFAULTS and scope.is_early):
                scope.settled[name] = value
                if type(value) is str and len(value) > 1:  # The instance may hold it, and compare it by `is`.
                    self._spotter.name(value, _copy_of_path((*scope.path, name)))
            else:
                scope.data[name] = value, None
        if is_function and owner.__closure__:
            for place, cell in enumerate(owner.__closure__):
                self._spotter.name(cell, (*scope.path, "__closure__", place))
        if is_function and not vars(owner) and len(scope.settled) == len(scope.names) and _has_no_variables(owner):
            self._bare_functions.append(scope)
            self._bare_attributes.append(vars(owner))
        elif is_function or isinstance(owner, type | dict | types.ModuleType):
            self._scopes.append(scope)
        elif caches.is_state(owner):
            self._caches.append(owner)

    def _descend(self, scope: _Scope, name: Any, value: Any) -> None:
        if isinstance(value, types.ModuleType) or self._spotter.name_of(value) or _is_at_home_elsewhere(scope, value):
            return
        is_definition = isinstance(value, type | types.FunctionType)
        if is_definition and not origins.is_users(value) and "__wrapped__" not in vars(value):
            return
        inner = _Scope((*scope.path, name), value, scope.is_early, scope.is_pristine)
        self._spotter.name(value, inner.path)
        if is_definition and not origins.is_users(value):  # A library's wrapper, whose own variables are its business.
            self._descend(inner, "__wrapped__", vars(value)["__wrapped__"])
        else:
            self._survey(inner)

    def measure_new(self) -> None:
        """Follows a survey, once it is known what the actor can reach."""
        for scope, name, value in self._unmeasured:
            wants_digest = scope.is_pristine and self._dependencies.reaches(scope.owner, name)
            scope.data[name] = value, self._measure(value, wants_digest)
        self._unmeasured.clear()

    def put_off_measuring(self) -> None:
        """What is measured after the actor has run tells nothing of what loading its code would give."""
        for scope, _, _ in self._unmeasured:
            scope.is_early = scope.is_pristine = False

    def to_save(self, *, is_lenient: bool) -> Saved:
        """If lenient, what cannot be pickled is left to the loading of the code, even if the actor uses it."""
        while self._lent:
            self._spotter.forget(self._lent.pop())
        if any(self._bare_attributes):
            self._scopes += [scope for scope in self._bare_functions if vars(scope.owner)]
            self._bare_functions = [scope for scope in self._bare_functions if not vars(scope.owner)]
            self._bare_attributes = [vars(scope.owner) for scope in self._bare_functions]
        saved, fates = Saved([], [], self._cached(is_lenient)), _Fates([], [], [])
        for scope in self._scopes:
            bindings = scopes.bindings_of(scope.owner)
            unsettled, deleted = scope.changes(bindings)
            if deleted:
                saved.bindings.append((scope.owner, {}, deleted))
            for name in unsettled:
                variable = _Variable(scope, name, bindings[name])
                if (fate := self._fate_of(variable, fates, is_lenient)) is not None:
                    fate.append(variable)
        for scope, kept in itertools.groupby([*fates.saved, *self._changed(fates.spare)], operator.itemgetter(0)):
            saved.bindings.append((scope.owner, {name: value for _, name, value in kept}, []))
        for scope, name, value in fates.left:
            if self._spotter.name_of(value) is None:
                self._spotter.name(value, (*scope.path, name))
                self._lent.append(value)
            if type(scope.path[0]) is str:
                saved.expected.append(((*scope.path, name), scope.data[name][1]))
        return saved

    def _cached(self, is_lenient: bool) -> list[tuple[Any, list[caches.Entry]]]:
        found = []
        for cache in [it for it in self._caches if it.cache_info().currsize and not caches.holds_descriptors(it)]:
            if not caches.can_fill(cache):
                if is_lenient or not self._dependencies.reaches(cache, None):
                    continue
                raise pickle.PicklingError(f"it uses what {_name_of(cache)} has cached, which cannot be put back")
            entries = caches.entries_of(cache)
            if is_lenient or not self._dependencies.reaches(cache, None):
                measure = self._measure(entries, False)
                if measure.error or measure.is_large:
                    continue
            found.append((cache, entries))
        return found

    def _fate_of(self, variable: _Variable, fates: _Fates, is_lenient: bool) -> list[_Variable] | None:
        scope, name, value = variable
        first, measure = scope.data.get(name, (ABSENT, None))
        if value is not first:
            scope.data.pop(name, None)
            is_hopeless = is_lenient and not scopes.is_constant(value) and self._measure(value, False).error
            return None if is_hopeless else fates.saved
        if not self._dependencies.reaches(scope.owner, name):
            if measure and (measure.error or measure.is_large):
                return None
            if scope.is_early:
                return fates.spare if measure else None
            return fates.saved
        if measure and measure.error:
            self.suspects[measure.error] = _describe(scope, name)
            return None if is_lenient else fates.saved  # Its class's hooks may yet cope.
        least_bytes = LARGE_BYTES if type(scope.path[0]) is int else _HUGE_BYTES
        if measure and measure.size_bytes > least_bytes and measure.digest:
            if _is_frozen(value) or self._measure(value, True).digest == measure.digest:
                return fates.left
            scope.data[name] = value, Measure(0, None)  # It would not pay to hash it again.
        return fates.saved

    def _changed(self, spare: list[_Variable]) -> list[_Variable]:
        """Code that came as an argument may have reached them. They are measured together, since that is quicker."""
        whole = spare and self._measure([value for _, _, value in spare], True).digest
        if not spare or (whole and whole == self._spare_digest):
            return []
        changed = [it for it in spare if self._measure(it.value, False) != it.scope.data[it.name][1]]
        self._spare_digest = None if changed else whole
        return changed

    def restore(self, saved: Saved, definitions: list[Any]) -> None:
        for path, measure in saved.expected:
            if self._measure(scopes.follow(path, definitions), True).digest != measure.digest:
                raise pickle.UnpicklingError(
                    f"{'.'.join(map(str, path))} is large and had not changed, so it was left to its module to make it "
                    "again, but that gave another value. Make it in the actor's constructor."
                )
        for owner, kept, deleted in saved.bindings:
            for name, value in [*kept.items(), *((name, ABSENT) for name in deleted)]:
                scopes.bind(owner, name, value)
        for cache, entries in saved.cached:
            caches.fill(cache, entries)


def _is_where_defined(name: Any, value: Any) -> bool:
    """A guess, for a module that the actor has imported itself, at whether the import made this binding."""
    if type(name) is not str or name.startswith("__") or not isinstance(value, type | types.FunctionType):
        return True
    return value.__name__ == name or name.endswith(f"_{value.__name__}")  # As a private method's is mangled.


def _is_at_home_elsewhere(scope: _Scope, value: Any) -> bool:
    """Then it is surveyed there, and its path does not lead through a module that merely imports it."""
    if not isinstance(value, type | types.FunctionType | caches.CACHE) or value.__module__ == scope.path[0]:
        return False
    return getattr(sys.modules.get(value.__module__), "__dict__", {}).get(getattr(value, "__name__", "")) is value


def _is_imported(name: Any, value: Any, modules: dict[str, dict[str, Any]]) -> bool:
    """Whether it is a library's own, as after `from os import environ`. A copy would not do."""
    if type(value) in scopes.ATOMS:
        return False
    found = map(dict.get, modules.values(), itertools.repeat(name), itertools.repeat(ABSENT))
    holders = itertools.compress(modules, map(operator.is_, found, itertools.repeat(value)))
    return not all(map(origins.is_users_module, holders))


def _variables_by_module() -> dict[str, dict[str, Any]]:
    return {name: vars(module) for name, module in sys.modules.copy().items() if type(module) is types.ModuleType}


def _has_no_variables(function: types.FunctionType) -> bool:
    return function.__code__.co_freevars in ((), ("__class__",))


def _is_frozen(value: Any) -> bool:
    """An array that came with the code is in shared memory, where it cannot be written to."""
    if type(value) in (str, bytes):
        return True
    is_array = type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)
    return is_array and not value.flags.writeable and not value.flags.owndata and not value.dtype.hasobject


def _name_of(cache: Any) -> str:
    return str(getattr(cache, "__qualname__", "a function"))


def _describe(scope: _Scope, name: Any) -> str:
    if type(name) is int:
        name = scope.owner.__code__.co_freevars[name]
    owner = getattr(scope.owner, "__qualname__", None) or getattr(scope.owner, "__name__", None)
    return f"{owner}.{name}" if owner else f"the global {name}"


def _copy_of_path(path: Path) -> Path:
    """One of its own steps may be the very string that it names."""
    return tuple("".join(list(step)) if type(step) is str else step for step in path)
