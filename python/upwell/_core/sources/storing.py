"""A driver's side: it stores its program's sources, and keeps to them itself."""

from __future__ import annotations

import contextlib
import os
import sys
import threading
import time
from collections.abc import Iterable

from upwell._core import environments
from upwell._core.process import Attachment, Sources, attached, process
from upwell._core.sources import importer, ownership, scripts, writes
from upwell._core.sources.collecting import Collector
from upwell._core.sources.importer import LoadMode
from upwell._core.sources.late import LateModules
from upwell._core.sources.layers import store
from upwell._core.sources.outline import Change, Outline

_MAX_LAYERS = 16


class _Stored:
    """Of one edition of one program."""

    def __init__(self, key: tuple[str, int], driver: str) -> None:
        self.key, self.collector = key, Collector()
        self.sources = Sources((), time.time(), driver)
        self.late = LateModules(self.sources, key[1])
        self.is_behind = bool(importer.kept.files)
        """More is kept than its layers have: from an earlier edition, or since a layer was refused."""


_stored: _Stored | None = None
_lock = threading.RLock()
_written: dict[str, bytes | None] = {}
"""The kept files that the driver writes, each with what it had in it at the last look."""
_outline = Outline()
_unhandled: Change | None = None
"""The least that has changed since the last submission, if a look is due."""
workers_path: list[str] = []
"""As of a worker's last submission. While that is `sys.path`, a task has nothing to catch up with."""
revision = 0
"""Rises whenever code that is stored already must be sent again, with more sources or a longer path."""


def attached_for_new_job() -> Attachment:
    """A task or an actor gets the modules that its driver has, or would import, when it is submitted."""
    global revision
    attachment = attached()
    if process.is_worker:
        if sys.path != workers_path:
            revision += list(dict.fromkeys(sys.path)) != list(dict.fromkeys(workers_path))
            workers_path[:] = sys.path
        if not process.script:
            return attachment
        process.script.own_changes.note_delegation()
        if process.mender:
            process.mender.note_waiters()
        revision += scripts.catch_up()
        return attached()
    if writes.named:
        note_writes_of_commands()
    if _written or not _outline.is_current() or _unhandled is not None:
        with _lock:
            _catch_up()
    return attached()


def _catch_up() -> None:
    """Workers that may have other code under some name are left behind, by a new edition."""
    global _outline, _unhandled, revision
    for file, before in list(_written.items()):
        if file not in importer.loaded and (source := importer.read(file)) not in (None, before):
            _expect(Change.CONFLICT)
            _written[file] = source
            importer.kept.files.pop(file, None)
    if _outline.is_current() and _unhandled is None:
        return
    importer.on_load = _note_load
    _expect(Change.NONE)  # Other threads must wait, though the outline will seem current.
    _expect(_outline.update())
    if _unhandled is Change.CONFLICT or environments.are_outdated(attached().program.job, importer.loaded.get):
        _expect(Change.CONFLICT)
        _begin_edition()
        _outline = Outline()
        _outline.update()
    revision += _unhandled is not Change.NONE
    _unhandled = None


def _expect(change: Change) -> None:
    global _unhandled
    _unhandled = max(_unhandled or change, change)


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
        layer.located.update(_outline.off_path.items() - importer.kept.located.items())
        layer.shadowed.update(_outline.shadowed.items() - importer.kept.shadowed.items())
        if any(layer) or stored.is_behind:
            importer.add(layer)
            layers = stored.sources.layers
            if stored.is_behind or len(layers) >= _MAX_LAYERS:
                layers, layer = (), importer.kept
            stored.is_behind = True
            package = store(layer, session)
            stored.sources, stored.is_behind = stored.sources._replace(layers=(*layers, package)), False
        return stored.sources


def end_program() -> None:
    global _stored, _outline, _unhandled
    with _lock:
        _stored = _unhandled = importer.choose = importer.on_load = None
        _outline = Outline()
        _set_last_finder()
        _written.clear()
        importer.forget()


def _set_last_finder(*late: LateModules) -> None:
    sys.meta_path[:] = [*(finder for finder in sys.meta_path if not isinstance(finder, LateModules)), *late]


def _is_interactive() -> bool:
    """Somebody who edits a file and then imports it by hand means the new version."""
    return hasattr(sys, "ps1") or "ipykernel" in sys.modules


def _choose(name: str, file: str, mode: LoadMode) -> bytes | None:
    if mode is not LoadMode.IMPORT or _is_interactive() or file in importer.loaded or file in _written:
        return None
    if (source := importer.kept_source(file)) is None and _stored:
        source = _stored.late.source_of(name, file)
    if source is not None and source != importer.read(file):
        print(f"upwell: {file} has changed. This program keeps the version that it began with.", file=sys.stderr)
    return source


def _note_load(name: str, file: str, source: bytes, mode: LoadMode) -> None:
    """Once a driver has loaded another version on purpose, what it submits runs on that, in other workers."""
    if mode is LoadMode.BY_PATH:
        if importer.absolute(ownership.file_of(sys.modules.get(name))) != file:
            return
        importer.note(file, source)
    with _lock:
        _expect(Change.NONE)
        if importer.kept_source(file) not in (None, source):
            _expect(Change.CONFLICT)
            importer.forget()
    if stored := _stored:
        stored.late.note_drivers(name, file, source)


def _begin_edition() -> None:
    importer.kept.located.clear()
    importer.kept.shadowed.clear()
    if attachment := process.attachment:
        environment = environments.with_sources(attachment, importer.source_of)
        program = attachment.program.changed(edition=attachment.program.edition + 1, environment=environment)
        process.attachment = attachment._replace(program=program)


def _forget_parent() -> None:
    """A child goes on with its parent's sources, and stores them again if it submits anything."""
    global _stored, _outline, _lock
    _stored, _outline, _lock = None, Outline(), threading.RLock()


os.register_at_fork(after_in_child=_forget_parent)
