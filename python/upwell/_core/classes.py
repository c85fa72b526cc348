"""Decides what a value may do to its reader's classes.

A class of a script travels by value, and cloudpickle sets all its attributes again whenever a pickle has it. A process
has one class for all those versions, so some must give way:

1. A task or a constructor has a class as its arguments have it, or else as its code has it, whatever ran before. A
   class that an actor's code does not name is as each call's first value has it.
2. A later value sets only a part that the defining process has changed since, or for an actor the task that created
   it. If the reader has changed that part too, it keeps its own, with a warning.
3. A driver's classes never change, nor do those that running code has defined.

`class_marks` says what the parts are, and `class_changes` how a sender tells of its changes.
"""

from __future__ import annotations

import contextlib
import dataclasses
import enum
import functools
import threading
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

from cloudpickle import cloudpickle

from upwell._core import class_changes, script_classes, upcalls
from upwell._core.class_changes import Marks, Stamp, Survey, Times, received
from upwell._core.process import attached, process, thread

T = TypeVar("T")
_Attributes = dict[str, Any]

_real_fill, _real_fill_function = cloudpickle._class_setstate, cloudpickle._function_setstate


class Source(enum.Enum):
    """Of a pickle."""

    CODE = enum.auto()
    ARGUMENT = enum.auto()
    REF_ARGUMENT = enum.auto()
    GET = enum.auto()


@dataclasses.dataclass
class _Given:
    """A worker's class, as others have last set it. It keeps nothing alive, which would pass for a leak."""

    marks: Marks
    times: Times
    tasks_times: Times = dataclasses.field(default_factory=dict)
    step: object = None
    """The one that a value has filled it for."""
    code: object = None
    """The token of the code whose version it is, until a value changes that."""
    marks_code: bool = False
    """Whether its methods and their globals have marks, which would slow every value."""


class CodeClasses:
    """Those that came with one remote function or class."""

    def __init__(self, *, heeds_arguments: bool) -> None:
        self.heeds_arguments = heeds_arguments
        """False for an earlier release's code, whose constructor must be replayed as it ran."""
        self.classes: list[type] = []
        self.versions: list[tuple[type, _Attributes, set[str], _Given]] = []
        """A function's, each with its bearers."""
        self.token = object()
        self.undo: list[tuple[dict[str, Any], str, tuple[Any, ...]]] = []
        """The globals that values have set, each with what it was, if anything."""
        self._function: _Attributes = {}
        self._first_marks: Marks = {}

    def load(self, unpack: Callable[[], tuple[Any, list[Any]]]) -> tuple[Any, list[Any], CodeClasses]:
        self.enter()
        target, definitions = load_from(Source.CODE, lambda it: it(), unpack)
        if isinstance(target, type):
            self.versions.clear()
        elif self.classes:
            self._function = {"function": target}
            self._first_marks = upcalls.survey_class(self._function).marks
            _functions.add(self)
        return target, definitions, self

    def enter(self) -> None:
        """Ahead of each task. It undoes what values and other code have done, and leaves what tasks have."""
        global _code, _task
        _code, _task = weakref.ref(self), object()
        if class_changes.created_actors:
            class_changes.begin_task()
        while self.undo:
            namespace, name, before = self.undo.pop()
            namespace.update({name: before[0]}) if before else namespace.pop(name, None)
        for cls, attributes, bearers, own in self.versions:
            if (given := _given[cls]).code is not self.token:
                names = (it for it in given.marks.keys() | own.marks.keys() if ":" not in it)
                for name in bearers.union(it for it in names if given.marks.get(it) != own.marks.get(it)):
                    _set(cls, name, attributes)
                _note(cls, _Given(own.marks.copy(), own.times.copy(), code=self.token, marks_code=True))

    def has_set_globals(self) -> bool:
        return bool(upcalls.survey_class(self._function).marks != self._first_marks)


class _Reader(threading.local):
    source: Source | None = None
    """None for a checkpoint, or for a pickle that the user's own code loads."""
    later: tuple[Callable[[], None], ...] = ()
    """What can be done only once the pickle is whole."""
    arrivals: tuple[Any, ...] = ()
    """The functions and classes that it has by value, if they may lack an edit."""


_reader = _Reader()
_code: Callable[[], CodeClasses | None] = lambda: None  # noqa: E731
_task = object()
_functions: weakref.WeakSet[CodeClasses] = weakref.WeakSet()
_blank: weakref.WeakSet[type] = weakref.WeakSet()
_bare_names: weakref.WeakKeyDictionary[type, frozenset[str]] = weakref.WeakKeyDictionary()
"""What each copy had while it was blank."""
_given: weakref.WeakKeyDictionary[type, _Given] = weakref.WeakKeyDictionary()


def load_from(source: Source, load: Callable[[Any], T], payload: Any) -> T:
    reader = _reader
    outer, earlier = reader.source, reader.later
    reader.source = source
    try:
        value = load(payload)
        if reader.later is not earlier:
            for finish in reader.later[len(earlier) :]:
                finish()
        if reader.arrivals and outer is None and process.mender:
            arrivals, reader.arrivals = reader.arrivals, ()
            process.mender.mend_arrivals(list(arrivals))
        return value
    finally:
        reader.source, reader.later = outer, earlier


def save() -> dict[str, tuple[Marks, Times, Times]]:
    """For an actor's pickle, or after a recovery it would take its callers' changes for its own."""
    ids = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
    given = {ids[cls]: _given[cls] for cls in _classes_of_code()}
    return {its_id: (it.marks, it.times, it.tasks_times) for its_id, it in given.items() if it.times or it.code is None}


def restore(saved: dict[str, tuple[Marks, Times, Times]]) -> None:
    for its_id, given in saved.items():
        _note(cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID[its_id], _Given(*given, marks_code=True))


def _classes_of_code() -> list[type]:
    return code.classes if (code := _code()) else []


def _note(cls: type, given: _Given) -> None:
    _given[cls] = given
    if cls in received:
        received[cls] = given.times


@functools.wraps(_real_fill)
def _fill(cls: type, state: tuple[_Attributes, dict[str, Any]]) -> type:
    source, is_blank, attributes, stamp = _reader.source, cls in _blank, state[0], Stamp(**state[1])
    if source is not None and process.is_worker and not process.is_script:
        step = thread.run and (thread.run.id if process.actor else _task)
        given = _given.get(cls)
        is_of_step = step is not None and given is not None and given.step == step
        if is_blank or source is Source.CODE:
            _take(cls, attributes, stamp, None if source is Source.CODE else step)
        elif source is not Source.GET and not process.actor:
            if not (given and is_of_step and _later(given.times, stamp.times)):
                _take(cls, attributes, stamp, step)
        elif cls in received and not (is_of_step or cls in _classes_of_code()):
            _take(cls, attributes, stamp, step)
        elif cls in received and ((is_first := _is_constructors(source)) or state[1]):
            _reader.later += (functools.partial(_merge, cls, attributes, stamp, is_first=is_first),)
    elif source is None or is_blank:
        _real_fill(cls, state)
        if is_blank:
            received[cls] = stamp.times
    _blank.discard(cls)
    _note_arrival(cls)
    return cls


@functools.wraps(_real_fill_function)
def _fill_function(function: Any, state: Any) -> None:
    _real_fill_function(function, state)
    _note_arrival(function)


def _note_arrival(definition: Any) -> None:
    if process.mender and process.mender.heeded:
        if _reader.source is None:
            process.mender.mend_arrivals([definition])
        else:
            _reader.arrivals += (definition,)


def _is_constructors(source: Source) -> bool:
    is_constructing = source is Source.ARGUMENT and thread.run and thread.run.kind == "constructor"
    return bool(is_constructing and (code := _code()) and code.heeds_arguments)


def _later(times: Times, than: Times) -> set[str]:
    return {part for part, time in times.items() if time > than.get(part, 0)}


def _take(cls: type, attributes: _Attributes, stamp: Stamp, step: object) -> None:
    """Puts this version in the place of the present one."""
    is_code, kept = _reader.source is Source.CODE, {}
    if (earlier := _given.get(cls)) and (bare := _bare_names.get(cls)):
        lacking = {it for it in vars(cls).copy().keys() - attributes.keys() - bare if it[:2] != "__"}
        if lacking:
            added = lacking - earlier.marks.keys()
            if not is_code and (cls in _classes_of_code() or (step and earlier.step == step)):  # It may need them.
                kept = {name: earlier.marks[name] for name in lacking - added}
            if added and not _undoes_half(cls, attributes, earlier):
                lacking -= added
            for name in lacking - kept.keys():
                _set(cls, name, {})
    _real_fill(cls, (attributes, {}))
    _note(cls, given := _Given(kept, dict(stamp.times), step=step, marks_code=is_code))

    def mark() -> None:
        survey = upcalls.survey_class(attributes, has_code=is_code)
        given.marks |= survey.marks
        if is_code and (code := _code()):
            given.code = code.token
            code.classes.append(cls)
            code.versions.append((cls, attributes, survey.bearers, _Given(survey.marks, stamp.times)))

    _reader.later += (mark,)


def _undoes_half(cls: type, attributes: _Attributes, given: _Given) -> bool:
    """Whether what earlier steps have added to the class must go, since what they have changed in it is about to. One
    may be a flag that stands for the other. But so may a global of their code, which stays."""
    present = vars(cls).copy()
    now = upcalls.survey_class({it: present[it] for it in present.keys() & attributes.keys()}, has_code=False)
    is_changed = any(mark != given.marks.get(name, mark) for name, mark in now.marks.items())
    return is_changed and not any(cls in code.classes and code.has_set_globals() for code in _functions)


def _merge(cls: type, attributes: _Attributes, stamp: Stamp, *, is_first: bool) -> None:
    """Takes the parts that have changed since, or for a constructor all that differ."""
    given = _given[cls]
    due = _later(stamp.times, given.times)
    given.times.update({part: stamp.times[part] for part in due})
    if process.actor and thread.run and thread.run.actor_id in stamp.actors:
        due |= (of_task := _later(stamp.tasks_times, given.tasks_times))
        given.tasks_times.update({part: stamp.tasks_times[part] for part in of_task})
    if not (due or is_first):
        return
    given.code = None
    sent, own = upcalls.survey_class(attributes), upcalls.survey_class(vars(cls).copy())
    for part in sorted(due | (sent.marks.keys() - sent.bearers) if is_first else due):
        new, present, is_global = sent.marks.get(part), own.marks.get(part), ":" in part
        is_unmarked = not given.marks_code and (is_global or part in own.bearers)
        before = given.marks.get(part, present if is_unmarked else None)
        if new == before:
            continue
        if present not in (before, new):
            _warn(cls, part)
            continue
        given.marks[part] = new
        if is_global:
            _set_global(part, own, sent, given)
        elif present != new:
            _set(cls, part, attributes)


def _set(cls: type, name: str, attributes: _Attributes) -> None:
    if name not in attributes:
        with contextlib.suppress(AttributeError):
            delattr(cls, name)
    elif vars(cls).get(name, cls) is not attributes[name]:
        setattr(cls, name, attributes[name])


def _set_global(part: str, own: Survey, sent: Survey, given: _Given) -> None:
    if part not in sent.values or own.marks.get(part) == sent.marks[part] or not (code := _code()):
        return
    name = part.rpartition(":")[2]
    for namespace in own.namespaces.get(part, ()):
        if not process.actor:
            code.undo.append((namespace, name, (namespace[name],) if name in namespace else ()))
        namespace[name] = sent.values[part]
    for other in map(_given.__getitem__, code.classes if given.marks_code else ()):  # They share their globals.
        if part in other.marks and other.marks_code:
            other.marks[part], other.code = sent.marks[part], None
            other.times[part] = max(other.times.get(part, 0), given.times.get(part, 0))


def _warn(cls: type, part: str) -> None:
    if run := thread.run:
        what = f"the global {part.rpartition(':')[2]}" if ":" in part else f"{cls.__qualname__}.{part}"
        attached().session.warn_once(
            run.driver,
            f"class:{thread.label}:{what}",
            f"{thread.label} has been sent a {cls.__qualname__} for which {what} has changed, and keeps its own, since "
            "it has changed that too. Keep such a value in the instance.",
        )


def _made_once(make: Callable[..., type]) -> Callable[..., type]:
    """cloudpickle makes a class before it looks for it, so `__init_subclass__` would register a blank one."""

    @functools.wraps(make)
    def find_or_make(*arguments: Any) -> type:
        if (own := script_classes.find(arguments[-2])) is not None:
            return own
        cls: type | None = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])
        if cls is None:
            cls = make(*arguments[:-2], None, arguments[-1])
            _blank.add(cls)  # Before another thread can find it.
            received[cls], _bare_names[cls] = {}, frozenset(vars(cls))
        return cloudpickle._lookup_class_or_track(arguments[-2], cls)  # type: ignore[no-any-return]

    return find_or_make


cloudpickle._make_skeleton_class = _made_once(cloudpickle._make_skeleton_class)
cloudpickle._make_skeleton_enum = _made_once(cloudpickle._make_skeleton_enum)
cloudpickle._class_setstate, cloudpickle._function_setstate = _fill, _fill_function
