"""A worker's side of `_sources`: which source it takes for each of the user's modules."""

from __future__ import annotations

import os
import sys
from typing import TYPE_CHECKING

from upwell._objects import value_of
from upwell._sources import importer, ownership
from upwell._sources.importer import Layer, Manner
from upwell._sources.late import LateModules
from upwell._worker.inputs import made

if TYPE_CHECKING:
    from upwell._process import Attachment, Program

_late: LateModules | None = None
_layers: dict[str, frozenset[str]] = {}
"""The files of each that has been added, by its digest."""


def enter(attachment: Attachment) -> None:
    global _late
    session, program = attachment
    # Under `upwell replay` the user tries a fix by editing a module.
    if program.sources is None or "UPWELL_REPLAY" in os.environ:
        return
    for package in program.sources.layers:
        if package.digest not in _layers:
            layer: Layer = value_of(*session.get([package.archive], None))
            importer.add(layer)
            _layers[package.digest] = frozenset(layer.files)
    if _late is None:
        _late, importer.choose = LateModules(program.sources, program.edition), _choose
        sys.meta_path.append(_late)


def answers_for(file: str) -> bool:
    """Whether an import of it needs no other record. A file that the step has written, or imports again, is data."""
    return _late is not None and not (file in importer.loaded or made.is_recent(file) or ownership.is_unpacked(file))


def is_foreseen(file: str, program: Program) -> bool:
    """Whether every worker that is sent this program's code would have the module as this one has it."""
    layers = program.sources.layers if program.sources else ()
    is_sent = any(file in _layers.get(package.digest, ()) for package in layers)
    return is_sent and importer.loaded.get(file) == importer.kept_source(file)


def save() -> dict[str, bytes]:
    """For an actor's pickle: the late modules."""
    return _late.taken.copy() if _late else {}


def restore(late: dict[str, bytes]) -> None:
    if _late:
        _late.taken.update(late)
        importer.add(Layer(late, {}, set()))


def _choose(name: str, file: str, manner: Manner) -> bytes | None:
    if manner is not Manner.IMPORT or not _late or not answers_for(file):
        return None
    source = importer.kept_source(file)
    return _late.source_of(name, file) if source is None else source
