"""Has `upwell replay` run the user's files as they are now.

A module that is imported anew is read from the disk. But a decorated function or class comes by value, a snapshot has
its modules in memory, and a `working_dir` is a copy. Each is given what has been edited since the program began.
"""

from __future__ import annotations

import ast
import contextlib
import gc
import os
import sys
import zlib
from collections.abc import Iterator
from pathlib import Path
from types import FunctionType
from typing import Any

from upwell._core.process import attached
from upwell._core.recording import unrecorded
from upwell._core.sources import importer, layers, ownership
from upwell._worker.replay import own_modules
from upwell._worker.steps.edited_file import EditedFile, changed_in, names_in, say
from upwell._worker.steps.syntax_trees import Definition, File, Function, Scope, Sources
from upwell._worker.steps.uses import Kind, Name, Progress, Uses


@unrecorded()
def follow_working_dir() -> dict[str, tuple[bytes, bytes]]:
    """Has its modules, and its `py_modules`, imported from the folders that they were made of. Returns those that
    differ, with both sources."""
    edited = {}
    for copy, original in (dict(_origins_of_modules()) | own_modules.originals).items():
        for file in Path(copy).rglob("*.py"):
            if (source := importer.read(os.path.join(original, file.relative_to(copy)))) not in (
                None,
                file.read_bytes(),
            ):
                edited[str(file)] = file.read_bytes(), source or b""
    importer.forget()
    importer.inherit(importer.Layer({file: zlib.compress(it[1]) for file, it in edited.items()}, {}, set(), {}))
    return edited


def _origins_of_modules() -> Iterator[tuple[str, str]]:
    """Each copy, with the folder of the driver's search path that has its packages."""
    folders = [it for it in importer.folders_of(sys.path) if os.path.isdir(it)]
    for copy in (it for it in folders if ownership.unpacked_folder(f"{it}/") == it):
        names = [it for it in os.listdir(copy) if it != "__pycache__"]
        own = (it for it in folders if ownership.is_own(it, None))
        if original := next((it for it in own if all(os.path.exists(os.path.join(it, name)) for name in names)), None):
            yield copy, original


@unrecorded()
def apply_to_code(definitions: list[Any]) -> None:
    """Takes the functions and classes that have come by value."""
    session, program = attached()
    recorded: dict[str, bytes] = {}
    for package in program.sources.layers if program.sources else ():
        recorded = layers.fetch(package, session).files | recorded
    _apply(definitions, {file: zlib.decompress(it) for file, it in recorded.items()}, {}, is_restored=False)


@unrecorded()
def apply_to_process() -> None:
    """It has been restored from a snapshot."""
    recorded = {file: zlib.decompress(it) for file, it in importer.kept.files.items()} | importer.loaded
    importer.on_load = None
    gc.unfreeze()
    definitions = [it for it in gc.get_objects() if issubclass(type(it), FunctionType | type)]
    _apply(definitions, recorded, follow_working_dir(), is_restored=True)


def _apply(
    definitions: list[Any], recorded: dict[str, bytes], copies: dict[str, tuple[bytes, bytes]], *, is_restored: bool
) -> None:
    by_file: dict[str, list[FunctionType]] = {file: [] for file in (*recorded, *copies) if is_restored}
    for function in (it for it in definitions if type(it) is FunctionType):
        by_file.setdefault(function.__code__.co_filename, []).append(function)
    classes = [it for it in definitions if issubclass(type(it), type)]
    for file, functions in by_file.items():
        if file in recorded or file in copies or _is_edited_script(file):
            before, source = copies.get(file) or (recorded.get(file), importer.read(file))
            if source is not None and source != before:
                edited = EditedFile(file, before, source)
                edited.apply(functions, classes, edited.loaded_modules() if is_restored else [])
    versions = {file: (before, importer.read(file) or before) for file, before in recorded.items()} | copies
    for text in dict.fromkeys(_stale_uses(versions, is_restored=is_restored)):
        say(text)


def _stale_uses(versions: dict[str, tuple[bytes, bytes]], *, is_restored: bool) -> Iterator[str]:
    """Takes each file's source before and now. A statement that is the same is not run again, since it may have made
    state. Nor are a snapshot's constructors, and it has its caches."""
    if not (edited := [file for file, (before, source) in versions.items() if before != source]):
        return
    before, now = (Sources({file: both[at] for file, both in versions.items()}, "") for at in range(2))
    uses = Uses(before, Progress())
    for file in edited:
        for name in _edited_names(before[file], before[file].tree, now[file].tree):
            if why := next(uses.keepers_of(name) if is_restored else uses.imports_of(name), None):
                yield f"the edit of {file} may be left out of what came of {name.word}: {why}"
        old, new = before[file].tree.body, now[file].tree.body
        gone = [it for it in changed_in(new, old) if not isinstance(it, Definition | ast.Import | ast.ImportFrom)]
        for word in sorted(names_in(gone) - names_in(changed_in(old, new))):
            yield f"the edit of {file} may be left out of {word}, which a statement that is gone had set"


def _edited_names(file: File, old: Scope, new: Scope) -> Iterator[Name]:
    for word in sorted(names_in(changed_in(old.body, new.body)) & names_in(old.body)):
        yield Name(word, file, old, Kind.VALUE)
    present = {it.name: it for it in new.body if isinstance(it, Definition)}
    for node in (it for it in old.body if isinstance(it, Definition) and it.name in present):
        if ast.dump(node) != ast.dump(present[node.name]):
            yield from [Name.of(file, node)] if isinstance(node, Function) else ()
            yield from _edited_names(file, node, present[node.name])


def _is_edited_script(file: str) -> bool:
    """No source of it is kept."""
    with contextlib.suppress(OSError):
        sources = attached().program.sources
        return bool(sources and ownership.is_own(file, None) and os.stat(file).st_mtime > sources.since)
    return False
