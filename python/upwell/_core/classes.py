"""Decides what a value may do to its reader's classes.

A class of a script travels by value, and cloudpickle sets all its attributes again whenever a pickle has it. A process
has one class for all those versions, so some must give way:

- A driver's classes never change, nor do those that running code has defined.
- A task begins with a class as it came with its arguments, or else with its code.
- Running code takes the attributes, and the methods' globals, in which a version differs from the last that it took.
  What it has changed itself stays, except that its script may set anew what belongs to that class alone.
- A stored value may be of any age. So it changes a class that running code was given only if its script sent it later,
  or it is an argument that a task has changed since. A constructor's arguments always count.
- A type hint does not give an actor a class.
- Any copy of a class that a worker has defined, or a script of format 35 or 36, follows each pickle, as it did then.
"""

from __future__ import annotations

import contextlib
import enum
import functools
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from cloudpickle import cloudpickle

from upwell._core import method_globals, script_classes, upcalls
from upwell._core.canonical.forms import incidental
from upwell._core.process import process, thread
from upwell._core.recording import unrecorded

T = TypeVar("T")
Digests = dict[str, bytes | None]
"""Of a class's attributes, by their names."""
_State = tuple[dict[str, Any], Any]

_STAMP = "upwell"
"""A key in the half of a class's state that cloudpickle ignores: when its script first sent this version. It is
negative if a task has changed that version."""
_EARLIEST_NS = 1
_GLOBAL = "global "
"""Ahead of its name, among the digests."""

_real_fill = cloudpickle._class_setstate


class Source(enum.IntEnum):
    """Of a pickle. Within a step, each of these overrides the ones before it."""

    GET = enum.auto()
    CODE = enum.auto()
    REF_ARGUMENT = enum.auto()
    ARGUMENT = enum.auto()


class CodeClasses:
    """Those that came with one remote function or class."""

    def __init__(self) -> None:
        self.displaced: dict[type, tuple[dict[str, Any], _Version] | None] = {}
        """Each with this code's attributes and version, while another is in its place."""

    def enter(self) -> None:
        """Ahead of each task, and of the loading of the code."""
        global _code, _task
        _code, _task = weakref.ref(self), object()
        for cls, own in self.displaced.items():
            if own:
                _replace(cls, own[0], own[1]._replace(step=_step()))


class _Version(NamedTuple):
    """The last that a class has taken here, or that a script has sent. A task's keeps nothing alive, which would pass
    for a leak."""

    stamp_ns: int = 0
    digests: Digests | None = None
    """As the attributes came. A task's arguments have none, which would slow every task."""
    names: frozenset[str] = frozenset()
    source: Source = Source.GET
    step: object = None
    code: Callable[[], CodeClasses | None] | None = None
    addresses: dict[str, int] | None = None
    """Of all the attributes that it had once it was in place."""

    def assigned(self, cls: type) -> set[str]:
        """The attributes that the reader has set since."""
        return {name for name, it in vars(cls).copy().items() if id(it) != (self.addresses or {}).get(name)}


class _Reader(threading.local):
    source: Source | None = None
    """None for a checkpoint, or for a pickle that the user's own code loads."""
    arrivals: tuple[tuple[type, _State | None], ...] = ()
    """What can be compared only once the pickle is whole. A class without a state has been given it already."""


_reader = _Reader()
_code: Callable[[], CodeClasses | None] = weakref.ref(CodeClasses())
_task = object()
_blank: weakref.WeakSet[type] = weakref.WeakSet()
_copies: weakref.WeakSet[type] = weakref.WeakSet()
"""The classes that were defined in another process."""
_versions: weakref.WeakKeyDictionary[type, _Version] = weakref.WeakKeyDictionary()
_actors_own: set[type] = set()
_only_hinted: set[type] = set()
"""Of those, the ones that its code does not use, and that have come in no direct argument, nor in its constructor's."""


def load_from(source: Source, load: Callable[[Any], T], payload: Any) -> T:
    reader = _reader
    outer, earlier = reader.source, reader.arrivals
    reader.source = source
    try:
        value = load(payload)
        if reader.arrivals is not earlier:
            for cls, state in reader.arrivals[len(earlier) :]:
                _merge(cls, state, source) if state else _note_digests(cls)
        return value
    finally:
        reader.source, reader.arrivals = outer, earlier


def stamp(cls: type, state: _State) -> None:
    """As the class is pickled. No replay of format 35 or 36 may add one, since its pickles' digests would differ."""
    if cls not in _copies and (not process.is_worker or (process.script and process.script.family)):
        version, digests = _versions.get(cls, _Version()), _digests_of(state[0])
        if digests != version.digests:
            with unrecorded():
                version = _versions[cls] = _Version(max(time.time_ns(), version.stamp_ns + 1), digests)
        state[1][_STAMP] = incidental(version.stamp_ns)
    elif (version := _versions.get(cls, _Version())).stamp_ns:
        is_as_it_came = all(name[:2] == "__" for name in version.assigned(cls))
        changed_ns = _EARLIEST_NS if process.actor else -abs(version.stamp_ns)
        state[1][_STAMP] = incidental(version.stamp_ns if is_as_it_came else changed_ns)


def save() -> dict[str, tuple[Any, ...]]:
    """For an actor's pickle."""
    ids = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS
    return {ids[cls]: (*_versions[cls][:2], cls in _only_hinted) for cls in sorted(_actors_own, key=ids.get)}


def restore(saved: dict[str, tuple[Any, ...]]) -> None:
    for tracker_id, (stamp_ns, digests, is_only_hinted) in saved.items():
        if (cls := cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(tracker_id)) is not None:
            _actors_own.add(cls)
            (_only_hinted.add if is_only_hinted else _only_hinted.discard)(cls)
            _versions[cls] = _Version(stamp_ns, digests, frozenset(vars(cls)), addresses=_addresses(vars(cls).copy()))


def _addresses(attributes: dict[str, Any]) -> dict[str, int]:
    return {name: id(it) for name, it in attributes.items()}


def _step() -> object:
    return thread.run.id if process.actor and thread.run else _task


def _version_of(state: _State, source: Source) -> _Version:
    code = _code if source is Source.CODE else None
    return _Version(state[1].get(_STAMP, 0), None, frozenset(state[0]), source, _step(), code)


def _is_of_code(cls: type) -> bool:
    code = _code()
    return code is not None and cls in code.displaced


@functools.wraps(_real_fill)
def _fill(cls: type, state: _State) -> type:
    source, is_blank = _reader.source, cls in _blank
    if source is None or (is_blank and not process.is_worker):
        _real_fill(cls, state)
    elif is_blank or source is Source.CODE:
        _take(cls, state, source)
    elif process.is_worker and not process.is_script:
        _update(cls, state, source)
    _blank.discard(cls)
    return cls


def _update(cls: type, state: _State, source: Source) -> None:
    version = _versions.get(cls, _Version())
    is_of_step = version.step == _step()
    if source is not Source.GET and not process.actor:
        if not (is_of_step and source < version.source):
            _take(cls, state, source)
    elif cls in _copies:
        was_given = cls in _actors_own or _is_of_code(cls) or (is_of_step and source < version.source)
        is_present = source is Source.ARGUMENT or (source >= max(version.source, Source.CODE) and _is_in_constructor())
        if source is Source.ARGUMENT or _is_in_constructor():
            _only_hinted.discard(cls)
        if source is Source.REF_ARGUMENT and (stamp_ns := state[1].get(_STAMP, 0)) != _EARLIEST_NS:
            is_present |= cls in _only_hinted or -stamp_ns >= abs(version.stamp_ns)
        if _STAMP not in state[1] or not (was_given or is_of_step):
            _take(cls, state, source)
        elif not was_given or is_present or state[1].get(_STAMP, 0) > version.stamp_ns:
            _reader.arrivals += ((cls, state),)


def _is_in_constructor() -> bool:
    return bool(process.actor and thread.run and thread.run.kind == "constructor")


def _take(cls: type, state: _State, source: Source) -> None:
    _replace(cls, state[0], _version_of(state, source))
    if source is not Source.GET and _is_in_constructor():
        _actors_own.add(cls)
    if source <= Source.CODE or process.actor:
        _reader.arrivals += ((cls, None),)


def _replace(cls: type, attributes: dict[str, Any], version: _Version) -> None:
    if earlier := _versions.get(cls):
        present, addresses = _set_aside(cls), earlier.addresses or {}
        # If a task's assignments are undone, its additions go too. One may be a flag that stands for the others.
        if not process.actor and earlier.assigned(cls) & attributes.keys():
            _remove(cls, present.keys() - addresses.keys())
        if version.source is not Source.CODE and (_is_of_code(cls) or earlier.step == _step()):
            version = version._replace(names=version.names | earlier.names)  # The step may need what it lacks.
        _remove(cls, set(earlier.names - version.names))
    _real_fill(cls, (attributes, {}))
    added = attributes.keys() - version.names
    addresses = _addresses({name: it for name, it in vars(cls).copy().items() if name not in added})
    _versions[cls] = version._replace(addresses=addresses)
    if version.code and (code := version.code()):
        code.displaced[cls] = None


def _set_aside(cls: type) -> dict[str, Any]:
    """Returns its attributes. If they are some code's, that has them again for its next task."""
    version = _versions[cls]
    names = version.names | {name for name in vars(cls).copy().keys() - (version.addresses or {}) if name[:2] != "__"}
    present = {name: it for name, it in vars(cls).copy().items() if name in names and name != "_abc_impl"}
    if version.code and (code := version.code()) and not process.actor:
        code.displaced[cls] = present, version
    return present


def give_to_actor(code: CodeClasses, its_class: type) -> None:
    _actors_own.update(code.displaced)
    _only_hinted.update(method_globals.unused_by(its_class, set(code.displaced)))


def _note_digests(cls: type) -> None:
    version = _versions[cls]
    attributes = {name: it for name, it in vars(cls).copy().items() if name in version.names}
    _versions[cls] = version._replace(digests=_digests_of(attributes))


def _merge(cls: type, state: _State, source: Source) -> None:
    """What has come alike stays, since it may be in use."""
    earlier, version = _versions.setdefault(cls, _Version()), _version_of(state, source)
    before, sent, own = earlier.digests or {}, _parts_of(state[0]), _parts_of(_set_aside(cls))
    digests, is_later = {name: _digest_of(it) for name, it in sent.items()}, version.stamp_ns > earlier.stamp_ns
    has_other_globals = any(name.startswith(_GLOBAL) and it != before.get(name) for name, it in digests.items())
    if has_other_globals and not process.actor and _is_of_code(cls):  # The code's next task must keep its own.
        _replace(cls, state[0], version._replace(digests=digests))
        return
    may_be_older = version.stamp_ns < earlier.stamp_ns and not _is_in_constructor()

    def gives_way(name: str) -> bool:
        if name.startswith(_GLOBAL) and _is_of_code(cls) and (may_be_older or not process.actor):
            return False
        is_overruled = is_later and not (name.startswith(_GLOBAL) and _is_shared(cls, name))
        return is_overruled or name not in before or name not in own or _digest_of(own[name]) == before[name]

    taken = {name: sent[name] for name, it in digests.items() if (not it or it != before.get(name)) and gives_way(name)}
    removed = {name for name in before.keys() - sent.keys() if is_later}
    _remove(cls, removed)
    for name, namespaces in method_globals.namespaces_of(vars(cls).copy().values()).items():
        for namespace in namespaces if _GLOBAL + name in taken else ():
            namespace[name] = taken[_GLOBAL + name]
    _real_fill(cls, (attributes := {name: it for name, it in taken.items() if name in state[0]}, {}))
    _versions[cls] = version._replace(
        stamp_ns=max(version.stamp_ns, earlier.stamp_ns),
        digests={name: before[name] for name in before if name not in removed} | {it: digests[it] for it in taken},
        names=version.names | earlier.names,
        source=max(source, earlier.source) if earlier.step == version.step else source,
        addresses=(earlier.addresses or {}) | _addresses(attributes),
    )


def _is_shared(cls: type, name: str) -> bool:
    """Whether this global may be the state of other code than the class's."""
    return any(name in _parts_of(vars(it).copy()) for it in _actors_own - {cls})


def _parts_of(attributes: dict[str, Any]) -> dict[str, Any]:
    """Those but for Python's own bookkeeping, and the globals of the methods."""
    parts = {name: it for name, it in attributes.items() if name[:2] != "__" or method_globals.is_method(it)}
    parts.pop("_abc_impl", None)
    used = method_globals.namespaces_of(parts.values()).items()
    return parts | {_GLOBAL + name: it[name] for name, namespaces in used for it in namespaces if name in it}


def _digests_of(attributes: dict[str, Any]) -> Digests:
    return {name: _digest_of(it) for name, it in _parts_of(attributes).items()}


def _digest_of(value: Any) -> bytes | None:
    with contextlib.suppress(Exception):  # It cannot be pickled.
        return upcalls.digest_of_attribute(value)
    return None


def _remove(cls: type, names: set[str]) -> None:
    for name in names:
        with contextlib.suppress(AttributeError, TypeError):  # It is a member of an enum, or every class has it.
            delattr(cls, name)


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
            _copies.add(cls)
        return cloudpickle._lookup_class_or_track(arguments[-2], cls)  # type: ignore[no-any-return]

    return find_or_make


cloudpickle._make_skeleton_class = _made_once(cloudpickle._make_skeleton_class)
cloudpickle._make_skeleton_enum = _made_once(cloudpickle._make_skeleton_enum)
cloudpickle._class_setstate = _fill
