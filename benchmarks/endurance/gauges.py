"""What processes take of a machine's memory and disk, as the kernel counts it."""

import contextlib
import os
import stat
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

MB = 1e6
_BLOCK_BYTES = 512


class Footprint(NamedTuple):
    """Of one node, in bytes."""

    node: int
    workers: int
    # The pages of its shared memory that exist, whether or not they hold anything.
    store: int
    # Spill files have no names, so a walk of the node's folder misses them.
    spilled: int


def private_bytes(pid: int) -> int:
    """Anonymous memory. A page that forked processes share is divided among them."""
    with contextlib.suppress(OSError):  # it has just ended
        for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines():
            if line.startswith("Pss_Anon:"):
                return int(line.split()[1]) << 10
    return 0


def footprint(pid: int) -> Footprint:
    files = dict(_nameless_files(pid))
    store = sum(size for name, size in files.items() if name.startswith("/memfd:"))
    workers = sum(private_bytes(worker.pid) for worker in psutil.Process(pid).children(recursive=True))
    return Footprint(private_bytes(pid), workers, store, sum(files.values()) - store)


def folder_bytes(folder: str) -> int:
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return sum(status.st_blocks * _BLOCK_BYTES for _, status in _statuses(paths))


def _nameless_files(pid: int) -> Iterator[tuple[str, int]]:
    for path, status in _statuses(Path(f"/proc/{pid}/fd").iterdir()):
        if stat.S_ISREG(status.st_mode) and status.st_nlink == 0:
            with contextlib.suppress(FileNotFoundError):
                yield os.readlink(path), status.st_blocks * _BLOCK_BYTES


def _statuses(paths: Iterable[Path]) -> Iterator[tuple[Path, os.stat_result]]:
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # files come and go
            yield path, path.stat()
