"""How much of a work item's stream of appends its recoveries have added to a log that others may share: see `logs`.

It must lie with the file, since an answered call's input log takes no more entries. It is noted at each piece and never
synced, so it has a checksum of the file's last bytes, which shows whether a power cut has taken any since.
"""

from __future__ import annotations

import contextlib
import io
import mmap
import os
import struct
import zlib

from upwell._native import birth_ns
from upwell._worker.replay import pieces
from upwell._worker.replay.pieces import Piece

_FIRST, _ROW = struct.Struct("<2q"), struct.Struct("<Q2q")
"""How much of the stream the file surely has, and where in the file the next piece is being added, if it is. The same
follows for each waiter, after its input stream."""
_NOWHERE = -1
_EXTENT, _SEAL, _FILE = (1 << 64) - 1, (1 << 64) - 2, (1 << 64) - 3
"""In place of a waiter. These rows have where the pieces begin and end, the checksum, and the file's identity."""
_SEALED_BYTES = 64


class Progress:
    def __init__(self, file: io.FileIO, attribute: str, overflow: str) -> None:
        """It is kept in the `attribute`, or in the `overflow` file. ext4 has room for only some dozens of those."""
        self._file, self._attribute, self._overflow = file, attribute, overflow
        self._has_overflowed = False
        self._rows = self._read_overflow() or self._read_attribute()

    def _identity(self) -> tuple[int, int]:
        return os.fstat(self._file.fileno()).st_ino % (1 << 63), birth_ns(self._file.fileno()) or 0

    def _read_overflow(self) -> dict[int, tuple[int, int]]:
        with contextlib.suppress(OSError, struct.error), io.FileIO(self._overflow) as file:
            if (rows := _decode(file.readall())).get(_FILE) == self._identity():
                self._has_overflowed = True
                return rows
        return {}

    def _read_attribute(self) -> dict[int, tuple[int, int]]:
        """A copy of the file may be given its attributes. Format 38 does not say whose they are."""
        with contextlib.suppress(OSError):
            rows = _decode(os.getxattr(self._file.fileno(), self._attribute))
            return rows if rows.get(_FILE) in (None, self._identity()) else {}
        return {}

    def has_any(self) -> bool:
        return bool(self._rows)

    def note_beginning(self, waiter: int, given: int, position: int) -> None:
        """Ahead of a write, which is to follow so much of the stream."""
        self._rows.setdefault(_EXTENT, (position, 0))
        self._rows[waiter] = given, position
        self._write()

    def note_end(self, waiter: int, given: int, end: int) -> None:
        self._rows |= {waiter: (given, _NOWHERE), _EXTENT: (self._rows[_EXTENT][0], end), _SEAL: self._seal_at(end)}
        self._write()

    def _seal_at(self, end: int) -> tuple[int, int]:
        last = os.pread(self._file.fileno(), min(end, _SEALED_BYTES), max(end - _SEALED_BYTES, 0))
        return len(last), zlib.crc32(last)

    def _write(self) -> None:
        rows = self._rows | {_FILE: self._identity()}
        value = _FIRST.pack(*rows.pop(0, (0, _NOWHERE))) + b"".join(_ROW.pack(it, *rows[it]) for it in rows)
        if not self._has_overflowed:
            with contextlib.suppress(OSError):
                return os.setxattr(self._file.fileno(), self._attribute, value)
        with io.FileIO(os.open(self._overflow, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600), "w") as file:
            file.truncate(file.write(value))
        self._has_overflowed = True
        return None

    def given_bytes(self, piece: Piece, searched: dict[int, int]) -> int:
        """How much of it an earlier recovery has added.

        After a power cut only the bytes can say. `searched` then has, by waiter, where the last was found."""
        given, position = self._rows.get(piece.waiter, (0, _NOWHERE))
        first, end = self._rows.get(_EXTENT, (0, 0))
        if piece.start < given and (searched or (end and self._rows[_SEAL] != self._seal_at(end))):
            return self._search(piece, searched, searched.get(piece.waiter, first))
        sure_bytes = piece.bytes_before(given)
        if position == _NOWHERE or not piece.start <= given < piece.end:
            return sure_bytes
        end = next((it for it in piece.joints if it > sure_bytes), len(piece.data))
        self._file.seek(position)  # Another's line may have come in between.
        position += max(self._file.readall().find(piece.data[sure_bytes:end]), 0)
        return pieces.found_bytes(self._file, piece, position, sure_bytes)

    def _search(self, piece: Piece, searched: dict[int, int], start: int) -> int:
        size_bytes, found = self._file.seek(0, os.SEEK_END), -1
        if size_bytes > start:
            with mmap.mmap(self._file.fileno(), 0, access=mmap.ACCESS_READ) as contents:
                found = contents.find(piece.data, start)
        searched[piece.waiter] = size_bytes if found < 0 else found + len(piece.data)
        return pieces.found_bytes(self._file, piece, start) if found < 0 else len(piece.data)


def _decode(value: bytes) -> dict[int, tuple[int, int]]:
    rows = (0, *_FIRST.unpack_from(value)), *_ROW.iter_unpack(value[_FIRST.size :])
    return {key: (one, other) for key, one, other in rows}
