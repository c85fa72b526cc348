"""Most snapshots are deltas: the bytes that have changed since the last. Each is an object that later ones hold."""

from __future__ import annotations

import contextlib
import os
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _native
from upwell._native import Cutter, Resumed, SnapshotDeclined
from upwell._worker.checkpoint.image import memory

if TYPE_CHECKING:
    from upwell._native import ObjectRef, Written

_LEAST_CHAIN_BYTES = 16 << 20
_LEAST_LINKS, _BYTES_PER_LINK = 100, 1 << 20
"""Each snapshot names all that it rests on, so a chain may be longer only where a new base would cost more."""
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
        self._refusals = self._chances_to_skip = 0

    def take(self, cutter: Cutter, images: list[Written], tried: bytes, options: Any) -> Taken | Resumed | None:
        """`images` are the base and its reference. None if it must be an image, so that it can be tried."""
        earlier, self.kept = self.kept, []  # Unless this one is kept too, the next must begin at the base.
        if self._chances_to_skip:
            self._chances_to_skip -= 1
            return None
        with contextlib.suppress(SnapshotDeclined):
            if not (earlier and cutter.has_base):
                cutter.begin([image.index for image in images])
            delta = cutter.cut(max_delta_bytes=memory.max_delta_bytes(), **options)
            if isinstance(delta, Resumed):
                return delta
            if _native.have_same_needs(requirements := cutter.requirements or b"", tried):
                self._refusals = 0
                return Taken(_in_file(cutter), delta.size, requirements, earlier)
        cutter.end()
        self._chances_to_skip, self._refusals = 2 ** min(self._refusals, _MAX_DOUBLINGS) - 1, self._refusals + 1
        return None

    def have_outgrown(self, cutter: Cutter, base: Written) -> bool:
        """A restore has all the deltas in memory beside the process."""
        room_bytes = min(base.memory_bytes, _native.free_memory_bytes()) // 2
        is_large = bool(self.kept) and cutter.chain_bytes > max(room_bytes, _LEAST_CHAIN_BYTES)
        return is_large or len(self.kept) >= max(base.memory_bytes // _BYTES_PER_LINK, _LEAST_LINKS)


def _in_file(cutter: Cutter) -> int:
    """A copy in the heap would be part of the next delta."""
    with contextlib.ExitStack() as stack, memoryview(cutter) as delta:
        stack.callback(os.close, file := _native.memory_file("snapshot"))
        memory.write_all(file, delta)
        stack.pop_all()
        return file
