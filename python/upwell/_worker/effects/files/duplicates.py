"""Finds the other descriptors of an open file. Native code makes them too, so no shim would know of all."""

from __future__ import annotations

import contextlib
import os
from fcntl import F_GETFL, F_SETFL, fcntl
from os import fstat

from upwell._native import open_descriptors


def of(descriptor: int) -> list[int]:
    """Each shares its position and its flags. Another opening of the same file does not."""
    identity = (status := fstat(descriptor)).st_dev, status.st_ino
    try:
        others = [it for it in open_descriptors() if it.identity == identity and it.number != descriptor]
    except OSError:  # The process has no descriptor to spare.
        return []
    if not others:
        return []
    found, flags = [], fcntl(descriptor, F_GETFL)
    fcntl(descriptor, F_SETFL, flags ^ os.O_NONBLOCK)  # That means nothing to a file, and containers refuse `kcmp`.
    try:
        for other in others:
            with contextlib.suppress(OSError):
                if other.flags == flags != fcntl(other.number, F_GETFL):
                    found.append(other.number)
    finally:
        fcntl(descriptor, F_SETFL, flags)
    return found
