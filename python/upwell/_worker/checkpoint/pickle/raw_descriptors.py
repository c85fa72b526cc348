"""A pickle cannot tell a descriptor from any other number. So these are found in the process, not in its state."""

from __future__ import annotations

import io
import os
import pickle
import posix
from collections.abc import Iterable
from typing import Any

from upwell._native import open_descriptors
from upwell._worker.checkpoint.pickle import cleanups
from upwell._worker.effects.files import descriptors, handles


def left_out(pickled: Iterable[Any]) -> list[int]:
    """Those that the actor has opened, and that none of these objects would open again."""
    files = {handles.real_fileno(it) for it in pickled if type(it) is io.FileIO and not it.closed}
    return sorted({it.number for it in open_descriptors()} - cleanups.engines_descriptors - files)


def refuse_own(numbers: list[int]) -> None:
    """One that the user's code has opened, and not closed, may be kept anywhere."""
    for number in descriptors.still_open().intersection(numbers):
        if not ((handle := handles.find(number)) and handle.has_object):
            path = os.readlink(f"/proc/self/fd/{number}")
            raise pickle.PicklingError(f"it has {path} open by a file descriptor: keep os.fdopen() of it")


def reserve(numbers: list[int]) -> None:
    """Using one then gives `EBADF`, where it would have stood for the next file to be opened."""
    for number in set(numbers) - {it.number for it in open_descriptors()}:
        if (placeholder := posix.open(os.devnull, os.O_PATH)) != number:
            posix.dup2(placeholder, number, inheritable=False)
            posix.close(placeholder)
