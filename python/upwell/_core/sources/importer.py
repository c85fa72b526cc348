"""Has `import` take a module from the program's kept source, whatever has become of its file.

What is reloaded, or run by its path, is read from the disk: whoever does that asks for the file as it is now.
"""

from __future__ import annotations

import contextlib
import enum
import functools
import io
import itertools
import linecache
import os
import pkgutil
import sys
import zlib
from collections.abc import Callable, Iterable
from importlib._bootstrap_external import _get_supported_file_loaders  # type: ignore[attr-defined]
from importlib.machinery import ExtensionFileLoader, FileFinder, ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import cache_from_source, decode_source, spec_from_file_location
from types import CodeType, FrameType, ModuleType
from typing import Any, NamedTuple

from upwell._core.recording import unrecorded
from upwell._core.sources import ownership

_MACHINERY = "importlib", "importlib._bootstrap", "importlib._bootstrap_external"


class Layer(NamedTuple):
    files: dict[str, Any]
    """Compressed, by path. Each is bytes, or a view of them."""
    located: dict[str, str]
    """The files of the top-level modules to which the search path does not lead, as after an editable install."""
    native: set[str]
    """The folders of the packages that have extension modules. Their source alone is of no use."""
    shadowed: dict[str, str]
    """The files of the driver's top-level modules for which the search path leads to a namesake."""


class LoadMode(enum.Enum):
    IMPORT = enum.auto()
    RELOAD = enum.auto()
    BY_PATH = enum.auto()


kept = Layer({}, {}, set(), {})
loaded: dict[str, bytes] = {}
"""The source from which each of the user's modules in this process was made."""
choose: Callable[[str, str, LoadMode], bytes | None] | None = None
"""Given a module's name and file, returns the source to use in place of the disk's. Drivers and workers differ."""
on_load: Callable[[str, str, bytes, LoadMode], None] | None = None
"""Is given the name, the file and the source."""
compile_own: Callable[[bytes | str, str], CodeType] | None = None
"""Takes the compiler's place for the user's sources, and is given one with its file."""
revised: Callable[[], dict[str, bytes]] = dict
"""Gives this worker's sources of those modules of its `runtime_env` that have several, by their files."""
given_path: set[str] = set()
"""The entries of a worker's search path that no task has put at its front."""

_folders: set[str] = set()
"""All those above a kept file."""


def add(layer: Layer) -> None:
    """What is kept already stays as it is."""
    for file, source in layer.files.items():
        kept.files.setdefault(file, source)
        while (file := os.path.dirname(file)) not in _folders:
            _folders.add(file)
    kept.located.update(layer.located)
    kept.shadowed.update(layer.shadowed)
    kept.native.update(layer.native)
    if _finder_for not in sys.path_hooks:
        sys.path_hooks.insert(0, _finder_for)
        sys.meta_path.append(_LocatedFinder(kept.located))
        vars(pkgutil)["iter_importer_modules"].register(_Finder, _Finder.list_modules)
    for entry, finder in sys.path_importer_cache.copy().items():
        if type(finder) is not _Finder and isinstance(entry, str) and absolute(entry) in _folders:
            sys.path_importer_cache.pop(entry, None)


def inherit(layer: Layer) -> None:
    """For a worker's child that was not forked."""
    global choose
    add(layer)
    choose = _choose_kept
    prefer_drivers_modules()


def prefer_drivers_modules() -> None:
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _ShadowedFinder(kept.shadowed))


def _choose_kept(_name: str, file: str, mode: LoadMode) -> bytes | None:
    return kept_source(file) if mode is LoadMode.IMPORT and file not in loaded else None


def forget() -> None:
    for part in *kept, _folders:
        part.clear()


def kept_source(file: str) -> bytes | None:
    return zlib.decompress(packed) if (packed := kept.files.get(file)) else None


def compiled(source: bytes | str, file: str) -> CodeType:
    return compile_own(source, file) if compile_own else compile(source, file, "exec", dont_inherit=True)


def source_of(file: str) -> bytes | None:
    """As this process has it, or would have it."""
    source = loaded.get(file, kept_source(file))
    return read(file) if source is None else source


@unrecorded()
def read(file: str) -> bytes | None:
    try:
        return SourceFileLoader("", file).get_data(file)  # A worker accounts for what a loader reads.
    except OSError:
        return None


def callers(frame: FrameType | None) -> tuple[set[str], FrameType | None]:
    """The functions of the import system that lead to this frame, and the frame that called them."""
    names = set()
    while frame and (frame.f_globals.get("__name__") in _MACHINERY or frame.f_code.co_name == "get_code"):
        names.add(frame.f_code.co_name)
        frame = frame.f_back
    return names, frame


def _mode_of(name: str, frame: FrameType) -> LoadMode:
    """Not by the frames alone, since a library's loader may lie between this and the import system."""
    names, caller = callers(frame)
    if "reload" in names:
        return LoadMode.RELOAD
    if caller and caller.f_globals.get("__name__") == "importlib.util":  # A lazy module's first use.
        return LoadMode.IMPORT
    spec = getattr(sys.modules.get(name), "__spec__", None)
    is_import = getattr(spec, "_initializing", False) and "_load_module_shim" not in names
    return LoadMode.IMPORT if is_import else LoadMode.BY_PATH


def watch() -> None:
    """As Upwell is imported: a file may be edited long before the first submission."""
    for name, module in sys.modules.copy().items():
        file = ownership.file_of(module)
        if file.endswith(".py") and _is_own(name, file := absolute(file)) and (source := read(file)) is not None:
            loaded[file] = source
    real = SourceFileLoader.get_code

    @functools.wraps(real)
    def get_code(self: SourceFileLoader, fullname: str) -> CodeType | None:
        file = absolute(str(self.path))
        if type(self).get_data is not SourceFileLoader.get_data or not _is_own(self.name, file):
            if compile_own and ownership.is_unpacked(file):
                return compile_own(self.get_data(self.path), self.path)
            return real(self, fullname)
        mode, present = _mode_of(self.name, sys._getframe(1)), read(file)
        chosen = choose(self.name, file, mode) if choose else None
        if (source := present if chosen is None else chosen) is None:
            return real(self, fullname)
        code = compile_own(source, self.path) if compile_own else None
        if code is None and source == present and _may_use_cache(file):  # Python may have compiled it already.
            with contextlib.suppress(OSError):
                code = real(self, fullname)
        if code is None or (not compile_own and read(file) != source):
            code = self.source_to_code(source, self.path)
        if mode is not LoadMode.BY_PATH:
            note(file, source)
        if on_load:
            on_load(self.name, file, source, mode)
        return code

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign,assignment]


@unrecorded()
def _may_use_cache(file: str) -> bool:
    """Python goes by a source's size and its time in whole seconds, so it misses one that is quickly rewritten."""
    with contextlib.suppress(OSError, NotImplementedError):
        written, compiled = os.stat(file).st_mtime, os.stat(cache_from_source(file)).st_mtime
        return not int(written) <= compiled <= written
    return True


def note(file: str, source: bytes) -> None:
    loaded[file] = source
    if choose:  # For tracebacks, and for the compilers that read a function's source, as Triton does.
        with contextlib.suppress(SyntaxError, ValueError):
            linecache.cache[file] = len(source), None, io.StringIO(decode_source(source)).readlines(), file


@unrecorded()
def _is_own(name: str, file: str) -> bool:
    return file in kept.files or ownership.is_own(file, ownership.root_of(name, file))


def absolute(path: str) -> str:
    with contextlib.suppress(OSError):  # The working directory may have been removed.
        return os.path.abspath(path)
    return path


def folders_of(path: Iterable[object]) -> list[str]:
    return [absolute(entry) for entry in path if isinstance(entry, str)]


def _finder_for(entry: str) -> FileFinder:
    if absolute(entry) not in _folders:
        raise ImportError("no kept source is there", path=entry)
    finder = _Finder(entry, *_get_supported_file_loaders())
    for hook in sys.path_hooks:
        with contextlib.suppress(ImportError):
            if hook is not _finder_for:  # A library may have loaders of its own, as a checker of types does.
                vars(finder)["_loaders"] = getattr(hook(entry), "_loaders", vars(finder)["_loaders"])
                break
    return finder


class _Finder(FileFinder):
    def find_spec(self, fullname: str, target: ModuleType | None = None) -> ModuleSpec | None:
        present = super().find_spec(fullname, target)
        base = os.path.join(absolute(self.path), fullname.rpartition(".")[2])
        if (present and isinstance(present.loader, ExtensionFileLoader)) or (base in kept.native and not present):
            return present
        for file in os.path.join(base, "__init__.py"), base + ".py":
            if file in kept.files:
                is_there = present and present.origin and absolute(present.origin) == file
                return present if is_there else spec_from_file_location(fullname, file)
        return present or (namespace(fullname, [base]) if base in _folders else None)

    def list_modules(self, prefix: str = "") -> list[tuple[str, bool]]:
        """For `pkgutil`, by which a package finds its plug-ins. Each name comes with whether it is a package's."""
        found = dict(vars(pkgutil)["iter_importer_modules"].dispatch(FileFinder)(self, prefix))
        inside = os.path.join(absolute(self.path), "")
        for file in list(kept.files):
            name, _, rest = file.removeprefix(inside).removesuffix(".py").partition(os.sep)
            if file.startswith(inside) and rest in ("", "__init__") and name != "__init__" and "." not in name:
                found.setdefault(prefix + name, bool(rest))
        return sorted(found.items())


def namespace(name: str, folders: list[str]) -> ModuleSpec:
    spec = ModuleSpec(name, None, is_package=True)
    spec.submodule_search_locations = folders
    return spec


class _LocatedFinder:
    def __init__(self, files: dict[str, str]) -> None:
        self._files = files

    def find_spec(self, fullname: str, _path: object = None, _target: object = None, /) -> ModuleSpec | None:
        file = self._files.get(fullname)
        return spec_from_file_location(fullname, file) if file and os.path.dirname(file) not in kept.native else None


class _ShadowedFinder(_LocatedFinder):
    def find_spec(self, fullname: str, _path: object = None, _target: object = None, /) -> ModuleSpec | None:
        """It gives way to a folder that the task has put first."""
        own = PathFinder.find_spec(fullname, tasks_own_path()) if fullname in self._files else None
        return None if own and own.origin else super().find_spec(fullname)


def tasks_own_path() -> list[str]:
    return list(itertools.takewhile(lambda entry: entry not in given_path, sys.path)) if given_path else []
