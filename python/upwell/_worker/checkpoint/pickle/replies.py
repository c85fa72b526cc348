"""Says when a call could not be replayed exactly, so that the checkpoint after it should go with its reply."""

from __future__ import annotations

import mmap
from typing import Any

from upwell._worker.checkpoint.pickle import databases, descriptor_state, files, sets
from upwell._worker.effects.files.maps import MAX_SEARCHED_BYTES

_WATCHED_SETS = 32


class Watch:
    """Of what the last checkpoint met."""

    def __init__(self, met_sets: list[Any], outside: list[Any], instance: Any, *, makes_sets: bool) -> None:
        maps = [(files.mapping_of(it), len(it)) for it in outside if type(it) is mmap.mmap and not it.closed]
        written = [(it.path, size) for it, size in maps if it.path and it.is_writable and it.is_shared]
        """A replay would find its own writes already there."""
        self.large_maps = [path for path, size_bytes in written if size_bytes > MAX_SEARCHED_BYTES]
        self._is_always_due = bool(written) or any(map(sets.follows_addresses, met_sets))
        self.databases = [databases.Watch(it) for it in outside if databases.is_on_file(it)]
        self._locks = descriptor_state.locks_among(outside)
        """A restore would wait for one that has since been given up, and taken by another."""
        self._sets = [it for it in met_sets if len(it) <= 1 and isinstance(it, set)][:_WATCHED_SETS]
        self._attributes = getattr(instance, "__dict__", {}) if makes_sets else {}

    def is_due(self) -> bool:
        if self._is_always_due or any(map(sets.follows_addresses, self._sets)):
            return True
        if self._locks and self._locks != descriptor_state.locks_among(it[0] for it in self._locks):
            return True
        if any(watch.is_due() for watch in self.databases):
            return True
        return any(type(value) is set and sets.follows_addresses(value) for value in list(self._attributes.values()))
