"""Gives a stream's reader each item once, though a re-run of its generator yields them in another order.

The node takes a re-run's first items for the saved ones, place by place. One of them that was never saved is held
back here. If a saved item then comes late, it was only the order that differed, and a held one goes out in its place.
"""

from __future__ import annotations

import collections
from typing import TYPE_CHECKING, Any

from upwell._core.serialization import detached
from upwell._native import digest

if TYPE_CHECKING:
    from upwell._native import Outgoing

_FINGERPRINT_BYTES = 8
_MAX_HELD_BYTES = 256 << 20


class Streamed:
    """What the attempts of a generator have yielded, for the one that follows an exception."""

    def __init__(self) -> None:
        self._prints = bytearray()

    def note(self, item: Outgoing, index: int) -> None:
        if index * _FINGERPRINT_BYTES == len(self._prints):
            self._prints += digest(item)[:_FINGERPRINT_BYTES]

    def fingerprints(self) -> list[tuple[int, bytes]]:
        starts = range(0, len(self._prints), _FINGERPRINT_BYTES)
        return list(enumerate(bytes(self._prints[start : start + _FINGERPRINT_BYTES]) for start in starts))


class SavedItems:
    def __init__(self) -> None:
        self._end = 0
        self._forget()

    def _forget(self) -> None:
        self._owed: set[bytes] = set()
        """Saved, and not yet repeated."""
        self._seen: set[bytes] = set()
        self._held: collections.deque[Outgoing] = collections.deque()
        self._held_bytes = 0

    def expect(self, saved: list[tuple[int, bytes]], index: int) -> None:
        """Values that recur are not things in some order but readings, which only their places tell apart."""
        fingerprints = [fingerprint for place, fingerprint in saved if place >= index]
        self._owed.update(fingerprints)
        self._end = index + len(fingerprints)
        if len(set(fingerprints)) < len(fingerprints):
            self._forget()

    def exchange(self, item: Outgoing, index: int) -> Outgoing:
        """What to yield in this place."""
        if not self._owed:
            return item
        fingerprint, is_saved_place = digest(item)[:_FINGERPRINT_BYTES], index < self._end
        if fingerprint in self._seen or self._held_bytes > _MAX_HELD_BYTES:
            self._forget()
        elif fingerprint in self._owed:
            self._owed.remove(fingerprint)
            self._seen.add(fingerprint)
            if self._held and not is_saved_place:
                return self._held.popleft()
        elif is_saved_place:
            self._seen.add(fingerprint)
            self._held.append(held := detached(item))
            self._held_bytes += _size_of(held)
        return item


def _size_of(payload: Any) -> int:
    return sum(map(len, (*payload[1], *payload[2]))) if type(payload) is tuple else len(payload)
