"""What an actor's code can reach, by the names in it, and whether any of that keeps state where no pickle can see.

PyBullet keeps its whole world in C. An actor that uses it holds a few numbers, pickles without complaint, and would
come back empty. Nothing can tell such a library from outside, so native code is trusted only if it is known.
"""

from __future__ import annotations

import functools
import itertools
import opcode
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

from upwell._worker.checkpoints import origins, scopes

_GLOBAL_OPCODES = {opcode.opmap[name] for name in ("LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME")}
_SET_OPCODES = {opcode.opmap[name] for name in ("BUILD_SET", "SET_ADD")}
_LOAD_GLOBAL, _IMPORT_NAME = opcode.opmap["LOAD_GLOBAL"], opcode.opmap["IMPORT_NAME"]
_LOAD_GLOBAL_FLAG_BITS = int(sys.version_info >= (3, 11))
_LOADERS = frozenset({"CDLL", "PyDLL", "cdll", "pydll", "load_library"})
_SAMPLED_ITEMS = 64
"""Of a container. Whatever else is in it is met when it is pickled."""


class Dependencies:
    def __init__(self, stateless: Iterable[str]) -> None:
        self.hidden_state: str | None = None
        """The name of the first native code that was found and is not known."""
        self.makes_sets = False
        self.imports: set[str] = set()
        """What the functions import as they run."""
        self._stateless = frozenset(stateless)
        self._seen: dict[int, Any] = {}
        self._names: set[str] = set()
        self._globals: dict[int, set[str]] = {}
        self._modules: list[types.ModuleType] = []
        self._libraries: set[str] = set()
        self._pending: list[Any] = []

    def reaches(self, owner: Any, name: Any) -> bool:
        if isinstance(owner, types.ModuleType | dict):
            return name in self._globals.get(id(owner if type(owner) is dict else vars(owner)), ())
        return id(owner) in self._seen

    def add(self, roots: Iterable[Any], *, has_imported: bool = False) -> bool:
        """Returns whether more variables can now be reached."""
        self._pending += [root for root in roots if _key(root) not in self._seen]
        if not self._pending and not has_imported:
            return False
        before, libraries = self._extent(), len(self._libraries)
        self._pending += filter(None, map(sys.modules.get, self.imports))
        while self._pending:
            while self._pending:
                self._visit(self._pending.pop())
            for module in self._modules:  # Any attribute of any name may be one of its variables.
                self._reach(vars(module), self._names)
        if self.hidden_state is None and (has_imported or len(self._libraries) > libraries):
            self.hidden_state = self._find_native_code()
        return self._extent() > before

    def _extent(self) -> int:
        return len(self._seen) + sum(map(len, self._globals.values()))

    def _reach(self, variables: dict[str, Any], names: set[str]) -> None:
        reached = self._globals.setdefault(id(variables), set())
        self._pending += [variables[name] for name in names - reached if name in variables]
        reached |= names

    def _visit(self, value: Any) -> None:
        kind = type(value)
        if kind in scopes.ATOMS:
            return
        if kind in (dict, list, tuple):
            items = itertools.islice(value.values() if kind is dict else value, _SAMPLED_ITEMS)
            self._pending += [item if scopes.is_code(item) else type(item) for item in items]
        elif kind is types.MethodType or kind is functools.partial:
            self._pending.append(value.func if kind is functools.partial else value.__func__)
        elif not scopes.is_code(value):
            self._pending.append(kind)
        elif _key(value) not in self._seen:
            self._seen[_key(value)] = value.__code__ if kind is types.FunctionType else value
            self._visit_code(value)

    def _visit_code(self, value: Any) -> None:
        if isinstance(value, types.ModuleType):
            name = str(object.__getattribute__(value, "__dict__").get("__name__"))
            is_folder = not origins.file_of(value) and origins.package_of(name) not in origins.KNOWN
            if is_folder or origins.is_users_module(name):
                self._modules.append(value)
            else:
                self._libraries.add(name)
        elif isinstance(value, type | types.FunctionType) and origins.is_users(value):
            self._pending += scopes.bindings_of(value).values()
            if isinstance(value, type):
                self._pending += value.__bases__
            else:
                self._seen[id(value)] = value.__code__
                self._read(value)
        elif isinstance(value, type | types.BuiltinFunctionType):
            self._libraries.add(str(value.__module__))
        else:
            self._libraries.add(str((value if type(value) is types.FunctionType else type(value)).__module__))
            bindings = scopes.bindings_of(value)
            self._pending += [bindings.get("__wrapped__")] if type(value) is types.FunctionType else bindings.values()

    def _read(self, function: types.FunctionType) -> None:
        used, package = set(), function.__globals__.get("__package__")
        for code in _with_inner(function.__code__):
            self._names.update(code.co_names)
            for operation, argument in _instructions(code):
                if operation in _GLOBAL_OPCODES:
                    used.add(code.co_names[argument >> _LOAD_GLOBAL_FLAG_BITS * (operation == _LOAD_GLOBAL)])
                elif operation == _IMPORT_NAME:
                    imported = set(_meanings(code.co_names[argument], code.co_names, package))
                    self.imports |= imported
                    self._pending += filter(None, map(sys.modules.get, imported))
                elif operation in _SET_OPCODES:
                    self.makes_sets = True
        self.makes_sets |= "set" in used
        self._reach(function.__globals__, used | set(function.__globals__) if "globals" in used else used)

    def _find_native_code(self) -> str | None:
        packages = set(map(origins.package_of, self._libraries))
        if not self._names.isdisjoint(_LOADERS) and "ctypes" in sys.modules and "ctypes" not in self._stateless:
            return "ctypes"
        pending, cleared = sorted(packages - origins.KNOWN), set(origins.KNOWN | self._stateless)
        while pending:
            if (package := pending.pop()) in cleared:
                continue
            cleared.add(package)
            for name, module in list(sys.modules.items()):
                if origins.package_of(name) != package or origins.is_users_module(name):
                    continue
                if origins.file_of(module).endswith(".so"):
                    return package
                for value in list(vars(module).values()) if type(module) is types.ModuleType else ():
                    if type(value).__name__ in ("CDLL", "PyDLL", "FFI"):
                        return package
                    if type(value) is types.ModuleType:
                        pending.append(origins.package_of(value.__name__))
                    elif issubclass(type(value), type | types.FunctionType | types.BuiltinFunctionType):
                        pending.append(origins.package_of(value.__module__))
        return None


def _key(value: Any) -> Any:
    """Closures come and go, and those of one `def` have the same names in them."""
    return (value.__code__, id(value.__globals__)) if type(value) is types.FunctionType else id(value)


def _with_inner(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is types.CodeType:
            yield from _with_inner(constant)


def _instructions(code: types.CodeType) -> Iterator[tuple[int, int]]:
    """`dis` would take fifty times as long, at the start of every actor."""
    data, high = code.co_code, 0
    for operation, low in zip(data[::2], data[1::2], strict=True):
        if operation:
            yield operation, high | low
            high = (high | low) << 8 if operation == opcode.EXTENDED_ARG else 0


def _meanings(imported: str, names: tuple[str, ...], package: str | None) -> Iterator[str]:
    """The modules that an `import` may load. It may be relative, and what it takes from a package may be modules."""
    for base in filter(None, [imported, package and f"{package}.{imported}".rstrip(".")]):
        yield from (base, origins.package_of(base), *(f"{base}.{name}" for name in names))
