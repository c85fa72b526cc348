"""How large an image could be, and whether making one might leave the machine out of memory."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

_COPIES = 3
"""The pages that change while it is written, the image itself, and that again in the node's store."""
_CONTROL_GROUPS = Path("/sys/fs/cgroup")


def resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def own_bytes() -> int:
    """Without the pages of libraries, and of the stored values that it has ever read."""
    _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE")


def has_room_for_image(viewed_bytes: int) -> bool:
    """`viewed_bytes` are those of the stored values that the process has views of."""
    return _COPIES * (resident_bytes() + viewed_bytes) <= min(
        _fields("/proc/meminfo")["MemAvailable:"] << 10, *_quotas()
    )


def _fields(path: str | Path) -> dict[str, int]:
    return {name: int(number) for name, number, *_ in map(str.split, Path(path).read_text().splitlines())}


def _quotas() -> list[float]:
    """What is left in each control group that this process is in, were the kernel to drop its files' pages."""
    left = [float("inf")]
    with contextlib.suppress(OSError):
        own = Path(Path("/proc/self/cgroup").read_text().rpartition("::/")[2].strip())
        for group in (_CONTROL_GROUPS / each for each in (own, *own.parents)):
            with contextlib.suppress(OSError, ValueError, KeyError):  # It has no limit.
                used = _fields(group / "memory.stat")
                left.append(int((group / "memory.max").read_text()) - used["anon"] - used["shmem"])
    return left
