"""For a folder that is filled under one name, and then given another."""

from __future__ import annotations

import os


def files_in(tree: str) -> list[str]:
    return [os.path.join(folder, name)[len(tree) + 1 :] for folder, _, files in os.walk(tree) for name in files]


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
    for folder, _, files in os.walk(tree):
        for name in (*files, "."):
            descriptor = os.open(os.path.join(folder, name), os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
