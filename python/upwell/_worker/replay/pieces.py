"""The pieces of what a work item has appended to a log, and how much of each a file has already: see `logs`.

A write is added whole or not at all, whatever its bytes. So a piece says where its writes end.

No record has the order of a task's waiters, so what a replay finds that each has appended is a stream of its own.
"""

from __future__ import annotations

import bisect
import dataclasses
import io
import mmap
import os
from typing import NamedTuple

from upwell._worker.replay import disks

_SECTOR_BYTES = 512
"""A write that is torn ends at a multiple of this."""


class Piece(NamedTuple):
    start: int
    """In the stream."""
    disk: disks.Disk
    inode: int
    position: int
    """In the file to which it was written."""
    data: bytes
    is_exact: bool = True
    """Otherwise that file is taken to have it, since it may lie elsewhere there, or have other timings."""
    joints: tuple[int, ...] = ()
    """Where in the data one write ends and the next begins. A log that was the work item's own is one piece at position
    0, and has none."""
    span_bytes: int = 0
    """What it takes of the stream, if a replay has made it of writes with other sizes than the first time."""
    waiter: int = 0

    @property
    def end(self) -> int:
        return self.start + (self.span_bytes or len(self.data))

    def whole_bytes(self, size_bytes: int) -> int:
        """How many of its first so many bytes are whole writes."""
        ends = 0, *self.joints, len(self.data)
        return ends[bisect.bisect_right(ends, size_bytes) - 1]

    def bytes_before(self, end: int) -> int:
        """How much of it a file has that has the stream up to there."""
        size_bytes = len(self.data) if end >= self.end else max(end - self.start, 0)
        return self.whole_bytes(size_bytes) if self.position or self.span_bytes else size_bytes


class Doubt(NamedTuple):
    """A machine died with appends under way. They have been made again, but its file may have some too."""

    start: int
    position: int
    """They would lie from here on."""
    previous: bytes
    """The write before them, if that is known."""


@dataclasses.dataclass
class History:
    """What a work item knows of the files that its log has been."""

    homes: dict[tuple[disks.Disk, int, int], tuple[int, int]] = dataclasses.field(default_factory=dict)
    """By the disk and inode of each, and by waiter: how much of the stream it has, and the log's size then."""
    doubts: dict[disks.Disk, Doubt] = dataclasses.field(default_factory=dict)
    waiters_bytes: dict[int, int] = dataclasses.field(default_factory=dict)
    last_write: bytes = b""
    is_uneven: bool = False
    """A replay has made writes again with other sizes than the first time, or in another order."""

    def copy(self) -> History:
        return History(dict(self.homes), dict(self.doubts), dict(self.waiters_bytes), self.last_write, self.is_uneven)

    def left_bytes(self, path: str, inode: int, piece: Piece) -> int:
        """How much of it the work item left in this file in an earlier life."""
        homes = ((disk, it) for (disk, *key), it in self.homes.copy().items() if key == [inode, piece.waiter])
        end, size_bytes = max((it for disk, it in homes if not disks.is_another(path, disk)), default=(0, 0))
        is_uneven_log = piece.span_bytes and not piece.position and piece.start < end < piece.end
        return size_bytes if is_uneven_log else piece.bytes_before(end)

    def settle_doubt(self, file: io.FileIO, path: str, piece: Piece, done_bytes: int) -> int:
        """Counts in the writes that were under way as this file's machine died, and that it has.

        Only their bytes can say. So they are made again unless the writer's lines are evidently unlike all others."""
        for disk, (start, position, previous) in self.doubts.copy().items():
            is_due = start == piece.start + done_bytes < piece.end and not (piece.waiter or piece.span_bytes)
            if not is_due or disks.is_another(path, disk) or not file.seek(0, os.SEEK_END):
                continue
            del self.doubts[disk]
            with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as found:
                for end in [it for it in (*piece.joints, len(piece.data)) if it > done_bytes]:
                    write = piece.data[done_bytes:end]
                    is_unique = 0 <= found.find(previous or write, 0) == found.rfind(previous or write, 0)
                    if not is_unique or (at := found.find(write, position)) < 0:
                        return done_bytes
                    done_bytes, position = end, at + len(write)
                    if not previous:
                        return done_bytes
            self.doubts[disk] = Doubt(piece.end, position, previous)
        return done_bytes


def found_bytes(file: io.FileIO, piece: Piece, position: int | None = None, sure_bytes: int = 0) -> int:
    """How much of it the file has, if what follows its `sure_bytes` belongs at that position, or else at its own.

    Another's record may begin as one of its writes does. So part of a write counts only if the file was torn there."""
    position, rest = piece.position if position is None else position, piece.data[sure_bytes:]
    there = os.pread(file.fileno(), len(rest), position)
    if not rest.startswith(there):
        alike_bytes = next(at for at, (one, other) in enumerate(zip(there, rest, strict=False)) if one != other)
    elif not piece.position or (position + len(there)) % _SECTOR_BYTES == 0:
        return sure_bytes + len(there)
    else:
        alike_bytes = len(there)
    return max(piece.whole_bytes(sure_bytes + alike_bytes), sure_bytes)
