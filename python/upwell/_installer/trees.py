"""For a folder that is filled under one name, and then given another."""

from __future__ import annotations

import os
import shutil
from pathlib import Path


def files_in(tree: str) -> list[str]:
    return [os.path.join(folder, name)[len(tree) + 1 :] for folder, _, files in os.walk(tree) for name in files]


def copy_missing(source: Path, target: Path) -> list[str]:
    """Returns their names. Bytecode is left out."""
    walk = os.walk(source, followlinks=True)
    files = (Path(folder, name) for folder, _, names in walk if not folder.endswith("__pycache__") for name in names)
    names = [name for it in files if it.is_file() and not (target / (name := str(it.relative_to(source)))).exists()]
    for name in names:
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source / name, target / name)
    return names


def move_missing(source: str, target: str) -> None:
    try:
        if not os.path.lexists(target):
            return os.rename(source, target)
    except OSError:
        if not os.path.lexists(target):  # Or else another worker was quicker.
            raise
    for name in os.listdir(source) if os.path.isdir(source) and os.path.isdir(target) else ():
        move_missing(os.path.join(source, name), os.path.join(target, name))


def sync(tree: str) -> None:
    """Or else, after a power cut, the folder could have its name and yet lack its contents."""
    paths = [os.path.join(folder, name) for folder, _, files in os.walk(tree) for name in (*files, ".")]
    # The advice begins a file's writing. With all begun, one commit of the file system's journal does for all.
    for action in lambda it: os.posix_fadvise(it, 0, 0, os.POSIX_FADV_DONTNEED), os.fsync:
        for path in paths:
            descriptor = os.open(path, os.O_RDONLY)
            try:
                action(descriptor)
            finally:
                os.close(descriptor)
