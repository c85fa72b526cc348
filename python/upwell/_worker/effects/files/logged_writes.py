"""A file that is opened to be updated or added to. Each write is logged, and is made again only if it is lost."""

from __future__ import annotations

import io
import os
from os import fstat, ftruncate, lseek, pwrite, write
from typing import Any

from upwell._core.recording import with_exempted_methods
from upwell._worker.effects.files import handles
from upwell._worker.effects.files.handles import Handle, _Written
from upwell._worker.effects.files.real_files import write_all
from upwell._worker.replay import (
    disks,
    logs,
    made,
    owned,
    pieces,
    rebuilding,
)
from upwell._worker.replay.outside import Request
from upwell._worker.replay.pieces import Piece

MAX_HELD_BYTES = 64 << 10
"""A larger append to a log is read back from the file for a checkpoint."""


@with_exempted_methods
class LoggedWriter(Handle):
    def __init__(self, descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> None:
        self._is_redone = False
        """The logged write that a replay has come to is not there, and is written again."""
        self._last: tuple[int, _Written] | None = None
        """The latest write, and the input stream that made it."""
        self._replayed_line = b""
        """Its last append, if that was deferred and an earlier attempt made it."""
        super().__init__(descriptor, path, flags, token, is_real=is_real)

    def logs_writes(self) -> bool:
        return True

    def _write_placed(self, data: Any, offset: int) -> int:
        def write_now() -> _Written:
            count = pwrite(self.descriptor, data, offset)
            disks.sync(self.descriptor)
            return _Written(0, 0, count, int(offset) + count, self._present_disk(), self.inode)

        if not (request := Request(self._writes, self._name, changes=True)).is_logged:
            self._go_live(may_create=True)
            request.begin()
        written: _Written = request.outcome() if request.is_logged else request.carry_out(write_now)
        if written.token:  # Formats 35 and 36 count it among the other writes.
            self._logged_bytes = self._total_bytes = self._total_bytes + written.size_bytes
        if request.is_logged and self._is_missing(written):
            rebuilding.persist(self._name, lambda: write_all(self.descriptor, data[: written.size_bytes], offset))
        return written.size_bytes

    def _truncate(self, size_bytes: int) -> None:
        if (request := Request(self._others ^ 2)).is_logged:
            handles.note_rewrite(self.path or "")
            if (disk := request.outcome()) and not self.is_lost and self._is_to_be_redone(disk):  # Format 38 has none.
                self._open_real(is_thorough=True)
                ftruncate(self.descriptor, size_bytes)
            elif self.is_lost or not self._is_real:
                ftruncate(self.descriptor, size_bytes)
        else:
            self._go_live()
            request.begin()
            request.carry_out(lambda: ftruncate(self.descriptor, size_bytes), lambda _: self._sync_on_disk())

    def _sync_on_disk(self) -> disks.Disk:
        disks.sync(self.descriptor)
        return self._present_disk()

    def _is_on_another(self, disk: disks.Disk) -> bool:
        is_moved = disk and self.path and self._present_disk() not in ((), disk)
        return bool(is_moved and disks.is_another(self.path or "", disk) and owned.is_lost(self.path or "", disk))

    def _is_to_be_redone(self, disk: disks.Disk) -> bool:
        if not self._is_on_another(disk) or not owned.has(self.path or ""):
            return False
        owned.note_handling(self.path or "")
        return True

    def _is_missing(self, past: _Written) -> bool:
        if not self.is_lost and not self._is_on_another(past.disk):
            return False
        if owned.is_log(self._flags):
            return self.path is not None or self.has_nameless_file()
        if not self.is_lost:
            if not owned.has(self.path or ""):
                return False
            self._open_real(is_thorough=True)
        # An attempt may have made the append here, and died in the act.
        return not (self._flags & os.O_APPEND and fstat(self.descriptor).st_size >= past.position)

    def _append_to_own(self, path: str, piece: Piece) -> None:
        def append() -> None:
            with io.FileIO(path, "a+") as file:
                end = fstat(file.fileno()).st_size
                is_there = end > piece.position and not owned.is_rebuilt(path)
                rest = piece.data[pieces.found_bytes(file, piece) if is_there else 0 :]
                try:
                    write_all(file.fileno(), rest, end)
                except OSError:
                    file.truncate(end)
                    raise
                logs.note(path, fstat(file.fileno()).st_ino, max(end + len(rest) - len(piece.data), 0), len(piece.data))

        rebuilding.persist(path, append)
        made.note_open([path])

    def _write_again(self, data: Any, logged_bytes: int) -> int:
        """The log has it, with that size."""
        if not (self._is_redone or self._flags & os.O_APPEND):  # It was synced, with all that had gone before.
            handles.note_rewrite(self.path or "")
        if self._is_redone and not (owned.is_log(self._flags) and self.path):
            self._note_sample(self.tell(), data)
            return rebuilding.persist(self._name, lambda: write(self.descriptor, data))
        assert self._last
        position, past = lseek(self.descriptor, logged_bytes, os.SEEK_CUR) - logged_bytes, self._last[1]
        self._note_sample(position, data)
        self._replayed_line = bytes(data) if self._is_estimated else b""
        inode, is_log = past.inode or self.first_inode, bool(past.disk) and owned.is_log(self._flags)
        is_exact = not (self.is_trace or self._is_estimated)
        if self.path and (self._is_redone or (is_log and (not is_exact or len(data) <= MAX_HELD_BYTES))):
            span_bytes = 0 if logged_bytes == len(data) else logged_bytes
            piece = Piece(0, past.disk, inode, position, bytes(data), is_exact, (), span_bytes, logs.waiter())
            if self._is_redone and owned.is_only_its_own(self.path):
                self._append_to_own(self.path, piece)
            else:
                (logs.append_again if self._is_redone else logs.note_piece)(self.path, piece)
        elif self.path and owned.is_log(self._flags) and self._present_disk():
            logs.note(self.path, inode, position, logged_bytes)
        return len(data)
