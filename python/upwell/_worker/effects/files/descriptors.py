"""Notes who has opened a file by its number. In another process that number would mean nothing, or another file."""

from __future__ import annotations

import os
from types import CodeType, FrameType

openers: set[CodeType] = set()
"""The code of each function that was running when one was opened."""
_holders: dict[int, tuple[int, int]] = {}
"""By descriptor, the `id` of the object whose method opened it, or else of None, and the inode that it stood for."""


def is_open_in(holder: object, value: object) -> bool:
    return type(value) is int and _is_open_in(id(holder), value)


def _is_open_in(holder: int, descriptor: int) -> bool:
    try:
        return descriptor in _holders and _holders[descriptor] == (holder, os.fstat(descriptor).st_ino)
    except OSError:
        return False


def held_by(holder: object) -> list[int]:
    return [it for it in list(_holders) if _holders[it][0] == id(holder) and is_open_in(holder, it)]


def still_open() -> set[int]:
    """Whoever has opened them."""
    return {it for it, (holder, _) in list(_holders.items()) if _is_open_in(holder, it)}


def note(descriptor: int, frame: FrameType | None) -> None:
    holder = frame.f_locals.get("self") if frame and "self" in frame.f_code.co_varnames else None
    _holders[descriptor] = id(holder), os.fstat(descriptor).st_ino
    while frame:
        openers.add(frame.f_code)
        if holder is None and frame.f_code.co_filename.startswith("<frozen importlib"):  # A restore imports it again.
            _holders.pop(descriptor, None)
        frame = frame.f_back
