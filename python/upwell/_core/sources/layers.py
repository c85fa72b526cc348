"""A layer of sources, as a value in the cluster."""

from __future__ import annotations

import itertools
import pickle
from mmap import MAP_PRIVATE, mmap

from upwell._core.errors import value_of
from upwell._core.process import Package
from upwell._core.serialization import dumps
from upwell._core.sources.importer import Layer
from upwell._native import Session, digest

_PIECE_BYTES, _MAX_LOGGED_BYTES = 30 << 10, 1 << 20
_MAX_HEAP_BYTES = 128 << 10


def store(layer: Layer, session: Session) -> Package:
    """A usual one goes in pieces that fit in the log, so that it needs no room in the object store."""
    whole = pickle.dumps(tuple(layer._replace(files={file: bytes(it) for file, it in layer.files.items()})))
    value: object = whole
    if _PIECE_BYTES < len(whole) <= _MAX_LOGGED_BYTES:
        value = [session.put_code(dumps(whole[at : at + _PIECE_BYTES])) for at in range(0, len(whole), _PIECE_BYTES)]
    return Package(digest(dumps(whole)).hex(), session.put_code(dumps(value)))


def fetch(package: Package, session: Session) -> Layer:
    value = value_of(*session.get([package.archive], None))
    whole = value if isinstance(value, bytes) else b"".join(map(value_of, session.get(value, None)))
    files, located, native, *shadowed = pickle.loads(whole)  # Format 36 lacks the last.
    return Layer(_set_apart(files) if len(whole) > _MAX_HEAP_BYTES else files, located, native, dict(*shadowed))


def _set_apart(files: dict[str, bytes]) -> dict[str, bytes | memoryview]:
    """In the heap they would lie at other addresses in each worker, and so be in each one's first snapshot."""
    memory = mmap(-1, 1 + sum(map(len, files.values())), flags=MAP_PRIVATE)
    view = memoryview(memory).toreadonly()
    edges = itertools.pairwise(itertools.accumulate(map(memory.write, files.values()), initial=0))
    return {file: view[start:end] for file, (start, end) in zip(files, edges, strict=True)}
