"""Finds the files of the modules that a program has loaded, or may come to import."""

from __future__ import annotations

import contextlib
import functools
import os
import re
import sys
import types
import zlib
from collections.abc import Iterable, Iterator
from importlib.machinery import EXTENSION_SUFFIXES

from upwell._core.sources import importer, ownership
from upwell._core.sources.importer import Layer

_MAX_UNLOADED_BYTES = 16 << 20
_MAX_ENTRIES = 20_000
"""A folder of data may have a module's name. What lies beyond these limits is kept when it is first imported."""
_TO_WORDS = bytes(code if code > 127 or chr(code).isalnum() or chr(code) == "_" else 32 for code in range(256))
_LONGEST_NAMING_TEXT = 1 << 20


def text_of(code: types.CodeType) -> bytes:
    """All by which it could name a module. Each of its names may be that of an import."""
    texts = [it for it in code.co_consts if type(it) is str and len(it) <= _LONGEST_NAMING_TEXT]
    lines = [*(f"import {name}" for name in code.co_names), *(f'"{text}"' for text in texts)]
    return "\n".join(lines).encode(errors="replace")


class Collector:
    """For one driver's program. It gives each file once."""

    def __init__(self) -> None:
        self._taken: set[str] = set()
        self._walked: set[str] = set()
        self._modules: set[str] = set()
        self._words: set[bytes] = set()
        self._bytes_left, self._entries_left = _MAX_UNLOADED_BYTES, _MAX_ENTRIES
        self._layer = Layer({}, {}, set(), {})
        self._unread: list[bytes] = []
        self._texts: list[bytes] = []

    def collect(self, texts: Iterable[bytes]) -> Layer:
        """What is new among the loaded modules, and those that they or the `texts` name, however indirectly."""
        self._layer, self._unread = Layer({}, {}, set(), {}), list(texts)
        self._take_loaded()
        candidates = list(_candidates())
        while True:
            self._texts, self._unread = self._unread, []
            for text in self._texts:
                self._words.update(text.translate(_TO_WORDS).split())
            for name, place, is_on_path in candidates:
                if place not in self._walked and self._is_named(name, place):
                    self._take_whole(name, place, is_on_path)
            if not self._unread:
                self._texts = []
                return self._layer

    def _take_loaded(self) -> None:
        modules = sys.modules.copy()
        packages = []
        for name in sorted(modules.keys() - self._modules - {"__main__", "__mp_main__"}):
            self._modules.add(name)
            file = ownership.file_of(modules[name])
            if not file.endswith(".py"):
                continue
            root = ownership.root_of(name, file := os.path.abspath(file))
            if ownership.is_own(file, root):
                self._take(file)
                if root:
                    packages.append(os.path.join(root, name.partition(".")[0]))
                elif file.endswith("/__init__.py"):
                    packages.append(os.path.dirname(file))
        for package in packages:
            self._walk(package)

    def _is_named(self, name: str, place: str) -> bool:
        word = os.fsencode(name)
        if word not in self._words:
            return False
        if place.endswith(".py") or os.path.exists(os.path.join(place, "__init__.py")):
            return True
        # Any folder may be a namespace package, so the bare word is too little.
        use = re.compile(rb"""(?:from|import) +%b\b|["']%b[.:]\w""" % (word, word))
        return any(word in text and use.search(text) for text in self._texts)

    def _take_whole(self, name: str, place: str, is_on_path: bool) -> None:
        if place.endswith(".py"):
            self._walked.add(place)
            self._take_unloaded(place)
        else:
            self._walk(place)
        file = place if place.endswith(".py") else os.path.join(place, "__init__.py")
        if not is_on_path and file in self._taken:
            self._layer.located[name] = file

    def _walk(self, package: str) -> None:
        """Breadth first, so that it is the depths that a limit leaves out."""
        if package in self._walked:
            return
        self._walked.add(package)
        folders = [package]
        for folder in folders:
            with contextlib.suppress(OSError), os.scandir(folder) as entries:
                for entry in entries:
                    self._entries_left -= 1
                    if self._entries_left < 0:
                        return
                    if entry.name.endswith(".py"):
                        self._take_unloaded(entry.path)
                    elif entry.name.endswith(tuple(EXTENSION_SUFFIXES)):
                        self._layer.native.add(package)
                    elif _is_package_name(entry.name) and entry.is_dir() and not _leads_upwards(entry):
                        folders.append(entry.path)

    def _take_unloaded(self, file: str) -> None:
        with contextlib.suppress(OSError):
            if file not in self._taken and os.path.isfile(file) and os.path.getsize(file) <= self._bytes_left:
                self._bytes_left -= self._take(file)

    def _take(self, file: str) -> int:
        """Returns its size."""
        if file in self._taken or (source := importer.source_of(file)) is None:
            return 0
        self._taken.add(file)
        self._layer.files[file] = zlib.compress(source, 1)
        self._unread.append(source)
        return len(source)


def _candidates() -> Iterator[tuple[str, str, bool]]:
    """Each top-level name that is the user's, with its file or folder, and whether the search path leads there."""
    for root in importer.folders_of(sys.path):
        if ownership.is_own(root, None):
            with contextlib.suppress(OSError):
                yield from _listing(root, os.stat(root).st_mtime_ns)
    yield from _editable_installs()


def _editable_installs() -> Iterator[tuple[str, str, bool]]:
    """Setuptools gives some projects a finder of their own."""
    for finder in sys.meta_path:
        if (module := getattr(finder, "__module__", "")).startswith("__editable__"):
            for name, place in getattr(sys.modules.get(module), "MAPPING", {}).items():
                if ownership.is_own(place, None):
                    yield name, place if os.path.isdir(place) else place.removesuffix(".py") + ".py", False


@functools.lru_cache(64)
def _listing(root: str, _modified_ns: int) -> list[tuple[str, str, bool]]:
    with os.scandir(root) as entries:
        return [
            (name, entry.path, True)
            for entry in entries
            if _is_package_name(name := entry.name.removesuffix(".py"))
            and (name != entry.name or entry.is_dir())
            and ownership.is_own(entry.path, root)
        ]


def _is_package_name(name: str) -> bool:
    return name.isidentifier() and name not in ("__pycache__", "__main__")


def _leads_upwards(entry: os.DirEntry[str]) -> bool:
    above = os.path.realpath(os.path.dirname(entry.path)) + os.sep
    return entry.is_symlink() and above.startswith(os.path.realpath(entry.path).rstrip(os.sep) + os.sep)
