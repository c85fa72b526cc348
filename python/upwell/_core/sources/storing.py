"""A driver's side: it stores its program's sources, and keeps to them itself."""

from __future__ import annotations

import contextlib
import os
import pickle
import sys
import threading
import time
from collections.abc import Iterable

from upwell._core.errors import value_of
from upwell._core.process import Attachment, Package, Sources, attached, process
from upwell._core.serialization import dumps
from upwell._core.sources import importer, ownership, writes
from upwell._core.sources.collecting import Collector
from upwell._core.sources.importer import Layer, Manner
from upwell._core.sources.late import LateModules
from upwell._native import Session, digest

_MAX_LAYERS = 16
_PIECE_BYTES, _MAX_LOGGED_BYTES = 30 << 10, 1 << 20


class _Stored:
    """Of one edition of one program."""

    def __init__(self, key: tuple[str, int], driver: str) -> None:
        self.key, self.collector = key, Collector()
        self.sources = Sources((), time.time(), driver)
        self.late = LateModules(self.sources, key[1])
        self.is_behind = False
        """A layer has been collected, and then refused."""


_stored: _Stored | None = None
_lock = threading.RLock()
_written: dict[str, bytes | None] = {}
"""The kept files that the driver writes, each with what it had in it at the last look."""


def attached_for_new_job() -> Attachment:
    """A task or an actor gets the modules that its driver has written, as they are when it is submitted."""
    if writes.named:
        note_writes_of_commands()
    if _written:
        with _lock:
            for file, before in list(_written.items()):
                if file not in importer.loaded and (source := importer.read(file)) not in (None, before):
                    _written[file] = source
                    importer.kept.files.pop(file, None)
                    _begin_edition()
    return attached()


def note_writes_of_commands() -> None:
    for file in writes.take_those_of_commands():
        _note_write(file)


def _note_write(file: str) -> None:
    """One that the driver has imported stays as that has it, until it is reloaded."""
    if (stored := _stored) and file not in importer.loaded and ownership.is_own(file, None):
        if (source := importer.kept_source(file)) is not None:
            _written.setdefault(file, source)
        with contextlib.suppress(OSError):
            if source is not None or os.stat(file).st_mtime < stored.sources.since:
                stored.late.note_written(file, is_by_driver=True)


def sources_for(attachment: Attachment, texts: Iterable[bytes]) -> Sources:
    """Those to send with code that may name modules in these texts."""
    global _stored
    session, program = attachment
    with _lock:
        if _stored is None or _stored.key != (program.job, program.edition):
            _stored = _Stored((program.job, program.edition), session.caller_id)
            importer.choose, importer.on_load = _choose, _note_load
            _set_last_finder(_stored.late)
            writes.watch(_note_write)
        stored, layer = _stored, _stored.collector.collect(texts)
        if layer.files or stored.is_behind:
            importer.add(layer)
            layers = stored.sources.layers
            if stored.is_behind or len(layers) >= _MAX_LAYERS:
                layers, layer = (), importer.kept
            stored.is_behind = True
            package = _store(layer, session)
            stored.sources, stored.is_behind = stored.sources._replace(layers=(*layers, package)), False
        return stored.sources


def _store(layer: Layer, session: Session) -> Package:
    """A usual one goes in pieces that fit in the log, so that it needs no room in the object store."""
    whole = pickle.dumps(tuple(layer))
    value: object = whole
    if _PIECE_BYTES < len(whole) <= _MAX_LOGGED_BYTES:
        value = [session.put_code(dumps(whole[at : at + _PIECE_BYTES])) for at in range(0, len(whole), _PIECE_BYTES)]
    return Package(digest(dumps(whole)).hex(), session.put_code(dumps(value)))


def fetch(package: Package, session: Session) -> Layer:
    value = value_of(*session.get([package.archive], None))
    whole = value if isinstance(value, bytes) else b"".join(map(value_of, session.get(value, None)))
    return Layer(*pickle.loads(whole))


def end_program() -> None:
    global _stored
    with _lock:
        _stored = importer.choose = importer.on_load = None
        _set_last_finder()
        _written.clear()
        importer.forget()


def _set_last_finder(*late: LateModules) -> None:
    sys.meta_path[:] = [*(finder for finder in sys.meta_path if not isinstance(finder, LateModules)), *late]


def _is_interactive() -> bool:
    """Somebody who edits a file and then imports it by hand means the new version."""
    return hasattr(sys, "ps1") or "ipykernel" in sys.modules


def _choose(name: str, file: str, manner: Manner) -> bytes | None:
    if manner is not Manner.IMPORT or _is_interactive() or file in importer.loaded or file in _written:
        return None
    if (source := importer.kept_source(file)) is None and _stored:
        source = _stored.late.source_of(name, file)
    if source is not None and source != importer.read(file):
        print(f"upwell: {file} has changed. This program keeps the version that it began with.", file=sys.stderr)
    return source


def _note_load(_name: str, file: str, source: bytes, manner: Manner) -> None:
    """Once a driver has loaded another version on purpose, what it submits runs on that, in other workers."""
    if manner is Manner.BY_PATH or importer.kept_source(file) in (None, source):
        return
    with _lock:
        _begin_edition()
        importer.forget()


def _begin_edition() -> None:
    if attachment := process.attachment:
        program = attachment.program
        process.attachment = attachment._replace(program=program.changed(edition=program.edition + 1))


def _forget_parent() -> None:
    """A child goes on with its parent's sources, and stores them again if it submits anything."""
    global _stored, _lock
    _stored, _lock = None, threading.RLock()


os.register_at_fork(after_in_child=_forget_parent)
