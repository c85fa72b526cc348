"""What an actor's code can reach, by the names in it, and whether any of that keeps state where no pickle can see.

PyBullet keeps its whole world in C. An actor that uses it holds a few numbers, pickles without complaint, and would
come back empty. Nothing can tell such a library from outside, so native code is trusted only if it is known.
"""

from __future__ import annotations

import functools
import itertools
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from upwell._worker.checkpoint.pickle import bytecode, origins, scopes

_LOADERS = frozenset({"CDLL", "PyDLL", "cdll", "pydll", "load_library"})
_OPENERS = frozenset({"O_RDONLY", "O_WRONLY", "O_RDWR", "mkstemp", "pipe", "openpty", "memfd_create", "dup"})
_REGISTRARS = {
    "codecs": {"register_error"},
    "jax": {"register_pytree_node", "register_pytree_node_class"},
    "mimetypes": {"add_type"},
    "pandas": {"register_dataframe_accessor", "register_series_accessor"},
    "torch": {"init_process_group"},
    "urllib": {"install_opener"},
    "yaml": {"add_constructor", "add_multi_constructor", "add_representer", "add_multi_representer"},
}
"""Functions of known libraries that keep what they are given where it cannot be read back."""
_SAMPLED_ITEMS = 64
"""Of a container. Whatever else is in it is met when it is pickled."""


class Dependencies:
    def __init__(self, stateless: Iterable[str], has_path: Callable[[Any], Any]) -> None:
        self.hidden_state: str | None = None
        """The name of the first native code that was found and is not known."""
        self.makes_sets = self.takes_addresses = False
        self.imports: set[str] = set()
        """What the functions import as they run."""
        self.patches: set[tuple[str, ...]] = set()
        """The attributes of modules to which they assign, each as a module's name and a chain of attributes."""
        self._has_path = has_path
        self._stateless = frozenset(stateless)
        self._seen: dict[Any, Any] = {}
        self._named_count = 0
        self.names: set[str] = set()
        self._globals: dict[int, set[str]] = {}
        self._modules: list[types.ModuleType] = []
        self.libraries: set[str] = set()
        self.library_functions: list[types.FunctionType] = []
        """Those that it has by their own names."""
        self._pending: list[Any] = []

    def reaches(self, owner: Any, name: Any) -> bool:
        if isinstance(owner, types.ModuleType | dict):
            return name in self.globals_of(owner)
        return id(owner) in self._seen

    def all_of(self, kind: type) -> list[Any]:
        """For a kind of decorated function."""
        return [it for it in self._seen.values() if type(it) is kind]

    def globals_of(self, owner: Any) -> set[str]:
        """The names by which it may reach those of a module or a script."""
        return self._globals.get(id(vars(owner) if isinstance(owner, types.ModuleType) else owner), set())

    def add(self, roots: Iterable[Any], *, has_imported: bool = False) -> bool:
        """Returns whether a checkpoint may now need more."""
        self._pending += [root for root in roots if self._key(root) not in self._seen]
        if not self._pending and not has_imported:
            return False
        before, libraries = self._extent(), len(self.libraries)
        self._pending += filter(None, map(sys.modules.get, self.imports))
        while self._pending:
            while self._pending:
                self._visit(self._pending.pop())
            for module in self._modules:  # Any attribute of any name may be one of its variables.
                self._reach(vars(module), self.names)
        if self.hidden_state is None and (has_imported or len(self.libraries) > libraries):
            self.hidden_state = self._find_native_code()
        return self._extent() != before

    def unknown_packages(self) -> set[str]:
        """The libraries that it uses or may import, and for which nobody has vouched."""
        return (
            set(map(origins.package_of, self.libraries | self.imports)) - origins.KNOWN - self._stateless - {"__main__"}
        )

    def findings(self) -> tuple[Any, ...]:
        """For a checkpoint, since the code in which they were found may have been an argument, and be gone."""
        return [name for name in self.imports if name in sys.modules], list(self.patches), self.takes_addresses

    def remember(self, findings: tuple[Any, ...]) -> None:
        imports, patches, takes_addresses = findings
        self.imports.update(imports)
        self.patches.update(patches)
        self.takes_addresses |= takes_addresses

    def _extent(self) -> tuple[Any, ...]:
        variables = sum(map(len, self._globals.values())), self._named_count
        return (
            variables,
            len(self.patches),
            self.takes_addresses,
            self.opens_descriptors,
            self.sees_descriptors,
            self.resizes,
        )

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
        elif self._key(value) not in self._seen:
            self._seen[self._key(value)] = value.__code__ if kind is types.FunctionType else value
            self._named_count += bool(self._has_path(value))
            self._visit_code(value)

    def _visit_code(self, value: Any) -> None:
        if isinstance(value, types.ModuleType):
            name = str(object.__getattribute__(value, "__dict__").get("__name__"))
            is_folder = not origins.file_of(value) and origins.package_of(name) not in origins.KNOWN
            if is_folder or origins.is_users_module(name):
                self._modules.append(value)
            else:
                self.libraries.add(name)
        elif isinstance(value, type | types.FunctionType) and origins.is_users(value):
            self._pending += scopes.bindings_of(value).values()
            if isinstance(value, type):
                self._pending += value.__bases__
            else:
                self._read(value)
        elif isinstance(value, type | types.BuiltinFunctionType):
            self.libraries.add(str(value.__module__))
        else:
            self.libraries.add(str((value if type(value) is types.FunctionType else type(value)).__module__))
            self.library_functions += [value] if type(value) is types.FunctionType and not value.__closure__ else []
            bindings = scopes.bindings_of(value)
            self._pending += [bindings.get("__wrapped__")] if type(value) is types.FunctionType else bindings.values()

    def _read(self, function: types.FunctionType) -> None:
        variables, used = function.__globals__, set()
        for body in bytecode.bodies_in(function.__code__):
            used |= body.globals
            self.names |= body.names
            self.makes_sets |= body.makes_sets
            imported = {name for each in body.imports for name in _meanings(each, body, variables.get("__package__"))}
            self.imports |= imported
            self._pending += filter(None, map(sys.modules.get, imported))
            for root, *attributes in body.assignments:
                self._note_assignment(variables.get(root), attributes)
                if root in imported:
                    self.patches.add((root, *attributes))
        self.makes_sets |= "set" in used
        self.takes_addresses |= "id" in used
        if self._has_path(variables):
            self._reach(variables, used | set(variables) if "globals" in used else used)
        else:
            self._pending += [variables[name] for name in used if name in variables]

    def _note_assignment(self, root: Any, attributes: list[str]) -> None:
        if isinstance(root, types.ModuleType):
            self.patches.add((root.__name__, *attributes))
        elif isinstance(root, type) and not origins.is_users(root):
            self.patches.add((root.__module__, *root.__qualname__.split("."), *attributes))

    @property
    def opens_descriptors(self) -> bool:
        return not self.names.isdisjoint(_OPENERS)

    @property
    def sees_descriptors(self) -> bool:
        return self.opens_descriptors or "fileno" in self.names

    @property
    def registrar(self) -> tuple[str, str] | None:
        """A library, and such a function of it that the actor may call."""
        used = [it for it in _REGISTRARS if it in sys.modules and it not in self._stateless]
        return next(((library, min(names)) for library in used if (names := _REGISTRARS[library] & self.names)), None)

    @property
    def resizes(self) -> bool:
        return "resize" in self.names

    def _key(self, value: Any) -> Any:
        """Closures and the functions in arguments come and go, and those of one `def` have the same names in them."""
        return value.__code__ if type(value) is types.FunctionType and not self._has_path(value) else id(value)

    def _find_native_code(self) -> str | None:
        packages = set(map(origins.package_of, self.libraries))
        if not self.names.isdisjoint(_LOADERS) and "ctypes" in sys.modules and "ctypes" not in self._stateless:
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


def _meanings(imported: str, body: bytecode.Body, package: str | None) -> Iterator[str]:
    """The modules that an `import` may load. It may be relative, and what it takes from a package may be modules."""
    for base in filter(None, [imported, package and f"{package}.{imported}".rstrip(".")]):
        yield from (base, origins.package_of(base), *(f"{base}.{name}" for name in body.imported_names))
