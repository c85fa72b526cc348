"""Has `upwell replay` run the user's files as they are now.

A module that is imported anew is read from the disk. But a decorated function or class comes by value, a snapshot has
its modules in memory, and a `working_dir` is a copy. Each is given what has been edited since the program began.
"""

from __future__ import annotations

import contextlib
import gc
import os
import zlib
from pathlib import Path
from types import FunctionType
from typing import Any

from upwell._core.process import attached
from upwell._core.recording import unrecorded
from upwell._core.sources import importer, layers, ownership
from upwell._worker.replay import own_modules
from upwell._worker.steps.edited_file import EditedFile, report_derived


@unrecorded()
def follow_working_dir() -> dict[str, tuple[bytes, bytes]]:
    """Has its modules imported from the folder that it was made of. Returns those that differ, with both sources."""
    edited = {}
    for copy, original in own_modules.originals.items():
        for file in Path(copy).rglob("*.py"):
            if (source := importer.read(os.path.join(original, file.relative_to(copy)))) not in (
                None,
                file.read_bytes(),
            ):
                edited[str(file)] = file.read_bytes(), source or b""
    importer.forget()
    importer.inherit(importer.Layer({file: zlib.compress(it[1]) for file, it in edited.items()}, {}, set(), {}))
    return edited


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
                edited.apply(functions, classes, edited.loaded_module() if is_restored else None)
    report_derived({file: (before, importer.read(file) or before) for file, before in recorded.items()} | copies)


def _is_edited_script(file: str) -> bool:
    """No source of it is kept."""
    with contextlib.suppress(OSError):
        sources = attached().program.sources
        return bool(sources and ownership.is_own(file, None) and os.stat(file).st_mtime > sources.since)
    return False
