"""The files through which submitted scripts' output passes.

A script that ends removes its own. Those of one that dies stay on its machine for a day, for `upwell wait`.
"""

from __future__ import annotations

import contextlib
import os
import re
import tempfile
import time
from pathlib import Path

from upwell._core.recording import unrecorded
from upwell._native import scratch_folder

KEPT_BYTES = 64 << 20
"""Of the end of each stream."""
_LIST = 2
"""Added to a stream's descriptor, for the file that lists the values which have the rest of it."""
_KEPT_FOR_S = 24 * 60 * 60
_OWN_NAME = re.compile(r"[0-9a-f]{24}-[1-4]-[0-9a-f]{8}")
"""The folder may be one that the user had already."""


def create(driver: str, descriptor: int) -> int:
    """In place of those of the job's earlier attempts."""
    prefix = _prefix(driver, descriptor)
    replaced = prefix, _prefix(driver, descriptor + _LIST)
    for entry in _listing():
        with contextlib.suppress(OSError):
            if entry.name.startswith(replaced) or time.time() - entry.stat().st_mtime > _KEPT_FOR_S:
                os.unlink(entry)
    with contextlib.suppress(OSError):
        path = os.path.join(_folder(), prefix + os.urandom(4).hex())
        return os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


@unrecorded()
def list_pieces(driver: str, descriptor: int, ids: list[str]) -> None:
    with open(create(driver, descriptor + _LIST), "w") as file:
        file.write(" ".join(ids))


def is_one(path: str) -> bool:
    return _OWN_NAME.fullmatch(os.path.basename(path)) is not None


@unrecorded()
def last_change(driver: str) -> float:
    """For a task. It is 0 if this machine has nothing of that job."""
    return max((it.stat().st_mtime for descriptor in (1, 2) for it in _left_by(driver, descriptor)), default=0)


@unrecorded()
def read(driver: str, descriptor: int) -> tuple[list[str], int, bytes]:
    """For a task. Returns the IDs of the stream's first pieces, an offset in it, and the bytes from there on."""
    ids = [id for entry in _left_by(driver, descriptor + _LIST) for id in Path(entry).read_text().split()]
    for entry in _left_by(driver, descriptor):
        with open(entry, "rb") as file:
            file.seek(max(0, entry.stat().st_size - KEPT_BYTES))
            data = file.read().lstrip(b"\0")  # What a savepoint had saved is a hole.
            return ids, file.tell() - len(data), data
    return ids, 0, b""


def _left_by(driver: str, descriptor: int) -> list[os.DirEntry[str]]:
    return [entry for entry in _listing() if entry.name.startswith(_prefix(driver, descriptor))]


def _prefix(driver: str, descriptor: int) -> str:
    return f"{driver}-{descriptor}-"


def _listing() -> list[os.DirEntry[str]]:
    with contextlib.suppress(OSError):
        return [entry for entry in os.scandir(_folder()) if is_one(entry.name)]
    return []


def _folder() -> str:
    return scratch_folder(tempfile.gettempdir(), "output")
