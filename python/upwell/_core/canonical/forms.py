"""Lets a value travel in one form and be compared in another."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from upwell._native import stand_in

StandIn = Callable[[Any], bytes]
"""Gives the bytes that stand for a value in a digest."""
Reducer = Callable[[Any, StandIn], Any]

_NOTHING = stand_in(b"")


class Reduced:
    """It is pickled as the reduction that it was given."""

    def __init__(self, reduced: Any) -> None:
        self._reduced = reduced

    def __reduce__(self) -> Any:
        return self._reduced


def compared_as(stand_in: bytes, value: Any) -> tuple[Any, ...]:
    """A reduction that loads as `value`."""
    return _unwrap, (stand_in, value)


def incidental(value: Any) -> Reduced:
    """It loads as the value, which counts for nothing in a digest."""
    return Reduced(compared_as(_NOTHING, value))


def _unwrap(_stand_in: bytes, value: Any) -> Any:
    return value
