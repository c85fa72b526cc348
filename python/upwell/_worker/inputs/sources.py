"""Python files that a step runs by their paths, or reloads. It may have written them, so they are inputs.

What an `import` statement loads is the program itself, and is recorded only if a step has just written it.
"""

from __future__ import annotations

import io
import sys
from importlib.machinery import SourceFileLoader
from typing import Any

from upwell._native import Recorder
from upwell._worker.inputs import files, made, sites
from upwell._worker.inputs.sites import Author

_IMPORTERS = "importlib", "importlib._bootstrap", "importlib._bootstrap_external"


def install() -> None:
    real_get_code, real_open_code = SourceFileLoader.get_code, io.open_code

    def get_code(self: Any, name: str) -> Any:
        frame: Any = sys._getframe(1)
        is_import = False
        while frame and frame.f_globals.get("__name__") in _IMPORTERS:
            frame, is_import = frame.f_back, is_import or frame.f_code.co_name == "_find_and_load"
        is_input = type(self).get_data is SourceFileLoader.get_data and (not is_import or made.is_recent(self.path))
        source = _past_source(frame, self.path) if is_input else None
        return real_get_code(self, name) if source is None else self.source_to_code(source, self.path)

    def open_code(path: str) -> Any:
        frame: Any = sys._getframe(1)
        while frame and frame.f_globals.get("__name__") == "runpy":
            frame = frame.f_back
        source = _past_source(frame, path)
        return real_open_code(path) if source is None else io.BytesIO(source)

    sites.replace(SourceFileLoader, "get_code", get_code)
    sites.replace(io, "open_code", open_code)


def _past_source(frame: Any, path: str) -> bytes | None:
    """None unless the file has changed."""
    if not Recorder.is_recording() or not frame or not sites.is_by(frame, Author.USER):
        return None
    return files.past_contents(frame, Author.USER, path)
