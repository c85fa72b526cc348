"""Where each print stands among its step's. A replay gives it the same place, and the step's shard keeps only one."""

from __future__ import annotations

import itertools
import threading
import weakref
from typing import TYPE_CHECKING

from upwell._core.process import process
from upwell._core.recording import site_of
from upwell._worker.replay.spawning import here

if TYPE_CHECKING:
    from upwell._native import Run

Place = tuple[bytes, int, int]
"""The step, the print's number, and its key."""

_MAX_TEXTS = 1 << 16


class Places:
    def __init__(self, prints: int | None = 0) -> None:
        self.prints = prints
        """By the step's own thread. None if it has gone on from a pickle of format 38, which has no count."""
        self._others = self._round = 0
        self._texts: dict[int, itertools.count[int]] = {}

    def next(self, step: bytes, data: bytes, *, is_own_thread: bool) -> Place | None:
        """A task's other threads may print in any order, so each of their texts has its own count."""
        if self.prints is None:
            return None
        if is_own_thread:
            self.prints += 1
            return step, self.prints + self._others, site_of(step, self.prints, data)
        if len(self._texts) >= _MAX_TEXTS:
            self._texts, self._round = {}, self._round + 1
        text = site_of(step, self._round, "by another thread", data)
        self._others += 1
        return step, self.prints + self._others, site_of(text, next(self._texts.setdefault(text, itertools.count())))


_of_runs: weakref.WeakKeyDictionary[Run, Places] = weakref.WeakKeyDictionary()


def of(run: Run) -> Places:
    return _of_runs.get(run) or _of_runs.setdefault(run, Places())


class _Latest(threading.local):
    point: object = None
    outputs = 0
    """Of this thread, since it came to that point."""


_latest = _Latest()


def key_in_turn(output: object) -> int | None:
    """For each output of an actor's thread that belongs to no call. A replay brings it to the same points."""
    if not (process.actor and (logical_thread := here.logical_thread) and logical_thread.turns.is_recorded):
        return None
    point = logical_thread.name, logical_thread.point
    _latest.point, _latest.outputs = point, _latest.outputs + 1 if _latest.point == point else 1
    return site_of(process.actor.id, point, _latest.outputs, output)


def in_turn(data: bytes) -> Place | None:
    key = key_in_turn(data)
    return (process.actor.id, 0, key) if key and process.actor and process.actor.id else None
