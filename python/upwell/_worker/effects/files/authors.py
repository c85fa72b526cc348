"""An *author* began with an empty file. So its writes may as well be made twice, and only its closing is logged."""

from __future__ import annotations

import contextlib
import os
import time
from os import ftruncate, lseek, pwrite, write
from typing import Any

from upwell._core.process import thread
from upwell._core.recording import with_exempted_methods
from upwell._native import (
    Nondeterminism,
    OwnFiles,
)
from upwell._worker.effects.files import (
    fresh_maps,
)
from upwell._worker.effects.files.handles import Handle
from upwell._worker.replay import (
    disks,
    outside,
    repeats,
)


@with_exempted_methods
class Author(Handle):
    def __init__(self, descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> None:
        self._may_show_draw = False
        """An earlier attempt may have written what native code had drawn, which is in no log."""
        super().__init__(descriptor, path, flags, token, is_real=is_real)

    def begin(self, size_bytes: int, *, is_logged: bool) -> None:
        self._may_show_draw = is_logged and not self.is_lost
        fresh_maps.note_creation(self._name, self._token)
        super().begin(size_bytes, is_logged=is_logged)

    def note_restore(self) -> None:
        self._may_show_draw = not self.is_lost

    def _write_recorded(self, data: Any) -> int:
        if not self._leaves_out(self.tell(), data):
            return write(self.descriptor, data)
        lseek(self.descriptor, len(data), os.SEEK_CUR)
        return len(data)

    def _write_placed(self, data: Any, offset: int) -> int:
        return len(data) if self._leaves_out(offset, data) else pwrite(self.descriptor, data, offset)

    def _truncate(self, size_bytes: int) -> None:
        if not self._leaves_out(size_bytes, None) or not self._is_real:
            ftruncate(self.descriptor, size_bytes)

    def _leaves_out(self, position: int, data: Any) -> bool:
        """If it does not, all is ready for the change."""
        outside.touch()
        if not self.is_lost and self._is_over():
            return True
        if self._may_show_draw and data and Nondeterminism.has_drawn() and self._has_already(position, data):
            if self._unsure:
                self._unsure.append((position, bytes(data)))
            return True
        if not self.is_lost and self._may_be_written():
            if not (self._is_exposed and self._is_readable):  # A map may have been written over it since.
                self._unsure.append((position, None if data is None else bytes(data)))
            return True
        since, self._written_at = self._written_at, time.monotonic()
        if outside.may_have_frozen(since):
            outside.save(self._name, is_done=False)
        else:
            outside.save_news(self._name)
        self._go_live(may_create=True)
        self._may_show_draw = False
        return False

    def _has_already(self, position: int, data: Any) -> bool:
        """If the file has other bytes there, a reader may have seen those. The output snapshot in reserve has their
        draw.

        A write that was made needs no save, whose snapshot would replace that one."""
        if thread.run and thread.run.finished:
            return False
        there = b""
        with contextlib.suppress(OSError):
            if self.path and (self._is_real or self._is_first_at(self.path)) and not disks.is_debugging():
                there = OwnFiles.read(self.path, [(position, len(data))])[0]
        if there == data:
            self._open_real()  # Its closing syncs it.
            return True
        self._may_show_draw = False
        if (there := there.rstrip(b"\0")) != data[: len(there)]:
            repeats.doubt()
        return False
