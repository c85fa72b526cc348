"""Which item each of a task's threads took from a `queue.Queue`. An actor's threads record their turns instead."""

from __future__ import annotations

import collections
import functools
import time
from collections.abc import Callable
from typing import Any

from upwell._native import Recorder
from upwell._process import process
from upwell._recording import recall, record
from upwell._worker.imports import when_imported
from upwell._worker.inputs import sites
from upwell._worker.patience import WakingClock

_UNNAMED = 0
"""An item that was put by something other than the step."""
_PATIENCE_S = 10.0
"""A replay that waits this long for its item has gone another way, and from then on takes what there is."""
_POLL_S = 0.001

_undo: list[Callable[[], None]] = []


def install() -> None:
    when_imported("queue", _record_queues)


def uninstall() -> None:
    """For a process that has become an actor."""
    while _undo:
        _undo.pop()()


def _is_recorded(frame: Any) -> bool:
    return bool(frame) and sites.is_by(frame, sites.Author.USER)


def _record_queues(module: Any) -> None:
    if process.actor:
        return
    queue = module.Queue
    real_put, real_get, real_empty = queue.put, queue.get, queue.empty

    def putting(self: Any, item: Any, block: bool, timeout: float | None, frame: Any) -> None:
        if (
            type(self) is queue
            and _is_recorded(frame)
            and (name := Recorder.start_branch(sites.at(frame, "put"), False))
        ):
            with self.mutex:
                vars(self).setdefault("upwell_names", collections.defaultdict(list))[id(item)].append(name.id)
        real_put(self, item, block, timeout)

    def getting(self: Any, block: bool, timeout: float | None, frame: Any) -> Any:
        if type(self) is not queue or not _is_recorded(frame):
            return real_get(self, block, timeout)
        site = sites.at(frame, "get")
        past = recall(site)
        if past == (None,):
            raise module.Empty
        if past and past[0] != _UNNAMED and (found := _await_item(self, past[0])):
            return found[0]
        if not past:
            _await_item(self, None)  # What is there now may be meant for a thread that is further behind.
        try:
            item = real_get(self, *((True, _PATIENCE_S) if past and not block else (block, timeout)))
        except module.Empty:
            past or record(site, None)
            raise
        with self.mutex:
            name = _forget(self, item, None)
        past or record(site, name)
        return item

    def put(self: Any, item: Any, block: bool = True, timeout: float | None = None) -> None:
        putting(self, item, block, timeout, sites.caller())

    def get(self: Any, block: bool = True, timeout: float | None = None) -> Any:
        return getting(self, block, timeout, sites.caller())

    def put_nowait(self: Any, item: Any) -> Any:
        return putting(self, item, False, None, sites.caller()) if type(self) is queue else self.put(item, block=False)

    def get_nowait(self: Any) -> Any:
        return getting(self, False, None, sites.caller()) if type(self) is queue else self.get(block=False)

    def empty(self: Any) -> bool:
        frame, is_empty = sites.caller(), real_empty(self)
        return Recorder.decide(sites.at(frame, "empty"), is_empty) if _is_recorded(frame) else bool(is_empty)

    for replacement in put, get, put_nowait, get_nowait, empty:
        name = replacement.__name__
        _undo.append(functools.partial(setattr, queue, name, getattr(queue, name)))
        sites.replace(queue, name, replacement)


def _await_item(queue: Any, name: int | None) -> tuple[Any] | None:
    """Takes the item of this name out, wherever it stands. Gives up when the replay is over."""
    if getattr(queue, "upwell_has_diverged", False):
        return None
    clock, extra_room = WakingClock(), 0
    try:
        while Recorder.is_replaying() and clock.elapsed_s() < _PATIENCE_S:
            with queue.mutex:
                names = getattr(queue, "upwell_names", {})
                for place, item in enumerate(queue.queue if name else ()):
                    if name in names.get(id(item), ()):
                        del queue.queue[place]
                        _forget(queue, item, name)
                        queue.not_full.notify()
                        return (item,)
                if name and 0 < queue.maxsize <= len(queue.queue):  # Later items have taken its place.
                    queue.maxsize, extra_room = queue.maxsize + 1, extra_room + 1
                    queue.not_full.notify()
            time.sleep(_POLL_S)
        queue.upwell_has_diverged = clock.elapsed_s() >= _PATIENCE_S
        return None
    finally:
        with queue.mutex:
            queue.maxsize -= extra_room


def _forget(queue: Any, item: Any, name: int | None) -> int:
    """Returns the item's name. One object that is in the queue several times has several, the oldest first."""
    names = getattr(queue, "upwell_names", {})
    if id(item) not in names:
        return _UNNAMED
    own: list[int] = names[id(item)]
    own.remove(name := name or own[0])
    if not own:
        del names[id(item)]
    return name
