"""Works out which code each import gives in a driver, so that its workers never have other code under the same name."""

from __future__ import annotations

import contextlib
import enum
import functools
import os
import sys
from importlib.machinery import all_suffixes
from typing import Any

from upwell._core.process import process
from upwell._core.sources import importer, ownership


class Change(enum.IntEnum):
    NONE = enum.auto()
    ADDITION = enum.auto()
    """Workers must be sent more, but all that they have is still right."""
    CONFLICT = enum.auto()
    """A name stands for other code than a worker may have imported."""


class Outline:
    """Of one edition."""

    def __init__(self) -> None:
        self.off_path: dict[str, str] = {}
        """The files of the loaded top-level modules to which the search path does not lead."""
        self.shadowed: dict[str, str] = {}
        """And of those for which it leads elsewhere."""
        self._path: list[str] = []
        self._folders: set[str] = set()
        self._modules: dict[str, int] = {}
        self._own: dict[str, Any] = {}
        """The user's top-level modules, which may be swapped in `sys.modules` without a load."""
        self._places: dict[str, str] = {}
        self._sources: dict[str, tuple[str, bytes | None]] = {}

    def is_current(self) -> bool:
        """Quick enough for every submission. It cannot see a reload."""
        return (
            sys.path == self._path
            and len(sys.modules) == len(self._modules)
            and self._own.items() <= sys.modules.items()
        )

    def update(self) -> Change:
        path, modules = sys.path.copy(), sys.modules.copy()
        names = [name for name, it in modules.items() if name in self._sources or self._modules.get(name) != id(it)]
        files = {name: file for name in names if (file := _own_file(name, modules[name]))}
        sources = {name: (file, importer.source_of(file)) for name, file in files.items()}
        tops = {name: file for name, file in files.items() if "." not in name}
        on_path = _places_on(folders := importer.folders_of(path))
        off_path = {name: file for name, file in tops.items() if name not in on_path}
        shadowed = {name: file for name, file in tops.items() if on_path.get(name, file) != file}
        if _conflict(self._sources, sources) or _conflict(self._places, on_path | tops):
            return Change.CONFLICT
        is_known = (
            self._folders.issuperset(folders)
            and off_path.keys() <= self.off_path.keys()
            and shadowed.keys() <= self.shadowed.keys()
            and all(name in self._sources or file in importer.kept.files for name, file in files.items())
        )
        self.off_path |= off_path
        self.shadowed |= shadowed
        self._folders.update(folders)
        self._places |= on_path | tops
        self._sources |= sources
        self._own = {name: modules[name] for name in tops}
        self._path, self._modules = path, {name: id(module) for name, module in modules.items()}
        return Change.NONE if is_known else Change.ADDITION


def would_import_otherwise(path: list[str]) -> bool:
    """Whether this path leads elsewhere than the present one, for a module that has been loaded by that."""
    present, other = (_places_on(importer.folders_of(it)) for it in (sys.path, path))
    return any(
        other.get(name, file) != file == ownership.file_of(sys.modules.get(name))
        for name, file in present.items()
        if name not in importer.kept.shadowed
    )


def _conflict(earlier: dict[str, Any], now: dict[str, Any]) -> bool:
    return any(earlier.get(name, it) != it for name, it in now.items())


def _own_file(name: str, module: Any) -> str | None:
    file = ownership.file_of(module)
    if name in ("__main__", "__mp_main__") or not file.endswith(".py"):
        return None
    file, is_alias = importer.absolute(file), object.__getattribute__(module, "__dict__").get("__name__") != name
    return file if not is_alias and ownership.is_own(file, ownership.root_of(name, file)) else None


def _places_on(folders: list[str]) -> dict[str, str]:
    """The file to which each top-level name leads, or else the first folder of its namespace package."""
    files: dict[str, str] = {}
    namespaces: dict[str, str] = {}
    kept: dict[str, dict[str, str]] = {}
    for file in list(importer.kept.files) if process.is_worker else ():  # Its machine may lack them.
        folder, name = os.path.split(file.removesuffix(".py").removesuffix("/__init__"))
        kept.setdefault(folder, {})[name] = file
    for folder in reversed(folders):
        files |= kept.get(folder, {})
        with contextlib.suppress(OSError):
            its_files, its_namespaces = _listing(folder, os.stat(folder).st_mtime_ns)
            files |= its_files
            namespaces |= its_namespaces
    return namespaces | files


@functools.lru_cache(256)
def _listing(folder: str, _modified_ns: int) -> tuple[dict[str, str], dict[str, str]]:
    modules, packages, namespaces = {}, {}, {}
    for entry in sorted(os.listdir(folder)):
        (name, dot, suffix), place = entry.partition("."), os.path.join(folder, entry)
        if not name.isidentifier() or name.startswith("__"):
            continue
        if dot + suffix in all_suffixes():
            modules[name] = place
        elif not dot and os.path.isfile(file := os.path.join(place, "__init__.py")):
            packages[name] = file
        elif not dot and os.path.isdir(place):
            namespaces[name] = place
    return modules | packages, namespaces
