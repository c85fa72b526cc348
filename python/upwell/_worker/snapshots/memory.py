"""How large an image could be, and whether making one might leave the machine out of memory."""

from __future__ import annotations

import os
from pathlib import Path

from upwell._native import free_memory_bytes

_COPIES = 3
"""The pages that change while it is written, the image itself, and that again in the node's store."""


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def own_bytes() -> int:
    """Without the pages of libraries, and of the stored values that it has ever read."""
    _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE")


def has_room_for_image(viewed_bytes: int) -> bool:
    """`viewed_bytes` are those of the stored values that the process has views of."""
    return _COPIES * (resident_bytes() + viewed_bytes) <= free_memory_bytes()
