"""An *author* began with an empty file. So its writes may as well be made twice, and only its closing is logged."""

from __future__ import annotations

import contextlib
import os
import posix
import time
import zlib
from os import fstat, ftruncate, lseek, pwrite, write
from typing import Any

from upwell._core import procfs
from upwell._core.process import thread
from upwell._core.recording import recall, record, site_of, unrecorded, with_exempted_methods
from upwell._native import (
    Nondeterminism,
    OwnFiles,
    Recorder,
)
from upwell._worker.effects.files import (
    fresh_maps,
)
from upwell._worker.effects.files.handles import Handle
from upwell._worker.effects.files.real_files import write_all
from upwell._worker.replay import (
    disks,
    outside,
    owned,
    repeats,
)

_BEGINNING_BYTES, _SECTOR_BYTES = 4096, 512

_era = 0


def era() -> int:
    """Stands for the life of this worker's node. A power cut, or another machine, brings another."""
    global _era
    if not _era:
        with unrecorded():
            started = procfs.read("stat", parent := posix.getppid()).rpartition(b")")[2].split()[19]
            _era = site_of(procfs.boot_id(), parent, started)
    return _era


def end_era() -> None:
    global _era
    _era = 0


@with_exempted_methods
class Author(Handle):
    def __init__(self, descriptor: int, path: str, flags: int, token: int, *, is_real: bool = True) -> None:
        self._may_show_draw = False
        """An earlier attempt may have written what native code had drawn, which is in no log."""
        self._may_have_lost_writes = False
        """Some were made in another era."""
        self._has_written = self._has_unanswered_writes = False
        self._beginning: tuple[int, int] | None = None
        """The size and the checksum of its first write, as that was really made, while nothing has replaced it."""
        super().__init__(descriptor, path, flags, token, is_real=is_real)

    def begin(self, size_bytes: int, *, is_logged: bool) -> None:
        self._may_show_draw = is_logged and not self.is_lost
        fresh_maps.note_creation(self._name, self._token)
        super().begin(size_bytes, is_logged=is_logged)

    def note_restore(self, position: int | None) -> None:
        super().note_restore(position)
        self._may_show_draw = not self.is_lost

    def rewind(self) -> None:
        super().rewind()
        self._beginning = None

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
        self._follow_eras()
        self._may_have_lost_writes |= self.era != era()
        self._note_sample(position, data)
        self._note_beginning(position, data)
        if not self.is_lost and self._is_over():
            return True
        if self._may_show_draw and data and Nondeterminism.has_drawn() and self._has_already(position, data):
            if self._unsure:
                self._unsure.append((position, bytes(data)))
            return True
        if not self.is_lost and self._may_be_written():
            self._has_unanswered_writes |= not (thread.run and thread.run.finished)
            self._unsure.append((position, None if data is None else bytes(data)))
            if self._may_have_lost_writes:  # Whatever follows the replay may read the file.
                self._lag()
            return True
        self._note_era()
        since, self._written_at = self._written_at, time.monotonic()
        if outside.may_have_frozen(since):
            outside.save(self._name, is_done=False)
        else:
            outside.save_news(self._name)
        self._go_live(may_create=True)
        self._may_show_draw = False
        return False

    def _note_beginning(self, position: int, data: Any) -> None:
        """If a replay's bytes differ from the first attempt's, the file may have those of any attempt, so none tell."""
        if not self._has_written and data and not position:
            Recorder.note_change_site(site := self._token ^ 2)
            head = bytes(data[:_BEGINNING_BYTES])
            beginning = len(head), zlib.crc32(head)
            if past := recall(site):
                self._beginning = beginning if beginning == past[0] else None
            elif not Recorder.is_replaying():
                self._beginning = record(site, beginning)
        elif self._beginning and position < self._beginning[0]:
            self._beginning = None
        self._has_written = True

    def _follow_eras(self) -> None:
        """Its writes are not logged, but each attempt says where it has gone on with them."""
        while past := recall(self._token ^ 1):
            self.era, disk = past[0]
            if not self.is_lost and self.path and disk and owned.is_redone(self.path, disk):
                self._may_have_lost_writes = self.is_lost = True
                self._go_live(may_create=True)

    def _note_era(self) -> None:
        if self.era != era() and not Recorder.is_replaying():
            Recorder.note_change_site(self._token ^ 1)
            self.era = record(self._token ^ 1, (era(), self._present_disk()))[0]

    def fileno(self, *, is_kept: bool = False) -> int:
        if self._is_writable and Recorder.is_recording():
            self._follow_eras()
            self._may_have_lost_writes |= self.era != era()
            self._note_era()
        return super().fileno(is_kept=is_kept)

    def _settle_unsure(self) -> None:
        """They are made again, since a power cut may have taken them, and since this attempt's bytes may differ."""
        unsure, self._unsure = self._unsure, []
        if self._is_real and not self._is_orphan:
            with contextlib.suppress(OSError):
                if self._is_exposed and self._is_readable:  # A map may have been written over them since.
                    unsure = self._lacking(unsure) if self._may_have_lost_writes else []
                elif not self._is_exposed and self._has_other_version():
                    unsure = []
        with contextlib.suppress(OSError):
            writes = [(position, data) for position, data in unsure if data is not None]
            spans = [(position, len(data)) for position, data in writes]
            if len(writes) == len(unsure) and self._read_back(spans) == [data for _, data in writes]:
                return  # To write the same would change the file's date.
        for position, data in unsure:
            ftruncate(self.descriptor, position) if data is None else write_all(self.descriptor, data, position)

    def _read_back(self, spans: list[tuple[int, int]]) -> list[bytes]:
        end = fstat(self.descriptor).st_size
        within = [(position, max(min(size_bytes, end - position), 0)) for position, size_bytes in spans]
        return OwnFiles.read(procfs.link_to(self.descriptor), within)

    def _lacking(self, unsure: list[tuple[int, bytes | None]]) -> list[tuple[int, bytes | None]]:
        """Those in whose place a power cut has left zeros, or less."""
        writes: list[tuple[int, bytes]] = []
        for position, data in unsure:
            writes.clear() if data is None else writes.append((position, data))
        found = zip(writes, self._read_back([(position, len(data)) for position, data in writes]), strict=True)
        return [it for it, there in found if there != it[1] and it[1].startswith(there.rstrip(b"\0"))]

    def _has_other_version(self) -> bool:
        """Whether another has written it anew, or emptied it, since this was last written to."""
        if not self._beginning:
            return False
        size_bytes, checksum = self._beginning
        (there,) = self._read_back([(0, size_bytes)])
        if not there:
            return not (self._may_have_lost_writes or self._has_unanswered_writes)
        is_cut_at_a_sector = len(there) < size_bytes and len(there) % _SECTOR_BYTES == 0
        may_be_torn = self._may_have_lost_writes and (there.endswith(b"\0") or is_cut_at_a_sector)
        return zlib.crc32(there) != checksum and not may_be_torn

    def _has_already(self, position: int, data: Any) -> bool:
        """If the file has other bytes there, a reader may have seen those. The output snapshot in reserve has their
        draw.

        A write that was made needs no save, whose snapshot would replace that one."""
        if thread.run and thread.run.finished:
            return False
        there = b""
        with contextlib.suppress(OSError):
            if (
                self.path
                and (self._is_real or (self.identity and self.identity.is_at(self.path)))
                and not disks.is_debugging()
            ):
                there = OwnFiles.read(self.path, [(position, len(data))])[0]
        if there == data:
            self._open_real()  # Its closing syncs it.
            return True
        self._may_show_draw = False
        if (there := there.rstrip(b"\0")) != data[: len(there)]:
            repeats.doubt()
        return False
