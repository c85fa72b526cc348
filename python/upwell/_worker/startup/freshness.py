"""Tells whether the modules that a process has loaded are still those that a new process would load.

A library cannot safely be loaded twice. So a worker that has the wrong version gives way to a new one, and a template
that has starts again.
"""

from __future__ import annotations

import os
import sys

from upwell._core.sources.ownership import ENGINE_FOLDER
from upwell._worker import own_source


class Preloaded:
    """The packages that the template has imported, apart from Python's own. To install one is to rewrite its files."""

    def __init__(self) -> None:
        own_source.keep(os.path.dirname(ENGINE_FOLDER))  # Upwell's own can then never be outdated.
        packages = {name: _file_of(name) for name in list(sys.modules) if "." not in name and name != "__main__"}
        self._stamps = {
            name: (file, _stamp(file))
            for name, file in packages.items()
            if file and name not in sys.stdlib_module_names
        }

    def are_outdated(self) -> bool:
        changed = [name for name, (file, stamp) in self._stamps.items() if _stamp(file) != stamp]
        # Another version of Upwell could not talk to the node that is running.
        return bool(changed) and "upwell" not in changed


def _file_of(name: str) -> str | None:
    # Not by getattr, which would set off a lazy module.
    try:
        spec = object.__getattribute__(sys.modules.get(name), "__dict__").get("__spec__")
    except AttributeError:
        return None
    is_from_file = getattr(spec, "has_location", False) and spec.name == name
    return spec.origin if is_from_file else None


def _stamp(file: str) -> tuple[int, int, int] | None:
    try:
        status = os.stat(file)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns
