"""A module that its driver had not foreseen is *late*.

The first process to import one offers its file to the driver's shard, and all take what that has.
"""

from __future__ import annotations

import contextlib
import os
import sys
import zlib
from collections.abc import Sequence
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location

from upwell._core.process import Sources, process
from upwell._core.recording import recall, record, site_of, unrecorded
from upwell._core.sources import importer, ownership
from upwell._native import Failure, Recorder, Session, SessionLost

_MAX_OFFERED_BYTES = 1 << 20
_OFF_THE_PATH = "*"
_WRITTEN, _BY_DRIVER = "<written>", "driver"
"""In place of a module's name and of its flag, for a file that the program writes. All editions share such a note."""
_DRIVERS = "<driver's>"
"""Ahead of the name of a module that the driver has imported, for the actors that were made before. The flag is then
its edition, and all editions share that too."""


class LateModules:
    """Of one edition of one program. It is also the last finder, for those whose files this machine lacks."""

    def __init__(self, sources: Sources, edition: int) -> None:
        self._sources, self._edition = sources, edition
        self.taken: dict[str, bytes] = {}
        """Compressed, by file."""
        self._missing: set[str] = set()
        self._written: set[str] = set()

    def source_of(self, name: str, file: str) -> bytes | None:
        """It is an input of the step too, which may outlast what the driver's shard keeps."""
        if file not in self.taken:
            past = _recall(name)
            if (packed := past[1] if past and past[0] == file else self._offer(name, file)) is None:
                return None
            self._take(name, file, packed, is_recorded=past is not None)
        return zlib.decompress(self.taken[file])

    def find_spec(self, name: str, path: Sequence[str] | None = None, _target: object = None, /) -> ModuleSpec | None:
        names, caller = importer.callers(sys._getframe(1))
        if "_find_and_load" not in names or not caller or not _may_want_own(caller.f_code.co_filename):
            return None
        folders = importer.folders_of(sys.path if path is None else path)
        if path is not None and not any(ownership.is_own(folder, None) for folder in folders):
            return None
        past = _recall(name)
        if caller.f_code.co_filename.startswith(ownership.ENGINE_FOLDER):  # A pickle's sender has the module.
            self._missing.discard(name)
        if found := past or self._settled(name, folders) or self._drivers(name):
            self._take(name, *found, is_recorded=past is not None)
            return spec_from_file_location(name, found[0])
        return self._namespace(name, folders)

    def note_drivers(self, name: str, file: str, source: bytes) -> None:
        if len(packed := zlib.compress(source, 1)) <= _MAX_OFFERED_BYTES:
            self._ask(f"{_DRIVERS}{name}\0{file}\0{self._edition}", packed)

    def note_written(self, file: str, *, is_by_driver: bool = False) -> None:
        if file not in self._written:
            self._written.add(file)
            self._ask(f"{_WRITTEN}\0{file}\0{_BY_DRIVER if is_by_driver else ''}", b"")

    def is_written(self, file: str, *, counts_driver: bool) -> bool:
        notes = self._ask(f"{_WRITTEN}\0{file}\0")
        return file in self._written or any(counts_driver or flag != _BY_DRIVER for _, flag, _ in notes)

    def _take(self, name: str, file: str, packed: bytes, *, is_recorded: bool) -> None:
        self.taken[file] = packed
        if Recorder.is_recording() and not is_recorded:
            record(site_of("source", name), (file, packed))

    def _offer(self, name: str, file: str) -> bytes | None:
        """A file that is newer than the program may have been made by it, and be made anew, so it binds nobody."""
        source, is_older = importer.read(file), False
        with unrecorded(), contextlib.suppress(OSError):
            is_older = os.stat(file).st_mtime < self._sources.since
        packed = None if source is None else zlib.compress(source, 1)
        is_offered = is_older and len(packed or b"") <= _MAX_OFFERED_BYTES
        is_on_path = "." in name or ownership.root_of(name, file) in importer.folders_of(sys.path)
        settled = self._ask(f"{name}\0{file}\0{'' if is_on_path else _OFF_THE_PATH}", packed if is_offered else None)
        return next((each for *_, each in settled), packed)

    def _settled(self, name: str, folders: list[str]) -> tuple[str, bytes] | None:
        for file, flag, packed in () if name in self._missing else self._ask(f"{name}\0"):
            if flag == _OFF_THE_PATH or os.path.dirname(file.removesuffix("/__init__.py")) in folders:
                return file, packed
        return None

    def _drivers(self, name: str) -> tuple[str, bytes] | None:
        """From the nearest edition that has it."""
        notes = [] if name in self._missing else self._ask(f"{_DRIVERS}{name}\0")
        notes.sort(key=lambda note: abs(int(note[1]) - self._edition))
        return (notes[0][0], notes[0][2]) if notes else None

    def _namespace(self, name: str, folders: list[str]) -> ModuleSpec | None:
        files = [file for file, *_ in (() if name in self._missing else self._ask(f"{name}."))]
        places = [os.path.join(folder, name.rpartition(".")[2]) for folder in folders]
        if places := [place for place in places if any(file.startswith(place + os.sep) for file in files)]:
            return importer.namespace(name, places)
        tail = os.sep + name.replace(".", os.sep)
        files = [file for file, *_ in (() if name in self._missing else self._ask(f"{_DRIVERS}{name}."))]
        if places := sorted({file.rpartition(tail + os.sep)[0] + tail for file in files if tail + os.sep in file}):
            return importer.namespace(name, places)
        self._missing.add(name)
        return None

    def _ask(self, key: str, packed: bytes | None = None) -> list[tuple[str, str, bytes]]:
        """Each answer has a file, its flag and its source. A forked child has no session, and a shard may be lost."""
        edition = 0 if key.startswith((_WRITTEN, _DRIVERS)) else self._edition
        key = f"{edition}\0{key}".encode(errors="backslashreplace").decode()
        with contextlib.suppress(SessionLost), unrecorded():
            found = process.attachment and process.attachment.session.offer_source(self._sources.driver, key, packed)
            if found and not isinstance(found, Failure):
                return [(parts[2], parts[3], source) for key, source in found if (parts := key.split("\0"))]
        return []


def sources_of(driver: str, session: Session) -> dict[str, bytes]:
    """Those that the processes of that program's first edition have offered, by their files."""
    found = session.offer_source(driver, "0\0", None)
    notes = [] if isinstance(found, Failure) else [(key.split("\0"), packed) for key, packed in found]
    return {parts[2]: zlib.decompress(packed) for parts, packed in notes if parts[1] != _WRITTEN}


def _recall(name: str) -> tuple[str, bytes] | None:
    past = recall(site_of("source", name)) if Recorder.is_recording() else None
    return past[0] if past else None


def _may_want_own(importers_file: str) -> bool:
    """A library looks for many modules that it can do without. The engine imports what a pickle names."""
    return importers_file.startswith(ownership.ENGINE_FOLDER) or ownership.is_own(importers_file, None)
