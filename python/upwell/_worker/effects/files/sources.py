"""Python files that a step runs by their paths, or reloads. It may have written them, so they are inputs.

What is imported is the program itself, which keeps its sources: see `own_modules`. A file for which that does not
answer is an input if a step has just written it, or if `importlib.import_module` has found it.
"""

from __future__ import annotations

import io
import sys
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from typing import Any

from upwell._core.recording import recall, replayed, site_of
from upwell._core.sources import importer, ownership
from upwell._native import Recorder
from upwell._worker.effects.files import opening
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author
from upwell._worker.replay import made, own_modules


def install() -> None:
    real_get_code, real_open_code = SourceFileLoader.get_code, io.open_code

    def get_code(self: Any, name: str) -> Any:
        callers, frame = importer.callers(sys._getframe(1))
        if revised := _of_own_revision(self, callers):
            return revised
        is_found = "import_module" in callers and sites.author_of(self.path) is Author.USER
        is_found = is_found and not own_modules.answers_for(self.path)
        is_input = is_found or "_find_and_load" not in callers or made.is_recent(self.path)
        is_input &= type(self).get_data is SourceFileLoader.get_data
        if is_found and is_input and frame and sites.is_by(frame, Author.USER) and not hasattr(self, "upwell_is_past"):
            replayed(site_of("module", name), lambda: self.path)
        source = _past_source(frame, self.path) if is_input else None
        if source is None:
            code = real_get_code(self, name)
            return _of_own_revision(self, callers) or code  # Another may just have taken its place.
        own_modules.note_load(self.name, importer.absolute(self.path), source)
        return self.source_to_code(source, self.path)

    def open_code(path: str) -> Any:
        frame: Any = sys._getframe(1)
        while frame and frame.f_globals.get("__name__") == "runpy":
            frame = frame.f_back
        source = _past_source(frame, path)
        return real_open_code(path) if source is None else io.BytesIO(source)

    sites.replace(SourceFileLoader, "get_code", get_code)
    sites.replace(io, "open_code", open_code)
    sys.meta_path.append(_PastFinder())


class _PastFinder:
    """The last that is asked. It finds a module whose file has gone since an earlier attempt imported it."""

    def find_spec(self, name: str, _path: object, _target: object = None) -> ModuleSpec | None:
        if not Recorder.is_recording() or not (past := recall(site_of("module", name))):
            return None
        spec: Any = spec_from_file_location(name, past[0])
        spec.loader.upwell_is_past = True
        return spec  # type: ignore[no-any-return]


def _of_own_revision(loader: Any, callers: set[str]) -> Any:
    """The code of a `runtime_env`'s module that is being imported, if the file may be of another revision."""
    file = str(loader.path)
    source = importer.revised().get(file) if "_find_and_load" in callers and ownership.is_unpacked(file) else None
    if source is None or made.is_recent(file):
        return None
    importer.note(file, source)
    return loader.source_to_code(source, file)


def _past_source(frame: Any, path: str) -> bytes | None:
    """None unless the file has changed."""
    if not Recorder.is_recording() or not frame or not sites.is_by(frame, Author.USER):
        return None
    return opening.past_contents(frame, Author.USER, path)
