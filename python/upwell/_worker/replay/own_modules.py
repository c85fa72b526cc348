"""A worker's side of `_core/sources`: which source it takes for each of the user's modules."""

from __future__ import annotations

import ast
import os
import sys
import zlib
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core import inherited_context
from upwell._core.process import process, thread
from upwell._core.recording import recall, record, site_of
from upwell._core.sources import importer, layers, ownership, scripts
from upwell._core.sources.importer import Layer, LoadMode
from upwell._core.sources.late import LateModules
from upwell._native import Recorder
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import made, notices

if TYPE_CHECKING:
    from types import ModuleType

    from upwell._core.process import Attachment, Program

_MAX_NAMELESS = 64
"""A module that is loaded by its path may never be put in `sys.modules`."""
_SPAWNERS = "multiprocessing.spawn", "joblib.externals.loky.backend.spawn"
_INHERITING = """
import contextlib, sys
sys.path.append(root)
with contextlib.suppress(ImportError):  # It may be another installation of Python.
    from upwell._core.sources import importer
    importer.inherit(importer.Layer(*parts))
"""

originals: dict[str, str] = {}
"""The folder that its `working_dir` was made of, by that copy's path."""

_late: LateModules | None = None
_layers: dict[str, frozenset[str]] = {}
"""The files of each that has been added, by its digest."""
_unforeseen: dict[str, tuple[str, bytes]] = {}
"""The file and the compressed source of what an actor has loaded late, anew or by a path, by the module's name."""
_restored: dict[str, bytes] = {}


def enter(attachment: Attachment) -> None:
    global _late
    session, program = attachment
    # Under `upwell replay` the user tries a fix by editing a module.
    if program.sources is None or "UPWELL_REPLAY" in os.environ:
        return
    for package in program.sources.layers:
        if package.digest not in _layers:
            layer = layers.fetch(package, session)
            importer.add(layer)
            _layers[package.digest] = frozenset(layer.files)
    if _late is None:
        _late, importer.choose = LateModules(program.sources, program.edition), _choose
        importer.on_load, made.on_write = note_load, note_written
        sys.meta_path.append(_late)
        importer.prefer_drivers_modules()
        when_imported("multiprocessing.process", inherited_context.pass_on)
        for spawner in _SPAWNERS:
            when_imported(spawner, _pass_on_to_children)


def _pass_on_to_children(spawner: Any) -> None:
    """One that is not forked unpickles this before it imports anything of the user's."""
    real = spawner.get_preparation_data

    def get_preparation_data(*args: Any, **keywords: Any) -> Any:
        files = (_late.taken if _late else {}) | importer.kept.files
        files |= {file: zlib.compress(source, 1) for file, source in importer.revised().items()}
        layer = importer.kept._replace(
            files={file: bytes(it) for file, it in files.items() if not made.is_recent(file)}
        )
        return real(*args, **keywords) | ({"upwell": _Inheritance(layer)} if layer.files else {})

    sites.replace(spawner, "get_preparation_data", get_preparation_data)


class _Inheritance(NamedTuple):
    layer: Layer

    def __reduce__(self) -> tuple[Any, ...]:
        root = os.path.dirname(os.path.dirname(ownership.ENGINE_FOLDER))
        return exec, (_INHERITING, {"root": root, "parts": tuple(self.layer)})


def answers_for(file: str) -> bool:
    """Whether an import of it needs no other record. A file that the step has written, or imports again, is data."""
    return _late is not None and not (file in importer.loaded or made.is_recent(file) or ownership.is_unpacked(file))


def is_foreseen(file: str, program: Program) -> bool:
    """Whether every worker that is sent this program's code would have the module as this one has it."""
    layers = program.sources.layers if program.sources else ()
    is_sent = any(file in _layers.get(package.digest, ()) for package in layers)
    return is_sent and importer.loaded.get(file) == importer.kept_source(file)


def note_load(name: str, file: str, source: bytes, mode: LoadMode | None = None) -> None:
    if (process.actor or not process.task) and not ownership.is_unpacked(file):
        earlier = _unforeseen.pop(name, None)
        has_name = mode is not LoadMode.BY_PATH or importer.absolute(ownership.file_of(sys.modules.get(name))) == file
        if process.is_script and has_name:
            before = zlib.decompress(earlier[1]) if earlier else importer.kept_source(file)
            if before not in (None, source):
                scripts.send_reloaded(file, source)
        if source != importer.kept_source(file):
            _unforeseen[name] = file, zlib.compress(source, 1)
        for gone in [each for each in list(_unforeseen)[:-_MAX_NAMELESS] if each not in sys.modules]:
            _unforeseen.pop(gone, None)


def save() -> dict[str, bytes]:
    """For an actor's pickle: by file, each of its modules that the program's layers do not have as it has."""
    return _restored | dict(entry for name, entry in _unforeseen.copy().items() if name in sys.modules)


def restore(sources: dict[str, bytes]) -> None:
    _restored.update(sources)
    importer.kept.files.update(sources)
    importer.add(Layer(sources, {}, set(), {}))


def run_kept(module: ModuleType, file: str) -> bool:
    """For one that had been loaded by its path. Returns whether its source is there."""
    if (source := importer.kept_source(file)) is not None:
        importer.note(file, source)
        exec(compile(source, file, "exec", dont_inherit=True), vars(module))
    return source is not None


def _choose(name: str, file: str, mode: LoadMode) -> bytes | None:
    if mode is not LoadMode.IMPORT or not _late or not answers_for(file):
        return None
    if (source := importer.kept_source(file)) is None:
        source = _late.source_of(name, file)
    if source is None or not (Recorder.is_recording() or (thread.run and thread.run.deterministic)):
        return source
    return _as_rewritten(file, source, _late)


def _as_rewritten(file: str, first: bytes, late: LateModules) -> bytes:
    """A file that the program's own steps write is its data, though an earlier run may have left one there.

    Nor has anything run on a source that does not compile. A replay takes what its first run took.
    """
    if past := recall(site := site_of("rewritten", file)):
        return zlib.decompress(past[0])
    is_past = Recorder.is_recording() and (Recorder.is_replaying() or (thread.run and thread.run.finished))
    if is_past or (now := importer.read(file)) in (None, first):
        return first
    # A deterministic task has what its driver had written when it was submitted, and a re-run must have the same.
    if not late.is_written(file, counts_driver=Recorder.is_recording()) and _compiles(first):
        trouble = f"imports {file} as this program first had it, though it has changed. `reload` takes the new version."
        notices.warn(file, trouble)
        return first
    assert now is not None
    record(site, zlib.compress(now, 1))
    return now


def _compiles(source: bytes) -> bool:
    try:
        ast.parse(source)
    except (SyntaxError, ValueError):
        return False
    return True


def note_written(file: str) -> None:
    if _late and file.endswith(".py") and ownership.is_own(file, None):
        _late.note_written(file)
