"""Tells whether a folder that was unpacked still has all its files, since anything may clean /tmp.

A list of them lies beside it. The program may remove files itself, and those must stay away. So once it may have done
that, only the list is looked for: it is as old as any file, and a cleaner takes it no later.
"""

from __future__ import annotations

import contextlib
import os
import sys
import time
from collections.abc import Collection
from pathlib import Path
from typing import Any

from upwell._core.recording import excused, unrecorded

_LIST, _EDITED = ".list", ".edited"
_REMOVALS = frozenset({"os.remove", "os.rename", "os.rmdir", "shutil.rmtree"})
_EVENTS = _REMOVALS | {"subprocess.Popen", "os.system", "os.posix_spawn"}
_REST_PER_LOOK = 100
"""A large folder is looked through for only about one part in this many of the time."""

_next_look_s: dict[Path, float] = {}


def write(folder: Path, names: list[str]) -> None:
    draft = folder.with_suffix(f".{os.getpid()}")
    draft.write_bytes(b"".join(os.fsencode(name) + b"\0" for name in names))
    draft.rename(folder.with_suffix(_LIST))


def remove(folder: Path) -> None:
    for suffix in _LIST, _EDITED:
        folder.with_suffix(suffix).unlink(missing_ok=True)


def is_whole(folder: Path) -> bool:
    if not os.path.exists(f"{folder}{_LIST}"):
        return False
    if (began_s := time.monotonic()) < _next_look_s.get(folder, 0):
        return True
    try:
        with open(os.open(f"{folder}{_LIST}", os.O_RDONLY | os.O_NOATIME), "rb") as file:
            paths = [b"%b/%b" % (bytes(folder), name) for name in file.read().split(b"\0")]
            listed_ns = os.fstat(file.fileno()).st_mtime_ns
        if not all(map(os.path.lexists, paths)) and not _is_edited(folder, paths, listed_ns):
            return False
    except OSError:
        return False
    _next_look_s[folder] = began_s + (time.monotonic() - began_s) * _REST_PER_LOOK
    return True


def _is_edited(folder: Path, paths: list[bytes], listed_ns: int) -> bool:
    """Native code that has changed one file may have removed another, as a database does its journal."""
    is_changed = any(os.path.isfile(path) and os.stat(path).st_mtime_ns > listed_ns for path in paths)
    return is_changed or os.path.exists(f"{folder}{_EDITED}")


def watch_for_removals(folders: Collection[Path]) -> None:
    """By the program. A command may remove anything."""

    @excused
    @unrecorded()
    def note(removed: Any) -> None:
        with contextlib.suppress(OSError, TypeError):
            for folder in list(folders):
                if removed is None or os.path.abspath(os.fsdecode(removed)).startswith(f"{folder}/"):
                    folder.with_suffix(_EDITED).touch(0o600)

    events, is_finalizing = _EVENTS, sys.is_finalizing  # A hook outlives our globals.

    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event in events and not is_finalizing():
            note(arguments[0] if event in _REMOVALS else None)

    sys.addaudithook(audit)
