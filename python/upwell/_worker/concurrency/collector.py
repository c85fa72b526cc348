"""Keeps the collector from running by itself while turns are replayed.

A collection that the program could notice is an escape. So the run that is replayed has had none, and a replay that
came to one sooner would differ.
"""

from __future__ import annotations

import gc
import resource

_MAX_GROWTH_KIB = 512 << 10
"""Cycles may hold large arrays, which the first run had freed."""


class CollectorPause:
    """It goes by the threshold, since programs often disable the collector themselves."""

    def __init__(self) -> None:
        self._threshold = self._limit_kib = 0

    def begin(self) -> None:
        self._threshold, self._limit_kib = gc.get_threshold()[0] or self._threshold, _peak_kib() + _MAX_GROWTH_KIB
        gc.set_threshold(0)

    def end(self) -> None:
        if self._threshold and not gc.get_threshold()[0]:
            gc.set_threshold(self._threshold)
        self._threshold = 0

    def is_on(self) -> bool:
        return bool(self._threshold)

    def review(self, *, is_replay_over: bool) -> None:
        """The last turn that is replayed may go on for hours."""
        if self.is_on() and (is_replay_over or _peak_kib() > self._limit_kib):
            self.end()


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
