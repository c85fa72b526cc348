"""Notices that a task has changed one of the settings that libraries keep for the whole process."""

from __future__ import annotations

import contextlib
import sys
from typing import Any

from upwell._core.recording import unrecorded
from upwell._native import working_folder
from upwell._worker.checkpoint.pickle import origins
from upwell._worker.checkpoint.pickle.ambient import deciding_settings
from upwell._worker.patching import sites
from upwell._worker.replay import importing

_first: dict[Any, Any] = {}
"""As a new worker would have them, after the same imports."""
_last: dict[Any, Any] = {}
setters: set[str] = set()
"""The user's modules that have changed one as they were imported."""


def watch() -> None:
    """Ahead of a worker's first task."""
    _note_changes_by(None)
    importing.around_imports.append(_handle_import)


def note_folder() -> None:
    """The worker has entered its program's."""
    with contextlib.suppress(OSError):
        _first["folder"] = working_folder()


def are_changed() -> bool:
    now = deciding_settings()
    return not now.items() <= _first.items() and bool(_changes(now))


def are_modes_changed() -> bool:
    """As a task begins, since its outputs may well come from within a `with torch.no_grad()`."""
    if "torch" not in sys.modules and _first.get("folder") == working_folder():
        return False
    return bool(_changes(_modes()))


def _modes() -> dict[Any, Any]:
    modes = {"folder": working_folder()}
    if hasattr(torch := sys.modules.get("torch"), "get_default_dtype"):
        modes |= {name: getattr(torch, name)() for name in ("get_default_dtype", "is_grad_enabled")}
    return modes


def _changes(now: dict[Any, Any]) -> set[Any]:
    return {key for key, value in now.items() if _first.setdefault(key, value) != value}


def _handle_import(last: str | None, following: str | None) -> None:
    if _is_programs(last) or _is_programs(following):
        _note_changes_by(last)


def _is_programs(module: str | None) -> bool:
    if module is None:
        return True
    file = origins.package_of(module) not in origins.KNOWN and origins.file_of(sys.modules.get(module))
    return bool(file and sites.author_of(file) is sites.Author.USER)


def _note_changes_by(module: str | None) -> None:
    with unrecorded(), contextlib.suppress(Exception):  # Another thread may be importing one of those libraries.
        for key, value in (deciding_settings() | _modes()).items():
            before, _last[key] = _last.get(key, value), value
            if _first.setdefault(key, value) == before != value and module:
                _first[key] = value
                setters.update([module] if _is_programs(module) else [])
