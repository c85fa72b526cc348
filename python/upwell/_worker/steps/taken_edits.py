"""The edits of a job that this process has taken. They are given to all that it has, imports or is sent."""

from __future__ import annotations

import gc
import os
import re
import sys
import zlib
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any

from upwell._core.pauses import Edit, Plan
from upwell._core.recording import exempted, unrecorded
from upwell._core.sources import importer, ownership
from upwell._worker.steps.edited_file import EditedFile

_RUNNING = "<module>", "_upwell_rest", "_upwell_cells"
"""Python makes a function of a script in order to run it, and `_commands/reentry` makes these of a running function."""


class TakenEdits:
    def __init__(self, plan: Callable[[], Plan], warn: Callable[[str], None]) -> None:
        self._plan, self._warn = plan, warn
        self.sources: dict[str, bytes] = {}
        """Of the edited files, by each path that they have here."""
        self._first: dict[str, bytes] = {}
        """As they were submitted, by the submitter's paths."""
        self._taken: list[dict[str, Edit]] = []
        self._files: dict[tuple[int, str], EditedFile] = {}
        """By the place of an edit among those taken, and by a path."""
        self._paths: dict[tuple[str, str], str | None] = {}
        """Of each file in each unpacked copy."""

    def take(self, edits: dict[str, Edit]) -> None:
        self._first = {file: it.before for file, it in edits.items()} | self._first
        self._taken.append(edits := _imported_first(edits))
        gc.unfreeze()
        functions, classes = _sorted([it for it in gc.get_objects() if issubclass(type(it), FunctionType | type)])
        files = self._files_of(len(self._taken) - 1, functions)
        self._keep_for_imports({it.file: edit.source for it, edit in files})
        for edited, stale in [(it, it.loaded_modules()) for it, _ in files]:
            edited.apply(functions.get(edited.file, []), classes, stale)

    def mend(self, definitions: list[Any]) -> None:
        functions, classes = _sorted(definitions)
        for place in range(len(self._taken)):
            for edited, _ in self._files_of(place, functions):
                edited.apply(functions.get(edited.file, []), classes, [])

    def has_replaced(self, code: CodeType) -> bool:
        latest = {it.file: it for _, it in sorted(self._files.items())}.get(importer.absolute(code.co_filename))
        return latest is not None and latest.has_replaced(code)

    def _files_of(self, place: int, functions: dict[str, list[FunctionType]]) -> list[tuple[EditedFile, Edit]]:
        copies = {
            it for path in (*functions, *(f"{it}/" for it in sys.path)) if (it := ownership.unpacked_folder(path))
        }
        found = []
        for file, edit in self._taken[place].items():
            for path in filter(None, [file, *(self._path_in(copy, file) for copy in sorted(copies))]):
                if (place, path) not in self._files:
                    is_script = file == self._plan().script
                    self._files[place, path] = EditedFile(path, *edit, on_omission=self._warn, is_script=is_script)
                found.append((self._files[place, path], edit))
        return found

    def _path_in(self, copy: str, file: str) -> str | None:
        if (copy, file) not in self._paths:
            self._paths[copy, file] = self._find_in(copy, file)
        return self._paths[copy, file]

    @exempted
    @unrecorded()
    def _find_in(self, copy: str, file: str) -> str | None:
        """A copy does not say what it was made of. So it is known by the file's text, or else by the folders."""
        parts = file.split(os.sep)
        paths = [os.path.join(copy, *parts[at:]) for at in range(1, len(parts))]
        if first := self._first[file]:
            paths = [it for it in paths if importer.read(it) == first]
        else:
            paths = [it for it in paths[:-1] if os.path.isdir(os.path.dirname(it))]
        insides = (os.path.relpath(file, it) for it in self._plan().folders if file.startswith(f"{it}/"))
        return next(iter([*paths, *(os.path.join(copy, it) for it in insides)]), None)

    def _keep_for_imports(self, sources: dict[str, bytes]) -> None:
        if not self.sources:
            earlier = importer.choose
            importer.choose = lambda name, file, how: self.sources.get(file, earlier and earlier(name, file, how))
        self.sources |= sources
        packed = {path: zlib.compress(source, 1) for path, source in sources.items()}
        importer.add(importer.Layer(packed, {}, set(), {}))
        importer.kept.files.update(packed)
        importer.loaded.update({path: source for path, source in sources.items() if path in importer.loaded})


def _sorted(definitions: list[Any]) -> tuple[dict[str, list[FunctionType]], list[type]]:
    """The functions by their files, and the classes."""
    by_name: dict[str, list[FunctionType]] = {}
    for function in (it for it in definitions if type(it) is FunctionType and it.__name__ not in _RUNNING):
        by_name.setdefault(function.__code__.co_filename, []).append(function)
    by_file: dict[str, list[FunctionType]] = {}
    for name, functions in by_name.items():
        by_file.setdefault(os.path.normpath(name), []).extend(functions)
    return by_file, [it for it in definitions if issubclass(type(it), type)]


def _imported_first(edits: dict[str, Edit]) -> dict[str, Edit]:
    """One file's edit may import what another's has added."""
    ordered: dict[str, Edit] = {}
    seen: set[str] = set()

    def visit(file: str) -> None:
        if file not in seen:
            seen.add(file)
            lines = b" ".join(re.findall(rb"(?m)^(?:import|from) .*", edits[file].source))
            words = set(map(os.fsdecode, re.findall(rb"\w+", lines)))
            for other in sorted(edits):
                if os.path.basename(other.removesuffix(".py").removesuffix("/__init__")) in words:
                    visit(other)
            ordered[file] = edits[file]

    for file in sorted(edits):
        visit(file)
    return ordered
