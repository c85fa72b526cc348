"""A file with no name ends with its process. A pickle has one copy of it, whatever has it open or mapped."""

from __future__ import annotations

import io
import mmap
import os
import tempfile
import weakref
from typing import Any

from upwell._core import procfs
from upwell._native import memory_file
from upwell._worker.checkpoint.pickle.raw_descriptors import descriptor_of, move_back


class _UnnamedFile:
    """It lasts as long as a pickler's memo, by which all its users come to one copy."""

    descriptor = -1
    is_mapped = False

    def __reduce__(self) -> tuple[Any, ...]:
        with open(procfs.link_to(self.descriptor), "rb") as whole:
            return copy_of, (whole.read(), self.is_mapped)


_met: weakref.WeakValueDictionary[tuple[int, int], _UnnamedFile] = weakref.WeakValueDictionary()


def behind(descriptor: int) -> _UnnamedFile:
    status = os.fstat(descriptor)
    file = _met.setdefault((status.st_dev, status.st_ino), _UnnamedFile())
    file.descriptor = descriptor
    return file


def mapped_as(identity: tuple[int, int]) -> _UnnamedFile | None:
    if (descriptor := descriptor_of(identity)) is None or os.fstat(descriptor).st_nlink:
        return None
    (file := behind(descriptor)).is_mapped = True
    return file


def copy_of(data: bytes, is_mapped: bool) -> Any:
    copy = io.BufferedRandom(io.FileIO(memory_file("copy"), "r+")) if is_mapped else tempfile.TemporaryFile()  # noqa: SIM115
    copy.write(data)
    copy.flush()
    return copy


def reopen(copy: Any, mode: str, flags: int, position: int, number: int | None = None) -> io.FileIO:
    file = io.FileIO(move_back(os.open(procfs.link_to(copy.fileno()), flags), number), mode)
    file.seek(position)
    return file


def remap(copy: Any, offset: int, size_bytes: int, is_writable: bool, position: int) -> mmap.mmap:
    access = mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ
    memory = mmap.mmap(copy.fileno(), size_bytes, access=access, offset=offset)
    memory.seek(position)
    return memory
