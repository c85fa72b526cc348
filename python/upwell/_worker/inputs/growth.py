"""A small file that grows while it is open, as a log does. A replay finds its end where the first run found it.

What the file held when it was opened has been recorded. What came later is read again from the file, and checked.
"""

from __future__ import annotations

import contextlib
import io
import os
import weakref
import zlib
from typing import Any

from upwell._recording import recall, record
from upwell._worker.inputs import outside

_MAX_VAIN_READS = 20
"""Code that comes to the end of a copy this often is waiting for more."""


def follow(file: Any, site: int, path: str, content: bytes, *, is_copy: bool = False) -> Any:
    """`file` was opened for reading alone, and held `content`. It may be a copy of that in memory."""
    raw = getattr(getattr(file, "buffer", file), "raw", None)
    if raw is not None:
        reads = _Reads(raw, site, os.path.abspath(path), len(content), is_copy)
        raw.readinto, raw.readall, raw.leave_copy = reads.readinto, reads.readall, reads.leave_copy
    elif is_copy and _start_of(path, len(content)) == content:  # It is unbuffered, so its reads cannot be seen.
        outside.report_change(f"the file {path}")
    return file


class _Reads:
    """Stands between a buffer and its raw file."""

    def __init__(self, raw: io.FileIO, site: int, path: str, size_bytes: int, is_copy: bool) -> None:
        self._raw = weakref.ref(raw)
        self._site, self._path, self._size_bytes, self._is_copy = site, path, size_bytes, is_copy
        self._vain_reads = 0
        self._has_told = False

    def readall(self) -> bytes:
        raw: Any = self._raw()
        return self._read_past_end(raw, -1)

    def readinto(self, buffer: Any) -> int | None:
        raw: Any = self._raw()
        with memoryview(buffer) as whole, whole.cast("B") as view:
            if raw.tell() + len(view) <= self._size_bytes:
                return io.FileIO.readinto(raw, view)
            data = self._read_past_end(raw, len(view))
            view[: len(data)] = data
        return len(data)

    def leave_copy(self) -> None:
        """Goes on with the real file, if that still begins with what has been read of it."""
        raw: Any = self._raw()
        if self._is_copy and _start_of(self._path, self._size_bytes) == os.pread(raw.fileno(), self._size_bytes, 0):
            with contextlib.suppress(OSError), io.FileIO(self._path) as real:
                real.seek(raw.tell())
                os.dup2(real.fileno(), raw.fileno(), inheritable=False)
                self._is_copy = False

    def _read_past_end(self, raw: io.FileIO, wanted_bytes: int) -> bytes:
        old_bytes = max(self._size_bytes - raw.tell(), 0)
        if past := recall(self._site):
            old = raw.read(old_bytes if wanted_bytes < 0 else min(old_bytes, wanted_bytes))
            new = self._read_again(raw, *past[0])
            return old + (new if wanted_bytes < 0 else new[: wanted_bytes - len(old)])
        self.leave_copy()
        self._vain_reads += self._is_copy
        if self._vain_reads == _MAX_VAIN_READS and os.access(self._path, os.F_OK):
            self._tell()
        data = raw.read(wanted_bytes)
        new = data[old_bytes:]
        record(self._site, (len(new), zlib.crc32(new)))
        return data

    def _read_again(self, raw: io.FileIO, size_bytes: int, checksum: int) -> bytes:
        if not size_bytes:
            return b""
        self.leave_copy()
        data = raw.read(size_bytes)
        if (len(data), zlib.crc32(data)) != (size_bytes, checksum):
            self._tell()
        return data

    def _tell(self) -> None:
        if not self._has_told:
            self._has_told = True
            outside.report_change(f"the file {self._path}")


def _start_of(path: str, size_bytes: int) -> bytes | None:
    with contextlib.suppress(OSError), io.FileIO(path) as file:
        return os.pread(file.fileno(), size_bytes, 0)
    return None
