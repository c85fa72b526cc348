"""How large an image could be, and how to make or restore one where memory has no room for it."""

from __future__ import annotations

import mmap
import os
import posix
from typing import Any

from upwell._native import disk_file, free_memory_bytes, read_without_yielding, release_memory

_COPIES = 3
"""The pages that change while it is written, the image itself, and that again in the node's store, or in its trial."""
_BOOKKEEPING_SHARE, _BUFFERS_BYTES = 1 / 16, 32 << 20
"""What an image that goes to disk takes all the same: its forks' page tables, a digest for each page, and buffers."""


def resident_bytes() -> int:
    return int(read_without_yielding("/proc/self/statm").split()[1]) * os.sysconf("SC_PAGE_SIZE")


def own_bytes() -> int:
    """Without the pages of libraries, and of the stored values that it has ever read."""
    _, resident, shared, *_ = map(int, read_without_yielding("/proc/self/statm").split())
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE")


def has_room_for_image(viewed_bytes: int) -> bool:
    """`viewed_bytes` are those of the stored values that the process has views of."""
    return _COPIES * (resident_bytes() + viewed_bytes) <= free_memory_bytes()


def has_room_for_image_on_disk(viewed_bytes: int) -> bool:
    return _overhead_bytes(own_bytes() + viewed_bytes) <= free_memory_bytes()


def has_room_to_restore(memory_bytes: int) -> bool:
    return memory_bytes + _overhead_bytes(memory_bytes) <= free_memory_bytes()


def _overhead_bytes(memory_bytes: int) -> float:
    return _BOOKKEEPING_SHARE * memory_bytes + _BUFFERS_BYTES


def max_delta_bytes() -> int:
    return free_memory_bytes() // (_COPIES + 1)


def write_all(file: int, contents: memoryview) -> None:
    written_bytes = 0
    while written_bytes < len(contents):
        written_bytes += posix.write(file, contents[written_bytes:])


def move_to_disk(buffers: list[Any]) -> None:
    """Replaces each by a map of a file, whose pages the kernel can drop."""
    for place in range(len(buffers)):
        file = disk_file()
        try:
            write_all(file, memoryview(buffers[place]))
            os.fdatasync(file)
            buffers[place] = mmap.mmap(file, 0, prot=mmap.PROT_READ)
        finally:
            os.close(file)
    release_memory()
