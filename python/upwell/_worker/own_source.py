"""Keeps the engine's Python files in memory, so that a process never imports one of another release.

An image holds them with the rest of its memory. This file is also run inside images of format 35, which hold none, so
it may use nothing but the standard library.
"""

from __future__ import annotations

import contextlib
import importlib.machinery
import importlib.util
import io
import linecache
import os
import sys
import time
from collections.abc import Container
from importlib.machinery import FileFinder, ModuleSpec, SourceFileLoader
from types import CodeType, ModuleType
from typing import Any

OTHER_LINES = "it made a traceback with another release's lines"
"""A node that is given this reason expects the replay to differ. Every release can send it."""


def read(folder: str, *, but: Container[object] = ()) -> dict[str, bytes]:
    """Each Python file, by its path within the folder."""
    sources = {}
    for parent, folders, names in os.walk(folder):
        folders[:] = [name for name in folders if name != "__pycache__"]
        for path in (os.path.join(parent, name) for name in names if name.endswith(".py")):
            if path not in but:
                with io.FileIO(path) as file:
                    sources[path[len(folder) + 1 :]] = file.readall()
    return sources


def keep(folder: str) -> None:
    """Of the modules that are yet to be imported."""
    loaded = {getattr(module, "__file__", None) for name, module in sys.modules.items() if name.startswith("upwell")}
    serve(folder, read(folder, but=loaded))


def serve(folder: str, sources: dict[str, bytes]) -> None:
    """From now on these are what is imported from the folder, whatever it holds."""
    kept = {os.path.join(folder, path): source for path, source in sources.items()}

    def finder_for(entry: str) -> FileFinder:
        if not os.path.join(entry, "").startswith(folder + os.sep):
            raise ImportError("not the engine's")
        return _Finder(entry, kept)

    sys.path_hooks.insert(0, finder_for)
    for entry in [it for it in sys.path_importer_cache if str(it).startswith(folder)]:
        del sys.path_importer_cache[entry]


def serve_first_release(kept: tuple[str, str], sources: dict[str, bytes] | None) -> None:
    """For a restored process that holds none of its files. `kept` is where they should be, and how to get them."""
    if any(getattr(hook, "__qualname__", "") == "serve.<locals>.finder_for" for hook in sys.path_hooks):
        return
    folder, copy = sys.modules["upwell"].__path__[0], os.path.join(kept[0], "upwell")
    if not sources and not os.path.isdir(copy):
        os.write(2, f"upwell: a restored snapshot waits for {kept[1]}\n".encode())
        while not os.path.isdir(copy):
            time.sleep(1)
        time.sleep(5)  # It is being filled.
    serve(folder, sources := sources or read(copy))
    for name, source in sources.items():
        path = os.path.join(folder, name)
        linecache.cache[path] = len(source), None, source.decode().splitlines(keepends=True), path


def watch_old_tracebacks() -> None:
    """For a restored process whose release does not record tracebacks. The files with their lines may have changed."""
    if "upwell._worker.effects.tracebacks" in sys.modules or linecache.updatecache.__module__ != "linecache":
        return
    real, native = linecache.updatecache, sys.modules["upwell._native"]
    if hasattr(native, "Performer"):  # Format 35 has other names.
        task_context, process = native.Performer, sys.modules["upwell._process"]
    else:
        task_context, process = native.TaskContext, sys.modules["upwell._core.process"]

    def update_cache(filename: str, module_globals: Any = None) -> list[str]:
        if native.Recorder.is_replaying():
            task_context(process.attached().session).report_divergence(OTHER_LINES)
        return real(filename, module_globals)

    linecache.updatecache = update_cache


class _Finder(FileFinder):
    def __init__(self, entry: str, kept: dict[str, bytes]) -> None:
        native = importlib.machinery.ExtensionFileLoader, importlib.machinery.EXTENSION_SUFFIXES
        super().__init__(entry, native, (SourceFileLoader, [".py"]))
        self._kept = kept

    def find_spec(self, fullname: str, target: ModuleType | None = None) -> ModuleSpec | None:
        stem = os.path.join(self.path, fullname.rpartition(".")[2])
        for path in os.path.join(stem, "__init__.py"), f"{stem}.py":
            if path in self._kept:
                loader = _Loader(fullname, path, self._kept[path])
                return importlib.util.spec_from_file_location(fullname, path, loader=loader)
        return super().find_spec(fullname, target)


class _Loader(SourceFileLoader):
    def __init__(self, fullname: str, path: str, source: bytes) -> None:
        super().__init__(fullname, path)
        self._source = source

    def get_code(self, fullname: str) -> CodeType | None:
        with contextlib.suppress(OSError):
            if self.get_data(self.path) == self._source:  # So its cached bytecode will do.
                return super().get_code(fullname)
        return self.source_to_code(self._source, self.path)
