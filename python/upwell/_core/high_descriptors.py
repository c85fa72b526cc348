"""Keeps the engine's descriptors off the low numbers, which a script may take for itself by `os.dup2`."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterator
from posix import close

FIRST_OF_ENGINE = 40
"""All of them still fit in the table with which a process begins."""


@contextlib.contextmanager
def out_of_the_way() -> Iterator[None]:
    """For whatever is opened meanwhile."""
    fillers: list[int] = []
    with contextlib.suppress(OSError):
        while not fillers or fillers[-1] < FIRST_OF_ENGINE - 1:
            fillers.append(os.eventfd(0))
    try:
        yield
    finally:
        for filler in fillers:
            close(filler)
