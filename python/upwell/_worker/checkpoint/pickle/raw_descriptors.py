"""A pickle cannot tell a descriptor from any other number. So these are found in the process, not in its state."""

from __future__ import annotations

import contextlib
import fcntl
import io
import os
import pickle
import posix
from collections.abc import Iterable
from typing import Any

from upwell._core import procfs
from upwell._native import open_descriptors
from upwell._worker.checkpoint.pickle import cleanups
from upwell._worker.effects.files import descriptors, handles

_reserved: set[int] = set()


def opened() -> list[int]:
    """By the actor."""
    return sorted({it.number for it in open_descriptors()} - cleanups.engines_descriptors)


def descriptor_of(identity: tuple[int, int]) -> int | None:
    """One that can read the file with this device and inode, as each map keeps."""
    for number in procfs.descriptors():
        with contextlib.suppress(OSError):
            is_readable = fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_WRONLY | os.O_PATH) == 0
            if is_readable and ((status := os.fstat(number)).st_dev, status.st_ino) == identity:
                return number
    return None


def refuse_own(numbers: list[int], pickled: Iterable[Any]) -> None:
    """One that the user's code has opened, and that none of these objects would open again, may be kept anywhere."""
    files = {handles.real_fileno(it) for it in pickled if type(it) is io.FileIO and not it.closed}
    for number in descriptors.still_open().intersection(numbers) - files:
        if not ((handle := handles.find(number)) and handle.has_object):
            path = os.readlink(procfs.link_to(number))
            raise pickle.PicklingError(f"it has {path} open by a file descriptor: keep os.fdopen() of it")


def reserve(numbers: list[int]) -> None:
    """Using one then gives `EBADF`, where it would have stood for the next file to be opened."""
    _reserved.update(set(numbers) - {it.number for it in open_descriptors()} if numbers else ())
    for number in _reserved:
        if (placeholder := posix.open(os.devnull, os.O_PATH)) != number:
            posix.dup2(placeholder, number, inheritable=False)
            posix.close(placeholder)


def move_back(descriptor: int, number: int | None) -> int:
    """Gives a file that has been opened again the number that it had, which the actor may have kept."""
    if number is None or number not in _reserved:
        return descriptor
    _reserved.remove(number)
    posix.dup2(descriptor, number, inheritable=False)
    posix.close(descriptor)
    return number
