"""The kernel has a process's limits, scheduling and IDs, so no image does. Those that have changed are set again."""

from __future__ import annotations

import contextlib
import functools
import os
import resource
from collections.abc import Callable
from typing import Any

_KINDS = sorted(
    {number for name, number in vars(resource).items() if name.startswith("RLIMIT_")} - {resource.RLIMIT_RTTIME}
)
"""That one has the mark of the worker that took the image: see `leftovers`."""
_SETTINGS: list[tuple[Callable[[], Any], Callable[[Any], object]]] = [
    *((functools.partial(resource.getrlimit, it), functools.partial(resource.setrlimit, it)) for it in _KINDS),
    (lambda: os.sched_getaffinity(0), lambda cores: os.sched_setaffinity(0, cores)),
    (lambda: (os.sched_getscheduler(0), os.sched_getparam(0)), lambda it: os.sched_setscheduler(0, *it)),
    (os.getgroups, os.setgroups),
    (os.getresgid, lambda ids: os.setresgid(*ids)),
    (os.getresuid, lambda ids: os.setresuid(*ids)),  # Last, since it may give up the right to set the others.
]


def _present() -> list[Any]:
    return [read() for read, _ in _SETTINGS]


_usual_niceness: int | None = None


def note_usual_niceness() -> None:
    """Before the worker connects. One that is to recover something is favoured from then on."""
    global _usual_niceness
    _usual_niceness = _niceness()


def _niceness() -> int:
    return os.getpriority(os.PRIO_PROCESS, 0)


class Limits:
    def __init__(self) -> None:
        self._given = _present()
        """By the machine."""
        self._chosen: dict[int, Any] = {}
        self._usual = self._nicest = _niceness() if _usual_niceness is None else _usual_niceness
        """Only a rise counts: a node makes a worker less nice while it recovers."""

    def before_snapshot(self) -> list[int]:
        self._chosen = {place: it for place, it in enumerate(_present()) if it != self._given[place]}
        self._nicest = present if (present := _niceness()) >= self._usual else self._nicest
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self._given = _present()
            if self._nicest > self._usual:
                with contextlib.suppress(OSError):
                    os.setpriority(os.PRIO_PROCESS, 0, self._nicest)
            for place, chosen in self._chosen.items():
                with contextlib.suppress(OSError, ValueError):  # This machine allows less.
                    _SETTINGS[place][1](chosen)
