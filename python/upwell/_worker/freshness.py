"""Tells whether the modules that a process has loaded are still those that a new process would load.

A library cannot safely be loaded twice. So a worker that has the wrong version gives way to a new one, and a template
that has starts again.
"""

from __future__ import annotations

import os
import sys
from importlib.machinery import PathFinder
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from collections.abc import Iterable

# A file system's clock is coarser than ours.
_CLOCK_SLACK_S = 0.05


class Preloaded:
    """The packages that the template has imported, apart from Python's own. To install one is to rewrite its files."""

    def __init__(self) -> None:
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


def any_outdated(names: Iterable[str], loaded_since: float) -> bool:
    """Whether the file of one of these modules has been touched since then, or `sys.path` now leads to another."""
    files = ((name, file) for name in names if (file := _file_of(name)))
    return any(_has_changed(file, loaded_since) or _is_shadowed(name, file) for name, file in files)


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


def _has_changed(file: str, since: float) -> bool:
    try:
        # An installer may give a new file an old time of modification, but not an old time of change.
        return os.stat(file).st_ctime > since - _CLOCK_SLACK_S
    except NotADirectoryError:  # It is inside an archive.
        return _has_changed(os.path.dirname(file), since)
    except OSError:
        return True


def _is_shadowed(name: str, file: str) -> bool:
    found = None if "." in name else PathFinder.find_spec(name)
    return found is not None and found.origin is not None and os.path.realpath(found.origin) != os.path.realpath(file)
