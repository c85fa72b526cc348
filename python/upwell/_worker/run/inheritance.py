"""Notices that a task can reach what earlier tasks have left in its worker. A replay would not find it there.

Each of the user's variables has a fingerprint from when its code was loaded. Those that a function and its arguments
can reach, by the names in their code, are compared with that. That is done quickly as the task begins, since it may
undo a change, and thoroughly ahead of its first output.

What cannot be compared counts as changed: a value that is too large, and native code that is not known. And a change
to a variable that no task names shows that the names have missed some code, so it counts for every task.
"""

from __future__ import annotations

import contextlib
import dis
import gc
import itertools
import sys
import weakref
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from upwell._core.process import thread
from upwell._core.recording import unrecorded
from upwell._native import Outline
from upwell._worker.checkpoint.pickle import ambient, bytecode, caches, fingerprints, origins, scopes, sets
from upwell._worker.checkpoint.pickle.dependencies import Dependencies
from upwell._worker.checkpoint.pickle.fingerprints import UNKNOWN, glance, wary_fingerprint
from upwell._worker.checkpoint.pickle.library_globals import LibraryGlobals
from upwell._worker.checkpoint.pickle.scopes import ABSENT, Path
from upwell._worker.run import cached_results, inherited_settings

_MAX_PARTS = 64
"""So many of the objects in a task's arguments are searched for code."""


class _Survey(NamedTuple):
    """Of one scope, by the names of its variables. It keeps nothing alive, which would look like a leak."""

    quick: dict[Any, int]
    thorough: dict[Any, int]
    """Only of those that have more to them."""


_of_modules: dict[Path, _Survey] = {}
_of_packages: dict[str, LibraryGlobals] = {}


def note_imports(modules: dict[str, bool]) -> None:
    """Each with whether it has read inputs. Its data may then rest on those, which only this task has recorded."""
    if not (thread.run and thread.run.kind == "task"):
        return
    packages = set()
    for name, has_read_inputs in modules.items():
        if not origins.is_users_module(name):
            packages.update([origins.package_of(name)] if name in sys.modules else [])
        elif (name,) not in _of_modules:
            _survey((name,), sys.modules[name], _of_modules, is_known=not has_read_inputs)
    with unrecorded():
        for package in packages - origins.KNOWN:
            _of_packages.setdefault(package, LibraryGlobals()).note_package(sys.modules.get(package))


class _Shortcut:
    """For scopes that have just been found unchanged. While all is where it was, no variable needs a look."""

    def __init__(self, reached: list[tuple[Any, _Survey, set[str] | None]]) -> None:
        self._holders = [holder for owner, _, _ in reached for holder in _holders_of(owner)]
        addresses = set(map(id, gc.get_referents(*self._holders)))
        self._constants: list[Any] = []
        """They are kept, so that no other value takes their addresses."""
        self._marks: list[tuple[Any, Any, int]] = []
        """The other variables, each with its fingerprint."""
        for owner, survey, names in reached:
            for name, value in _variables_of(owner, names).items():
                if scopes.is_constant(value) or scopes.is_code(value):
                    self._constants.append(value)
                elif id(value) in addresses:
                    self._marks.append((owner, name, survey.quick[name]))
                else:
                    raise ValueError(name)
        self._outline = Outline(self._holders, len(self._marks))

    def finds_no_change(self) -> bool:
        if (changed := self._outline.changed(self._holders)) is None:
            return False
        for place in changed:
            owner, name, mark = self._marks[place]
            if fingerprints.draw(self._outline, place, scopes.bindings_of(owner)[name]) != mark:
                self._outline.draw(place, None)
                return False
        return True


def _holders_of(owner: Any) -> list[Any]:
    """The objects that refer to its variables."""
    if isinstance(owner, type):
        return gc.get_referents(vars(owner))
    if type(owner) is FunctionType:
        return [owner, vars(owner), *(owner.__closure__ or ())]
    return [owner] if type(owner) is dict else [owner, *(it for it in gc.get_referents(owner) if type(it) is dict)]


class _Unnamed:
    """What any task of this worker may rest on, though its code does not name it."""

    def __init__(self) -> None:
        self._named: dict[Path, set[str] | None] = {}
        """The variables that some task does name, or None for all of a scope's."""
        self._patches: set[tuple[str, ...]] = set()
        self._has_registrar = False
        self._shortcut: _Shortcut | None = None
        self._scope_count = 0

    def note(self, reached: dict[Path, tuple[_Survey, set[str] | None]], dependencies: Dependencies) -> None:
        for path in reached.keys() & _of_modules.keys():
            names, known = reached[path][1], self._named.get(path, set())
            self._named[path] = None if names is None or known is None else names | known
        self._patches |= dependencies.patches
        self._has_registrar |= dependencies.registrar is not None

    def has_changed(self) -> bool:
        if (
            self._has_registrar
            or (self._patches and ambient.patched(self._patches))
            or inherited_settings.are_changed()
        ):
            return True
        if self._shortcut and self._scope_count == len(_of_modules) and self._shortcut.finds_no_change():
            return False
        self._shortcut, self._scope_count, rest = None, len(_of_modules), list(self._rest())
        if any(_differs(*it) for it in rest):
            return True
        with contextlib.suppress(ValueError):  # A library's decorator hides one.
            self._shortcut = _Shortcut(rest)
        return False

    def _rest(self) -> Iterator[tuple[Any, _Survey, set[str] | None]]:
        for path, first in _of_modules.items():
            if (named := self._named.get(path, set())) is not None and path[0] in sys.modules:
                with contextlib.suppress(KeyError):  # That is a change to the scope which had it.
                    owner = scopes.follow(path, [])
                    names = (first.quick.keys() | _variables_of(owner).keys()) - named
                    yield owner, first, {it for it in names if first.quick.get(it) != UNKNOWN}


_unnamed = _Unnamed()


class Inheritance:
    """Of one function that a worker has loaded."""

    def __init__(self, definitions: list[Any], *, has_refs: bool) -> None:
        self._has_refs = has_refs
        """Then a shortcut would look like a leak of those."""
        self._shortcut: _Shortcut | None = None
        self._own: dict[Path, _Survey] = {}
        self._reached: dict[Path, tuple[_Survey, set[str] | None]] = {}
        """Each scope with the names that count, or None if all do."""
        self._large: list[tuple[Path, Any, int]] = []
        """Those variables that have more to them than a glance shows, each with its thorough fingerprint."""
        self._caches: set[weakref.ref[Any]] = set()
        self._packages: set[str] = set()
        self._given: set[Any] = set()
        """The code that has come in its arguments, by `_key_of`."""
        self._has_hidden_state = False
        self._imports: set[str] = set()
        """Modules that a new worker would import for it."""
        self._module_count = 0
        scripts = {}
        for place, definition in enumerate(definitions):
            _survey((place,), definition, self._own)
            if type(definition) is FunctionType:
                scripts[id(definition.__globals__)] = place
        for place in scripts.values():
            _survey((place, "__globals__"), definitions[place].__globals__, self._own)

    def is_found_quickly(self, function: Any, definitions: list[Any], arguments: list[Any]) -> bool:
        try:
            has_code = not scopes.ATOMS.issuperset(map(type, arguments))
            given = {_key_of(it): it for it in _code_in(arguments)} if has_code else {}
            if has_imported := self._module_count != len(sys.modules):
                self._given.clear()
            if has_imported or not self._given.issuperset(given):
                self._extend_reach([function, *given.values()], definitions)
                self._given.update(given)
            if cached_results.has_unrepeatable and any(map(cached_results.rests_on_inputs, self._live_caches())):
                return True
            if inherited_settings.are_modes_changed():
                return True
            if self._shortcut and self._shortcut.finds_no_change():
                return False
            self._shortcut = None
            reached = [(scopes.follow(path, definitions), *it) for path, it in self._reached.items()]
            if any(_differs(*it) for it in reached):
                return True
            with contextlib.suppress(ValueError):  # A library's decorator hides one.
                self._shortcut = None if self._has_refs else _Shortcut(reached)
            return False
        except Exception:  # A definition has gone, or another thread is changing something.
            return True

    def note_names(self, function: Any, definitions: list[Any]) -> None:
        """For the sake of other functions, if this one has run without a look."""
        if not self._module_count:
            with contextlib.suppress(Exception):  # Its changes then count for all.
                self._extend_reach([function], definitions)

    def is_found_deeper(self, definitions: list[Any]) -> bool:
        """In large values, in libraries, and in what no task names. Call it under `unrecorded`."""
        try:
            if self._has_hidden_state or _unnamed.has_changed():
                return True
            if inherited_settings.setters and self._lacks_a_setter():
                return True
            for path, name, mark in self._large:
                if mark == UNKNOWN or mark != wary_fingerprint(
                    scopes.bindings_of(scopes.follow(path, definitions))[name]
                ):
                    return True
            if any(map(cached_results.has_changed_result, self._live_caches())):
                return True
            used = self._packages & _of_packages.keys()
            return bool(used) and (
                cached_results.any_rests_on_inputs(used) or any(_of_packages[it].first_change(()) for it in used)
            )
        except Exception:
            return True

    def _live_caches(self) -> list[Any]:
        return [cached for it in tuple(self._caches) if (cached := it())]

    def _lacks_a_setter(self) -> bool:
        """The task itself may have just imported one."""
        if not inherited_settings.setters <= self._imports:
            self._imports |= _imported_with(self._imports)
        return any((it,) in _of_modules for it in inherited_settings.setters - self._imports)

    @unrecorded()
    def _extend_reach(self, roots: list[Any], definitions: list[Any]) -> None:
        dependencies = Dependencies((), lambda _: True)
        dependencies.add(roots)
        for path, first in (_of_modules | self._own).items():
            with contextlib.suppress(KeyError):
                owner = scopes.follow(path, definitions) if type(path[0]) is int or path[0] in sys.modules else None
                if names := dependencies.globals_of(owner):
                    _, known = self._reached.get(path, (first, names))
                    self._reached[path] = first, None if known is None or "globals" in names else known | names
                elif dependencies.reaches(owner, None):
                    self._reached[path] = first, None
        self._large = [
            (path, name, mark)
            for path, (first, names) in self._reached.items()
            for name, mark in first.thorough.items()
            if names is None or name in names
        ]
        self._caches.update(
            weakref.ref(it) for it in dependencies.all_of(caches.CACHE) if not origins.is_known(it.__wrapped__)
        )
        self._packages |= dependencies.unknown_packages()
        self._has_hidden_state |= dependencies.hidden_state is not None
        self._imports.update(dependencies.imports, (path[0] for path in self._reached))
        _unnamed.note(self._reached, dependencies)
        self._module_count, self._shortcut = len(sys.modules), None


def _imported_with(names: set[Any]) -> set[str]:
    """As far as the globals of those modules show."""
    pending, found = list(names), set()
    for name in pending:
        if name not in found and (name,) in _of_modules and name in sys.modules:
            found.add(name)
            values = list(vars(sys.modules[name]).values())
            pending += {it.__module__ for it in values if issubclass(type(it), type | FunctionType)}
            pending += [name.rpartition(".")[0], *(it.__name__ for it in values if type(it) is ModuleType)]
    return found


def _code_in(arguments: list[Any]) -> Iterator[Any]:
    """The functions and classes among them and their first parts, and the classes of the rest."""
    pending = [it for it in arguments if type(it) not in scopes.ATOMS]
    for value in itertools.islice(pending, _MAX_PARTS):
        if issubclass(kind := type(value), type | FunctionType | ModuleType | caches.CACHE):
            yield value
        elif kind in (dict, list, tuple) or origins.package_of(kind.__module__) != "upwell":
            if kind not in (dict, list, tuple):
                yield kind
            parts = value.values() if kind is dict else value if kind in (list, tuple) else gc.get_referents(value)
            pending += [it for it in itertools.islice(parts, _MAX_PARTS) if type(it) not in scopes.ATOMS]


def _key_of(code: Any) -> Any:
    """A script's come by value, and so anew with each task."""
    if type(code) is FunctionType:
        return code.__code__
    return code.__name__ if isinstance(code, ModuleType) else (code.__module__, code.__qualname__)


def _survey(path: Path, owner: Any, found: dict[Path, _Survey], *, is_known: bool = True) -> None:
    """With the scopes that are defined within it."""
    pending, seen = [(path, owner)], {id(owner)}
    home = path[0] if type(path[0]) is str else getattr(owner, "__module__", ABSENT)
    with unrecorded(), contextlib.suppress(Exception):  # A proxy may object to being looked at.
        literals = [] if is_known else _literals_of(owner)
        for path, owner in pending:
            if type(owner) is caches.CACHE:
                cached_results.watch(owner)
            variables = _variables_of(owner)
            quick = {name: glance(value) for name, value in variables.items()}
            if not is_known and isinstance(owner, ModuleType | type):
                quick |= {name: UNKNOWN for name, it in variables.items() if not _is_in_source(it, literals)}
            quick |= {name: UNKNOWN for name, it in variables.items() if _is_opaque(it)}
            large = [
                name
                for name, it in variables.items()
                if quick[name] != UNKNOWN and not fingerprints.is_seen_at_a_glance(it)
            ]
            found[path] = _Survey(quick, {name: wary_fingerprint(variables[name]) for name in large})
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
    """A set's members are numbered by the step that has loaded them."""
    return sets.follows_addresses(value) if type(value) in (set, frozenset) else fingerprints.is_opaque(value)


def _is_scope(value: Any) -> bool:
    return not issubclass(type(value), ModuleType) and scopes.is_code(value)


def _variables_of(owner: Any, names: Iterable[Any] | None = None) -> dict[Any, Any]:
    bindings = scopes.bindings_of(owner)
    present = list(bindings) if names is None else bindings.keys() & names
    return {name: bindings[name] for name in present if name == "__wrapped__" or not scopes.is_machinery(owner, name)}


def _differs(owner: Any, survey: _Survey, names: set[str] | None) -> bool:
    if type(owner) is caches.CACHE:
        return False
    if not (first := survey.quick) and type(owner) is FunctionType and not (vars(owner) or owner.__closure__):
        return False
    now = _variables_of(owner, names)
    has_lost_any = any(name not in now for name in (first if names is None else first.keys() & names))
    data = ((name, value) for name, value in now.items() if type(value) is not ModuleType)  # An import may add one.
    return has_lost_any or any(first.get(name) != glance(value) for name, value in data)
