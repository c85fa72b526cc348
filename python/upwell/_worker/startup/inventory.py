"""Tells whether a folder that was unpacked still has all its files, since anything may clean /tmp.

A list of them lies beside it. The program may remove files itself, and those must stay away. So a worker raises a flag
before it does anything that could: a removal, a command, or a change to a folder by native code. Once its step has
ended, it notes what is missing as the program's doing, and lowers the flag.

While any flag is up, only the list is looked for: it is as old as any file, and a cleaner takes it no later.
"""

from __future__ import annotations

import contextlib
import os
import resource
import shutil
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Any

from upwell._core.recording import exempted, unrecorded
from upwell._native import Nondeterminism

_LIST, _REMOVED, _FLAGS = ".list", ".removed", ".flags"
_REMOVALS = frozenset({"os.remove", "os.rename", "os.rmdir", "shutil.rmtree"})
_EVENTS = _REMOVALS | {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"}
_REST_PER_LOOK = 100
"""A large folder is looked through for only about one part in this many of the time."""
_QUICK_LOOK_S = 0.005
"""So much processor time is spent on any step that has raised its flag."""

_next_look_s: dict[Path, float] = {}
_next_lowering_s = 0.0
_flag_name = ""
_is_flag_up = False
_childrens_usage = 0


def write(folder: Path, names: list[str]) -> None:
    folder.with_suffix(_FLAGS).mkdir(exist_ok=True)
    draft = folder.with_suffix(f".{os.getpid()}")
    draft.write_bytes(_joined(names))
    draft.rename(folder.with_suffix(_LIST))


def remove(folder: Path) -> None:
    for suffix in _LIST, _REMOVED:
        folder.with_suffix(suffix).unlink(missing_ok=True)
    shutil.rmtree(folder.with_suffix(_FLAGS), ignore_errors=True)


def removed(folder: Path) -> set[str]:
    """By the program."""
    with contextlib.suppress(FileNotFoundError):
        return _read(folder.with_suffix(_REMOVED))
    return set()


def is_whole(folder: Path) -> bool:
    if not os.path.exists(f"{folder}{_LIST}"):
        return False
    if time.monotonic() < _next_look_s.get(folder, 0):
        return True
    try:
        missing = _missing(folder)
        # In this order, since a flag is lowered only after its removals have been noted.
        return bool(os.listdir(folder.with_suffix(_FLAGS))) or missing <= removed(folder) or _is_edited(folder)
    except OSError:
        return False


def end_rest(folder: Path) -> None:
    """For a while after each look, whatever that found, `is_whole` says yes without another."""
    _next_look_s.pop(folder, None)


def _missing(folder: Path) -> set[str]:
    began_s = time.thread_time()
    missing = {name for name in _read(folder.with_suffix(_LIST)) if not os.path.lexists(f"{folder}/{name}")}
    _next_look_s[folder] = time.monotonic() + (time.thread_time() - began_s) * _REST_PER_LOOK
    return missing


def _is_edited(folder: Path) -> bool:
    """Not all native code is seen. One that has changed a file may have removed another, as a database its journal."""
    listed_ns = folder.with_suffix(_LIST).stat().st_mtime_ns
    files = (folder / name for name in _read(folder.with_suffix(_LIST)) if not name.endswith(".py"))
    return any(file.is_file() and file.stat().st_mtime_ns > listed_ns for file in files)


def _joined(names: Iterable[str]) -> bytes:
    return b"".join(os.fsencode(name) + b"\0" for name in names)


def _read(file: Path) -> set[str]:
    with open(os.open(file, os.O_RDONLY | os.O_NOATIME), "rb") as opened:
        return set(os.fsdecode(opened.read()).split("\0")[:-1])


def _flag_of(folder: Path) -> str:
    global _flag_name
    _flag_name = _flag_name or os.urandom(8).hex()
    return f"{folder}{_FLAGS}/{_flag_name}"


def _raise_flag(folders: Iterable[Path]) -> None:
    global _is_flag_up
    for folder in folders:
        _is_flag_up = True
        with contextlib.suppress(OSError):
            os.symlink("-", _flag_of(folder))


@exempted
@unrecorded()
def watch_native_code(folders: Iterable[Path]) -> None:
    Nondeterminism.flag_next_folder_change(list(map(_flag_of, folders)))


@exempted
@unrecorded()
def end_step(folders: Collection[Path], has_children: Callable[[], bool]) -> None:
    global _is_flag_up, _next_lowering_s, _childrens_usage
    earlier, _childrens_usage = _childrens_usage, resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
    if not _is_flag_up and (earlier != _childrens_usage or has_children()):  # Not every start of one is audited.
        _raise_flag(folders)
    _is_flag_up |= not Nondeterminism.flag_next_folder_change(list(map(_flag_of, folders)))
    if not _is_flag_up or time.monotonic() < _next_lowering_s or has_children() or threading.active_count() > 1:
        return
    _is_flag_up, began_s = False, time.thread_time()
    for folder in folders:
        with contextlib.suppress(OSError):
            if missing := _missing(folder) - removed(folder):
                with open(folder.with_suffix(_REMOVED), "ab") as file:
                    file.write(_joined(missing))
            os.unlink(_flag_of(folder))
    _next_lowering_s = time.monotonic() + (time.thread_time() - began_s - _QUICK_LOOK_S) * _REST_PER_LOOK


def watch_for_removals(folders: Collection[Path]) -> None:
    """By Python. A child process may remove anything."""

    @exempted
    @unrecorded()
    def note(removed: Any) -> None:
        with contextlib.suppress(OSError, TypeError):
            path = None if removed is None else os.path.abspath(os.fsdecode(removed))
            _raise_flag(it for it in list(folders) if path is None or path.startswith(f"{it}/"))

    events, is_finalizing = _EVENTS, sys.is_finalizing  # A hook outlives our globals.

    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event in events and not is_finalizing():
            note(arguments[0] if event in _REMOVALS else None)

    sys.addaudithook(audit)
