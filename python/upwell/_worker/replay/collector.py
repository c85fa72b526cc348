"""Keeps the collector from running by itself while turns are replayed.

A collection that the program could notice is an escape. So the run that is replayed has had none, and a replay that
came to one sooner would differ.
"""

from __future__ import annotations

import functools
import gc
import resource

_MAX_GROWTH_KIB = 512 << 10
"""Cycles may hold large arrays, which the first run had freed."""

_get_threshold, _set_threshold = gc.get_threshold, gc.set_threshold
_withheld: list[int] = []
"""The program's first threshold, during a pause."""


def install() -> None:
    """The program must not see a pause."""

    @functools.wraps(_get_threshold)
    def get_threshold() -> tuple[int, ...]:
        first, *rest = _get_threshold()
        return *(_withheld or [first]), *rest

    @functools.wraps(_set_threshold)
    def set_threshold(*thresholds: int) -> None:
        _set_threshold(*thresholds)
        if _withheld:
            _set_threshold(0)
            _withheld[:] = map(int, thresholds[:1])

    vars(gc).update(get_threshold=get_threshold, set_threshold=set_threshold)


class CollectorPause:
    """It goes by the threshold, since programs often disable the collector themselves."""

    def __init__(self) -> None:
        self._limit_kib = 0

    def begin(self) -> None:
        _withheld[:], self._limit_kib = _withheld or _get_threshold()[:1], _peak_kib() + _MAX_GROWTH_KIB
        _set_threshold(0)

    def end(self) -> None:
        if self.is_on():
            self._limit_kib = 0
            for threshold in _withheld:
                _set_threshold(threshold)
            _withheld.clear()

    def is_on(self) -> bool:
        return bool(self._limit_kib)

    def review(self, *, is_replay_over: bool) -> None:
        """The last turn that is replayed may go on for hours."""
        if self.is_on() and (is_replay_over or _peak_kib() > self._limit_kib):
            self.end()


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
