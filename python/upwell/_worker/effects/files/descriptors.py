"""Notes who has opened a file by its number. In another process that number would mean nothing, or another file."""

from __future__ import annotations

import os
from types import CodeType, FrameType

openers: set[CodeType] = set()
"""The code of each function that was running when one was opened."""
_holders: dict[int, tuple[int, int]] = {}
"""By descriptor, the `id` of the object whose method opened it, and the inode that it stood for."""


def is_open_in(holder: object, value: object) -> bool:
    try:
        return type(value) is int and value in _holders and _holders[value] == (id(holder), os.fstat(value).st_ino)
    except OSError:
        return False


def held_by(holder: object) -> list[int]:
    return [it for it in list(_holders) if _holders[it][0] == id(holder) and is_open_in(holder, it)]


def note(descriptor: int, frame: FrameType | None) -> None:
    if frame and "self" in frame.f_code.co_varnames:
        _holders[descriptor] = id(frame.f_locals.get("self")), os.fstat(descriptor).st_ino
    while frame:
        openers.add(frame.f_code)
        frame = frame.f_back
