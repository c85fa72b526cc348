"""A submitted script's side. Its submitter has stored its sources, and it adds what that could not foresee."""

from __future__ import annotations

import zlib

from upwell._core import environments
from upwell._core.process import Attachment, attached, process
from upwell._core.recording import exempted, unrecorded
from upwell._core.sources import importer, layers
from upwell._core.sources.importer import Layer
from upwell._core.sources.outline import Change, Outline

_outline = Outline()
_places: tuple[dict[str, str], dict[str, str]] = {}, {}
"""As they were last sent: see `Layer.located` and `Layer.shadowed`."""
_digest_of_places = ""


def catch_up() -> bool:
    """Ahead of a submission. Returns whether code that is stored already must be sent again."""
    global _places, _digest_of_places
    if _outline.is_current() or not attached().program.sources:
        return False
    is_conflict = _update_outline()
    places = dict(_outline.off_path), dict(_outline.shadowed)
    if places == _places and not is_conflict:
        return False
    unkept = {file for part in places for file in part.values()} - importer.kept.files.keys()
    files = {file: zlib.compress(it, 1) for file in sorted(unkept) if (it := importer.source_of(file)) is not None}
    _digest_of_places = _send(Layer(files, places[0], set(), places[1]), is_conflict, _digest_of_places)
    _places = places
    return True


@exempted
@unrecorded()
def _update_outline() -> bool:
    """Returns whether some name has come to stand for other code."""
    global _outline
    if is_conflict := _outline.update() is Change.CONFLICT:
        _outline = Outline()
        _outline.update()
    return is_conflict


def send_reloaded(file: str, source: bytes) -> None:
    if attached().program.sources:
        environment = environments.with_sources(attached(), {file: source}.get)
        _send(Layer({file: zlib.compress(source, 1)}, {}, set(), {}), begins_edition=True)
        process.attachment = attached()._replace(program=attached().program.changed(environment=environment))


def _send(layer: Layer, begins_edition: bool, outdated_digest: str = "") -> str:
    """Returns its digest. It goes first, since the first layer with a file counts."""
    session, program = attached()
    assert program.sources is not None
    package = layers.store(layer, session)
    others = (it for it in program.sources.layers if it.digest not in (package.digest, outdated_digest))
    sources = program.sources._replace(layers=(package, *others))
    process.attachment = Attachment(session, program.changed(edition=program.edition + begins_edition, sources=sources))
    return package.digest
