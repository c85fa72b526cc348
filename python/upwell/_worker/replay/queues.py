"""Which item each of a task's threads took from a `queue.Queue`, and whether it found an event set or a thread alive.

Threads that take turns record those instead.
"""

from __future__ import annotations

import collections
import functools
import heapq
import threading
import time
from collections.abc import Callable
from typing import Any

from upwell._core.process import process
from upwell._core.recording import recall, record, replayed
from upwell._native import Recorder, TaskTurns
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay.timeouts import WakingClock

_UNNAMED = 0
"""An item that was put by something other than the step."""
_TIMEOUT_S = 10.0
"""A replay that waits this long for anything has gone another way, and from then on takes what there is."""
_POLL_S = 0.001

_undo: list[Callable[[], None]] = []


def install() -> None:
    when_imported("queue", _record_queues)
    _record_events()


def uninstall() -> None:
    """For a process that has become an actor."""
    while _undo:
        _undo.pop()()


def _is_recorded(frame: Any) -> bool:
    return bool(frame) and sites.is_by(frame, sites.Author.USER) and not TaskTurns.are_on()


def _record_queues(module: Any) -> None:
    if process.actor:
        return
    queue, *_ = kinds = module.Queue, module.LifoQueue, module.PriorityQueue
    real_put, real_get, real_empty = queue.put, queue.get, queue.empty

    def putting(self: Any, item: Any, block: bool, timeout: float | None, frame: Any) -> None:
        if (
            type(self) in kinds
            and _is_recorded(frame)
            and (name := Recorder.start_input_stream(sites.at(frame, "put"), False))
        ):
            with self.mutex:
                vars(self).setdefault("upwell_names", collections.defaultdict(list))[id(item)].append(name.id)
        real_put(self, item, block, timeout)

    def getting(self: Any, block: bool, timeout: float | None, frame: Any) -> Any:
        if type(self) not in kinds or not _is_recorded(frame):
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
            item = real_get(self, *((True, _TIMEOUT_S) if past and not block else (block, timeout)))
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
        return putting(self, item, False, None, sites.caller()) if type(self) in kinds else self.put(item, block=False)

    def get_nowait(self: Any) -> Any:
        return getting(self, False, None, sites.caller()) if type(self) in kinds else self.get(block=False)

    def empty(self: Any) -> bool:
        frame, is_empty = sites.caller(), real_empty(self)
        return Recorder.decide(sites.at(frame, "empty"), is_empty) if _is_recorded(frame) else bool(is_empty)

    for replacement in put, get, put_nowait, get_nowait, empty:
        _replace(queue, replacement)


def _replace(owner: type, replacement: Any) -> None:
    name = replacement.__name__
    _undo.append(functools.partial(setattr, owner, name, getattr(owner, name)))
    sites.replace(owner, name, replacement)


class _Settings:
    """How often an event has been set during this task, since it may be cleared and used again."""

    def __init__(self) -> None:
        self.task, self.count = process.task, 0
        self._known: dict[int, int] = {}
        """To each input stream."""
        self._has_diverged = False

    @staticmethod
    def of(event: Any) -> _Settings:
        settings: _Settings = vars(event).setdefault("upwell_settings", _Settings())
        if settings.task is not process.task:
            settings = event.upwell_settings = _Settings()
        return settings

    def catch_up(self, site: int) -> bool:
        """For an input stream that found it set. False unless this task has set it again: an earlier one may have done
        so."""
        input_stream, count = it.id if (it := Recorder.input_stream()) else 0, self.count
        if Recorder.decide(site ^ 1, count != self._known.get(input_stream, 0)):
            count = self._known[input_stream] = replayed(site ^ 2, lambda: count)
            clock = WakingClock()
            while self.count < count and not self._has_diverged:
                self._has_diverged = clock.elapsed_s() > _TIMEOUT_S
                time.sleep(_POLL_S)
        return 0 < self._known.get(input_stream, 0) <= self.count


def _record_events() -> None:
    """A replay waits for what had happened, and is never told of it if it does not happen again."""
    event, thread = threading.Event, threading.Thread
    real_wait, real_is_set, real_set, real_is_alive = event.wait, event.is_set, event.set, thread.is_alive

    def as_before(self: Any, frame: Any, is_set: bool) -> bool:
        site = sites.at(frame, "event", depth=1)
        return Recorder.decide(site, is_set) and (_Settings.of(self).catch_up(site) or is_set or real_is_set(self))

    def set(self: Any) -> None:
        _Settings.of(self).count += 1
        real_set(self)

    def wait(self: Any, timeout: float | None = None) -> bool:
        frame, is_set = timeout is not None and sites.caller(), real_wait(self, timeout)
        return as_before(self, frame, is_set) if _is_recorded(frame) else is_set

    def is_set(self: Any) -> bool:
        frame, is_set = sites.caller(), real_is_set(self)
        return as_before(self, frame, is_set) if _is_recorded(frame) else is_set

    def is_alive(self: Any) -> bool:
        frame, is_alive = sites.caller(), real_is_alive(self)
        if not _is_recorded(frame):
            return is_alive
        was_alive = Recorder.decide(sites.at(frame, "alive", depth=1), is_alive)
        if getattr(self, "upwell_step", None) != ((input_stream := Recorder.input_stream()) and input_stream.step):
            return is_alive  # That depends on what the worker did before.
        if is_alive and not was_alive:
            self.join(_TIMEOUT_S)
        return was_alive or real_is_alive(self)

    for replacement in wait, is_set, set:
        _replace(event, replacement)
    _replace(thread, is_alive)


def _await_item(queue: Any, name: int | None) -> tuple[Any] | None:
    """Takes the item of this name out, wherever it stands. Gives up when the replay is over."""
    if getattr(queue, "upwell_has_diverged", False):
        return None
    clock, extra_room = WakingClock(), 0
    try:
        while Recorder.is_replaying() and clock.elapsed_s() < _TIMEOUT_S:
            with queue.mutex:
                names = getattr(queue, "upwell_names", {})
                for place, item in enumerate(queue.queue if name else ()):
                    if name in names.get(id(item), ()):
                        del queue.queue[place]
                        if type(queue).__name__ == "PriorityQueue":
                            heapq.heapify(queue.queue)
                        _forget(queue, item, name)
                        queue.not_full.notify()
                        return (item,)
                if name and 0 < queue.maxsize <= len(queue.queue):  # Later items have taken its place.
                    queue.maxsize, extra_room = queue.maxsize + 1, extra_room + 1
                    queue.not_full.notify()
            time.sleep(_POLL_S)
        queue.upwell_has_diverged = clock.elapsed_s() >= _TIMEOUT_S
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
