"""Tells the user's own files, which may be edited at any time, from those that have been installed."""

from __future__ import annotations

import contextlib
import functools
import os
import re
import sys
from typing import Any

from upwell._core.recording import unrecorded

STANDARD_FOLDER = os.path.dirname(os.__file__) + os.sep
ENGINE_FOLDER = os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + os.sep
_PACKAGE_FOLDERS = "/site-packages/", "/dist-packages/"
_UNPACKED = re.compile(r"/[0-9a-f]{32}-[0-9a-f]{32}/")


def is_own(path: str, root: str | None) -> bool:
    """`root` is the folder in which its top-level package lies, if that is known."""
    inside = path + os.sep
    if inside.startswith((STANDARD_FOLDER, ENGINE_FOLDER)) or is_among_packages(inside) or is_unpacked(inside):
        return False
    return root is None or path.removeprefix(root).lstrip(os.sep).partition(os.sep)[0] not in _installed_in(root)


def is_installed(path: str) -> bool:
    """Among the packages of any Python, or in a folder of the search path whose receipts list this very file."""
    roots = (it.rstrip(os.sep) + os.sep for it in sys.path if type(it) is str and it.startswith(os.sep))
    listed = (path.removeprefix(root) in _files_installed_in(root) for root in roots if path.startswith(root))
    return is_among_packages(path) or (not path.startswith(STANDARD_FOLDER) and any(listed))


def is_among_packages(path: str) -> bool:
    return any(folder in path for folder in _PACKAGE_FOLDERS)


def is_of_interpreter(entry: str) -> bool:
    """Whether this entry of a search path is a part of the standard library, or a folder of installed packages."""
    archive = "python{}{}.zip".format(*sys.version_info)
    return (entry + os.sep).startswith(STANDARD_FOLDER) or is_among_packages(entry + os.sep) or entry.endswith(archive)


def is_unpacked(path: str) -> bool:
    """From a `runtime_env`, whose files are the same everywhere already."""
    return _UNPACKED.search(path) is not None


def unpacked_folder(path: str) -> str | None:
    """The one that has this file, if it is from a `runtime_env`."""
    return path[: found.end() - 1] if (found := _UNPACKED.search(path)) else None


def root_of(name: str, file: str) -> str | None:
    """The entry of the search path that leads to this module's file, unless it was found some other way."""
    stem = file.removesuffix(".py").removesuffix("/__init__")
    tail = os.sep + name.replace(".", os.sep)
    return stem.removesuffix(tail) or os.sep if stem.endswith(tail) else None


def file_of(module: Any) -> str:
    try:
        file = object.__getattribute__(module, "__dict__").get("__file__")  # Any other way sets off a lazy module.
    except AttributeError:
        return ""
    return file if type(file) is str else ""


@functools.lru_cache(1024)
def _installed_in(root: str) -> frozenset[str]:
    return frozenset(file.partition("/")[0] for file in _files_installed_in(root))


@functools.lru_cache(1024)
def _files_installed_in(root: str) -> frozenset[str]:
    """As by `pip install --target`."""
    names: set[str] = set()
    with unrecorded(), contextlib.suppress(OSError):
        for receipt in (name for name in os.listdir(root) if name.endswith(".dist-info")):
            with contextlib.suppress(OSError), open(os.path.join(root, receipt, "RECORD"), errors="replace") as record:
                names.update(line.partition(",")[0] for line in record)
    return frozenset(names)
