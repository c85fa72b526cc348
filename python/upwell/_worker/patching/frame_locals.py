"""Reads a running frame's variables, and leaves no trace of that."""

from __future__ import annotations

import sys
from types import CodeType, FrameType
from typing import Any

# To a frame's dict of variables: those of the frame, of whoever looks, and of `getrefcount`.
_OWN_REFERENCES = 3
_clearings = 0


def may_keep_its_locals(code: CodeType) -> bool:
    """Before Python 3.13, a look at a frame's variables writes them over the dict that `locals()` has given it."""
    return sys.version_info < (3, 13) and not {"locals", "vars"}.isdisjoint(code.co_names)


def locals_of(frame: FrameType) -> dict[str, Any]:
    global _clearings
    snapshot = frame.f_locals
    copy = dict(snapshot)
    # A function's would keep the values alive. But its code may have it too, by way of its frame.
    if type(snapshot) is dict and frame.f_code.co_flags & 1 and sys.getrefcount(snapshot) == _OWN_REFERENCES:
        _clearings += 1
        snapshot.clear()
    return copy


class LocalsKeeper:
    """As a profiling function returns, Python writes its frame's dict back over the variables. One that `locals_of`
    had cleared meanwhile, on any thread, would unbind them all."""

    def __init__(self) -> None:
        self._clearings = _clearings

    def is_refill_due(self, frame: FrameType) -> bool:
        """If so, the function must read `f_locals` as the very last thing that it does."""
        is_spared = may_keep_its_locals(frame.f_code)
        earlier, self._clearings = self._clearings, _clearings
        return earlier != self._clearings and not is_spared
