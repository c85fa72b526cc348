"""A layer of sources, as a value in the cluster."""

from __future__ import annotations

import pickle

from upwell._core.errors import value_of
from upwell._core.process import Package
from upwell._core.serialization import dumps
from upwell._core.sources.importer import Layer
from upwell._native import Session, digest

_PIECE_BYTES, _MAX_LOGGED_BYTES = 30 << 10, 1 << 20


def store(layer: Layer, session: Session) -> Package:
    """A usual one goes in pieces that fit in the log, so that it needs no room in the object store."""
    whole = pickle.dumps(tuple(layer))
    value: object = whole
    if _PIECE_BYTES < len(whole) <= _MAX_LOGGED_BYTES:
        value = [session.put_code(dumps(whole[at : at + _PIECE_BYTES])) for at in range(0, len(whole), _PIECE_BYTES)]
    return Package(digest(dumps(whole)).hex(), session.put_code(dumps(value)))


def fetch(package: Package, session: Session) -> Layer:
    value = value_of(*session.get([package.archive], None))
    whole = value if isinstance(value, bytes) else b"".join(map(value_of, session.get(value, None)))
    files, located, native, *shadowed = pickle.loads(whole)  # Format 36 lacks the last.
    return Layer(files, located, native, dict(*shadowed))
