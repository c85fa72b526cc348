"""Most snapshots are deltas: the bytes that have changed since the last. Each is an object that later ones hold."""

from __future__ import annotations

import contextlib
import os
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _native
from upwell._native import OutputSnapshotter, Resumed, SnapshotDeclined, free_memory_bytes
from upwell._worker.checkpoint.image import memory

if TYPE_CHECKING:
    from upwell._native import ObjectRef, Written

_LEAST_CHAIN_BYTES = 16 << 20
_LEAST_LINKS, _BYTES_PER_LINK = 100, 1 << 20
"""Each snapshot names all that it rests on, so a chain may be longer only where a new base would cost more."""
_NEAR_RATIO = 0.25
_RESTART_RATIO, _LEAST_RESTART_BYTES = 4, 4 << 20
"""A chain whose first delta was small beside its base begins again there, once it is so many times as large."""
_MAX_DOUBLINGS = 6


class Taken(NamedTuple):
    file: int
    size_bytes: int
    requirements: bytes
    earlier: list[ObjectRef[Any]]


class Deltas:
    def __init__(self, kept: list[ObjectRef[Any]]) -> None:
        self.kept = kept
        """Those that follow the base, in order."""
        self._first_bytes = 0
        self._has_begun = False
        self._refusals = self._chances_to_skip = 0

    def begin(self, output_snapshotter: OutputSnapshotter, base: Any) -> None:
        """Given all of the base, the next delta has only the bytes that differ from it."""
        self.forget()
        output_snapshotter.begin([base])
        _native.release_memory()
        self._has_begun = True

    def began_near(self, base: Written) -> bool:
        return self._first_bytes < _NEAR_RATIO * base.size

    def is_time_to_begin(self, output_snapshotter: OutputSnapshotter, base: Written) -> bool:
        is_long = output_snapshotter.chain_bytes > max(_RESTART_RATIO * self._first_bytes, _LEAST_RESTART_BYTES)
        is_due = not self.kept or (self.began_near(base) and (is_long or self.have_outgrown(output_snapshotter, base)))
        return is_due and not self._chances_to_skip

    def forget(self) -> None:
        self.kept, self._has_begun = [], False

    def take(
        self, output_snapshotter: OutputSnapshotter, images: list[Written], tried: bytes, options: Any
    ) -> Taken | Resumed | None:
        """`images` are the base and its reference. None if it must be an image, so that it can be tried."""
        earlier, goes_on = self.kept, bool(self.kept or self._has_begun)
        self.forget()  # Unless this one is kept too, the next must begin at the base.
        if self._chances_to_skip:
            self._chances_to_skip -= 1
            return None
        with contextlib.suppress(SnapshotDeclined):
            if not (goes_on and output_snapshotter.has_base):
                earlier = []
                output_snapshotter.begin([image.index for image in images])
            delta = output_snapshotter.take(max_delta_bytes=memory.max_delta_bytes(), **options)
            if isinstance(delta, Resumed):
                return delta
            if _native.have_same_needs(requirements := output_snapshotter.requirements or b"", tried):
                self._refusals, self._first_bytes = 0, self._first_bytes if earlier else delta.size
                return Taken(_in_file(output_snapshotter), delta.size, requirements, earlier)
        output_snapshotter.end()
        self._chances_to_skip, self._refusals = 2 ** min(self._refusals, _MAX_DOUBLINGS) - 1, self._refusals + 1
        return None

    def have_outgrown(self, output_snapshotter: OutputSnapshotter, base: Written) -> bool:
        """A restore has all the deltas in memory beside the process."""
        chain_bytes = output_snapshotter.chain_bytes if self.kept else 0
        is_large = chain_bytes > _LEAST_CHAIN_BYTES and chain_bytes > min(base.memory_bytes, free_memory_bytes()) // 2
        return is_large or len(self.kept) >= max(base.memory_bytes // _BYTES_PER_LINK, _LEAST_LINKS)


def end_of(tip: bytes, deltas: list[Any]) -> bytes | None:
    """The digest of the last, if each follows the one before it, and the first follows what has this digest."""
    for links in map(_native.links_of, deltas):
        if not links or links[0] != tip:
            return None
        tip = links[1]
    return tip


def _in_file(output_snapshotter: OutputSnapshotter) -> int:
    """A copy in the heap would be part of the next delta."""
    with contextlib.ExitStack() as stack, memoryview(output_snapshotter) as delta:
        stack.callback(os.close, file := _native.memory_file("snapshot"))
        memory.write_all(file, delta)
        stack.pop_all()
        return file
