"""Gives a stream's reader each item once, though its generator is run again and yields them in another order."""

from __future__ import annotations

import collections
import time
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any

from upwell._core.recording import site_of
from upwell._core.serialization import detached
from upwell._native import Recorder, digest
from upwell._worker.effects.randomness import streams
from upwell._worker.replay import entropy

if TYPE_CHECKING:
    from upwell._native import Outgoing

_RESTS_ON_DRAWS = site_of("a stream rests on draws")
_FINGERPRINT_BYTES = 8
_MAX_HELD_BYTES = 256 << 20
_PATIENCE_S = 30
"""A retry that repeats no earlier item for so long has other values. It may have no end that would show that."""


class Streamed:
    """What the tries of a generator have given its reader."""

    def __init__(self, *, may_retry: bool) -> None:
        self.count = 0
        self.digest: bytes | None = None
        self._prints = bytearray() if may_retry else None
        self._earlier_draws, self._has_drawn = entropy.draws, False

    def note(self, item: Outgoing, so_far: bytes) -> None:
        self.count, self.digest = self.count + 1, so_far
        if self._prints is not None:
            self._prints += _fingerprint_of(item)
            self._has_drawn = entropy.draws != self._earlier_draws or bool(streams.drawn)

    def rests_on_draws(self) -> bool:
        """A retry draws anew, so its items may not fit those that the reader has."""
        return self.count > 0 and Recorder.decide(_RESTS_ON_DRAWS, self._has_drawn)

    def _earlier(self) -> list[bytes]:
        prints = bytes(self._prints or b"")
        return [prints[start : start + _FINGERPRINT_BYTES] for start in range(0, len(prints), _FINGERPRINT_BYTES)]

    async def pass_over(self, take: Callable[[], Awaitable[Any]], saved: SavedItems) -> bool:
        """Drops as many of a retry's items as the reader has. Returns whether they were the same."""
        earlier, are_same = self._earlier(), True
        saved.expect(list(enumerate(earlier)), 0)
        for place, fingerprint in enumerate(earlier):
            if not (item := await take()):
                return False
            saved.exchange(item, place)
            are_same &= _fingerprint_of(item) == fingerprint
        return are_same

    async def catch_up(self, take: Callable[[], Awaitable[Any]]) -> tuple[list[Outgoing], bool]:
        """Runs a retry until it has yielded all that the reader has, in any order.

        Returns the other items that it has yielded by then, and whether it got so far. If not, as many of those are
        dropped as it has failed to repeat.
        """
        earlier = self._earlier()
        for place, fingerprint in enumerate(earlier):
            if not (item := await take()):
                return [], False
            if _fingerprint_of(item) != fingerprint:
                return await _find_out_of_order(item, take, earlier, place)
        return [], True


async def _find_out_of_order(
    item: Any, take: Callable[[], Awaitable[Any]], earlier: list[bytes], place: int
) -> tuple[list[Outgoing], bool]:
    """Values that recur are not things in some order but readings, which only their places tell apart."""
    owed, seen, held = set(earlier[place:]), set(earlier[:place]), list[Any]()
    missing, held_bytes, found_at = len(earlier) - place, 0, time.monotonic()
    may_be_order = len(set(earlier)) == len(earlier)
    while item:
        fingerprint = _fingerprint_of(item)
        if may_be_order and fingerprint in owed:
            owed.remove(fingerprint)
            missing, found_at = missing - 1, time.monotonic()
            if not missing:
                return held, True
        else:
            held.append(detached(item))
            held_bytes += _size_of(held[-1])
            may_be_order &= fingerprint not in seen and held_bytes <= _MAX_HELD_BYTES
            may_be_order &= time.monotonic() - found_at < _PATIENCE_S
        if not may_be_order and len(held) >= missing:
            break
        seen.add(fingerprint)
        item = await take()
    return held[missing:], False


class SavedItems:
    """For a replay or a retry that goes on after it has differed. Its first items are taken for the saved ones.

    One of them that was never saved is held back here. If a saved item then comes late, it was only the order that
    differed, and a held one goes out in its place.
    """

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
        fingerprint, is_saved_place = _fingerprint_of(item), index < self._end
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


def _fingerprint_of(item: Outgoing) -> bytes:
    return digest(item)[:_FINGERPRINT_BYTES]


def _size_of(payload: Any) -> int:
    return sum(map(len, (*payload[1], *payload[2]))) if type(payload) is tuple else len(payload)
