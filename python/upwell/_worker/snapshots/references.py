"""Finds the image that sibling processes share, so that a whole image of this one is only what differs from that."""

from __future__ import annotations

import hashlib
import sys
import time
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _errors, _native

if TYPE_CHECKING:
    from upwell._native import ImageWriter, ObjectRef, Session

_MAX_BYTES = 256 << 20
"""A larger one is mostly its own process's data."""
_TICK_S = 0.01
_READ_PATIENCE_S = 1.0


class Reference(NamedTuple):
    ref: ObjectRef[Any]
    contents: bytes
    """Its index."""
    requirements: bytes
    size_bytes: int


def find(session: Session, job: str, subject: str, own: ObjectRef[Any], patience_s: float) -> ObjectRef[Any] | None:
    """If there is none, later siblings are given `own`. It waits for one that a sibling is making."""
    # Only forks of one template have their objects at the same addresses. No program is given another's memory.
    kind = hashlib.blake2b(repr((id(sys.modules), job, subject)).encode(), digest_size=16).digest()
    capturer, deadline_s = _native.Capturer(session), time.monotonic() + patience_s
    while (found := capturer.find_reference(kind, own)) is None and time.monotonic() < deadline_s:
        time.sleep(_TICK_S)
    return None if found == own else found


def give(session: Session, ref: ObjectRef[Any], writer: ImageWriter) -> Reference | None:
    """None if it has gone since it was found. Otherwise it is held for as long as the result is."""
    values: Any = session.get([ref], _READ_PATIENCE_S)
    if values is None or _errors.is_error(values[0]):
        return None
    (image,) = values[0][2]
    written = _native.image_index(image)
    if written.needs or written.size > _MAX_BYTES:
        return None
    writer.give_reference(image)
    return Reference(ref, written.index, written.requirements, written.size)
