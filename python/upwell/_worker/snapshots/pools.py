"""numexpr takes a new PID to mean a fork, and so that its threads are gone. In a restored process they are not.

It would start as many again, and they would overrun its barrier and spoil its sums. So no image has its threads.
"""

from __future__ import annotations

import sys


class Pools:
    def __init__(self) -> None:
        self._threads = 1

    def before_snapshot(self) -> list[int]:
        self._threads = _resize(1)
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        _resize(self._threads)


def _resize(threads: int) -> int:
    """Returns how many there were."""
    resize = getattr(sys.modules.get("numexpr"), "set_num_threads", None)
    return resize(threads) if resize else 1
