"""The sender's side of `classes`: a class that has changed carries a stamp, which says in which parts, and when.

No digest sees a stamp, and a class that has never changed has none.
"""

from __future__ import annotations

import weakref
from typing import Any, NamedTuple

from upwell._core import upcalls
from upwell._core.canonical.forms import Reduced, compared_as
from upwell._core.process import process
from upwell._native import stand_in

Marks = dict[str, object]
Times = dict[str, int]
"""For each part that has changed, a number that rises with each change."""

_EMPTY_DICT = stand_in(b"\x80\x05}.")


class Survey(NamedTuple):
    """Of a class, by `class_marks`. A global's key is its module's name, a colon and its own."""

    marks: Marks
    values: dict[str, Any]
    namespaces: dict[str, list[dict[str, Any]]]
    """Where each global lives."""
    bearers: set[str]
    """The attributes that are functions, or hold some."""


class Stamp(NamedTuple):
    """It travels as a dict, in the half of a class's state that cloudpickle ignores."""

    times: Times = {}  # noqa: RUF012
    """By the process that defined the class."""
    actors: tuple[bytes, ...] = ()
    """Those that the sending task has created, which heed its own changes too."""
    tasks_times: Times = {}  # noqa: RUF012


class _Sent(NamedTuple):
    marks: Marks
    times: Times

    def note(self, part: str, mark: object) -> None:
        global _changes
        self.marks[part] = mark
        self.times[part] = _changes = _changes + 1


received: weakref.WeakKeyDictionary[type, Times] = weakref.WeakKeyDictionary()
"""For each class that another process has defined, the changes that this one has been told of."""
created_actors: list[bytes] = []
"""By the running task."""

_sent: weakref.WeakKeyDictionary[type, _Sent] = weakref.WeakKeyDictionary()
_globals = _Sent({}, {})
_changes = _values_sent = 0


def begin_task() -> None:
    global _values_sent
    _values_sent = 0
    created_actors.clear()


def stamped(cls: type, state: tuple[dict[str, Any], Any], *, is_code: bool) -> tuple[dict[str, Any], Any]:
    """cloudpickle's state of a class that is about to be sent."""
    global _values_sent
    attributes, times = state[0], received.get(cls)
    times = times and times.copy()  # Another thread may be merging.
    if times is None:
        stamp = Stamp(_times_of(cls, attributes))
    elif not process.is_worker or process.is_script:  # Its copy never takes a change, so it goes on from there.
        after = max(times.values(), default=0)
        stamp = Stamp(times | {part: after + it for part, it in _times_of(cls, attributes).items()})
    elif is_code:
        _times_of(cls, attributes)
        stamp = Stamp(times)
    elif created_actors:
        _values_sent += 1  # A replay counts alike, whatever its worker has sent for other tasks.
        stamp = Stamp(times, tuple(created_actors), dict.fromkeys(_times_of(cls, attributes), _values_sent))
    else:
        stamp = Stamp(times)
    if stamp.times or stamp.tasks_times:
        return attributes, Reduced(compared_as(_EMPTY_DICT, stamp._asdict()))
    return state


def _times_of(cls: type, attributes: dict[str, Any]) -> Times:
    """Compares it with the last that this process sent."""
    now = upcalls.survey_class(attributes)
    for part in now.namespaces:
        if _globals.marks.setdefault(part, mark := now.marks.pop(part)) != mark:
            _globals.note(part, mark)
    if (sent := _sent.get(cls)) is None:
        sent = _sent[cls] = _Sent(now.marks, {})
    elif sent.marks != now.marks:
        for part in sorted(sent.marks.keys() | now.marks.keys()):
            if sent.marks.get(part) != now.marks.get(part):
                sent.note(part, now.marks.get(part))
    return sent.times | {part: _globals.times[part] for part in now.namespaces if part in _globals.times}
