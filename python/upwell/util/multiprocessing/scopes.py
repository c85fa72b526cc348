"""Lets a pool's functions keep what they and its initialiser set, from one chunk to the next.

A script's functions and classes travel by value. Each pickle has its own copy of their globals and defaults, and sets
their classes' attributes again. In a process of the standard library's pool there is one of each. So is there here.
"""

from __future__ import annotations

import contextlib
import functools
import io
import pickle
import threading
import types
import weakref
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from upwell._core.process import process
from upwell._core.serialization import Pickler
from upwell._native import ObjectRef, digest

_make_function = cloudpickle._make_function
_fill_function = cloudpickle._function_setstate
_fill_class = cloudpickle._class_setstate
_reduce_class = cloudpickle._dynamic_class_reduce

_State = tuple[Any, Any, dict[str, Any], list[Any]]
"""A function's defaults of both kinds, its attributes, and what its closure holds."""
_UNCOPIED = type, types.FunctionType, types.ModuleType, ObjectRef

_unfilled: weakref.WeakSet[type] = weakref.WeakSet()


class _Arrivals(threading.local):
    """What has been unpickled since the last chunk. It can be compared only once it is whole."""

    def __init__(self) -> None:
        self.functions: list[types.FunctionType] = []
        self.unnamed: list[types.FunctionType] = []
        self.names: list[tuple[Any, str, Any]] = []
        """Each with its module's globals or its class, and its value."""
        self.is_for_chunk = False
        """Otherwise the user's own code is loading something."""


class _Look(NamedTuple):
    """At a value that has just arrived."""

    digest: bytes | None
    parts: dict[int, Any]
    """By ID, the objects in it that have an identity, in the order of its pickle."""


class _Scopes:
    def __init__(self, follows_driver: bool) -> None:
        self.follows_driver = follows_driver
        self.globals: dict[tuple[Any, Any], dict[str, Any]] = {}
        """Of each module that has come by value, by its name and its file."""
        self.classes: dict[type, int] = {}
        self.arrivals = _Arrivals()
        self._functions: dict[tuple[types.CodeType, str], types.FunctionType] = {}
        """The first copy of each that has a name in its module."""
        self._origins: dict[Any, tuple[bytes | None, int]] = {}
        """For each of those and each name, the digest with which it came, and the number of that chunk."""
        self._chunk = 0
        self._firsts: dict[Any, _Look] = {}
        """If there is an initialiser, at the value with which each name first came."""
        self._labelled: dict[int, Any] = {}
        """And this process's own copy of each object to which the driver has given a label."""

    def settle(self, mapped: Any, labelled: dict[int, Any]) -> Any:
        self.arrivals.is_for_chunk = False
        self._chunk += 1
        functions = {(it.__code__, it.__qualname__): it for it in self.arrivals.functions}
        names = {(id(owner), name): (owner, value) for owner, name, value in self.arrivals.names}
        values: dict[Any, Any] = {key: value for key, (_, value) in names.items() if self._may_replace(value)}
        looks = {key: self._look_at(value) for key, value in (values | functions).items()}
        origins = {key: self._origin_of(key, look.digest) for key, look in looks.items()}
        if self.follows_driver and self._would_split(mapped, looks, origins):
            self._origins.clear()
            origins = {key: (look.digest, self._chunk) for key, look in looks.items()}
        news = {key for key, (_, chunk) in origins.items() if chunk == self._chunk}
        if not self.follows_driver:
            self._rejoin(names, [it for key, it in functions.items() if key in news] + self.arrivals.unnamed, labelled)
        self._functions.update({key: it for key, it in functions.items() if key in news})
        originals = {id(it): self._original_of(it) for it in functions.values()}
        for key in values:
            (owner, value), name = names[key], key[1]
            if key in news and (self.follows_driver or key in self._origins):
                _assign(owner, name, originals.get(id(value), value))
        self._origins.update(origins)
        self.arrivals.__init__()  # type: ignore[misc]
        return originals.get(id(mapped), mapped)

    def forget(self, cls: type) -> None:
        self._origins = {key: it for key, it in self._origins.items() if key[0] != id(cls)}

    def _origin_of(self, key: Any, its_digest: bytes | None) -> tuple[bytes | None, int]:
        known = self._origins.get(key)
        return known if known and its_digest is not None and known[0] == its_digest else (its_digest, self._chunk)

    def _would_split(self, mapped: Any, looks: dict[Any, _Look], origins: dict[Any, tuple[Any, int]]) -> bool:
        """Whether values from different chunks would have a copy each of what is one object, such as a sentinel."""
        chunks = dict.fromkeys(self._look_at(mapped, skips_named=True).parts, self._chunk)
        pairs = ((part, origins[key][1]) for key, look in looks.items() for part in look.parts)
        return any(chunks.setdefault(part, chunk) != chunk for part, chunk in pairs)

    def _rejoin(
        self, names: dict[Any, tuple[Any, Any]], functions: list[types.FunctionType], labelled: dict[int, Any]
    ) -> None:
        """Has what is new refer to the objects that are here already, since what an initialiser has set must stay."""
        states = [(it, state) for it in functions if _may_share(state := _state_of(it))]
        if not states and not labelled and names.keys() <= self._firsts.keys():
            return
        looks = {key: self._look_at(value) for key, (_, value) in names.items()}
        new = [key for key in names if key not in self._firsts]
        own = {id(it): self._labelled[label] for label, it in labelled.items() if label in self._labelled}
        for key, look in looks.items():
            if key in self._firsts and self._firsts[key].digest == look.digest:
                own = dict(zip(look.parts, self._firsts[key].parts.values(), strict=False)) | own
        parts = {at: it for key in new for at, it in looks[key].parts.items()}
        held = [state for _, state in states]
        if any(own.get(at, it) is not it for at, it in (parts | parts_of(held, self.classes, among=own)).items()):
            parts |= parts_of(held, self.classes)
            values = [names[key][1] for key in new]
            with contextlib.suppress(Exception):
                values, states, copies = _copy((values, states, list(parts.values())), own)
                own |= zip(parts, copies, strict=True)
            for key, copy in zip(new, values, strict=True):
                (owner, value), name = names[key], key[1]
                with contextlib.suppress(Exception):
                    if (owner if type(owner) is dict else vars(owner))[name] is value:
                        _assign(owner, name, copy)
            for function, state in states:
                _set_state(function, state)
        for key in new:
            self._firsts[key] = looks[key]._replace(parts={at: own.get(at, it) for at, it in looks[key].parts.items()})
        self._labelled.update({label: own.get(id(it), it) for label, it in labelled.items()})

    def _may_replace(self, value: Any) -> bool:
        """A function of the module itself is code, and not state. A notebook may have defined it anew."""
        return self.follows_driver or (has_name(value) and not value.__closure__)

    def _original_of(self, copy: Any) -> Any:
        """The copy may be called too, so it is given the same state."""
        original = self._functions[copy.__code__, copy.__qualname__]
        if original is copy or original.__globals__ is not copy.__globals__:
            return copy
        copy.__defaults__, copy.__kwdefaults__ = original.__defaults__, original.__kwdefaults__
        copy.__dict__ = original.__dict__
        for cell, its_original in zip(copy.__closure__ or (), original.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):  # It is empty.
                cell.cell_contents = its_original.cell_contents
        return original

    def _look_at(self, value: Any, *, skips_named: bool = False) -> _Look:
        with contextlib.suppress(Exception):
            pickler = _OwnPartPickler(self.classes, skips_named)
            return _Look(digest(pickler.payload(value)), pickler.parts())
        return _Look(None, {})


def parts_of(value: Any, classes: dict[type, int], *, among: dict[int, Any] | None = None) -> dict[int, Any]:
    """To look only `among` some IDs is much faster."""
    with contextlib.suppress(Exception):
        pickler = _OwnPartPickler(classes, skips_named=False)
        pickler.payload(value)
        return pickler.parts(among)
    return {}


def _state_of(function: types.FunctionType) -> _State:
    cells = list(map(cloudpickle._get_cell_contents, function.__closure__ or ()))
    return function.__defaults__, function.__kwdefaults__, vars(function), cells


def _set_state(function: types.FunctionType, state: _State) -> None:
    function.__defaults__, function.__kwdefaults__, function.__dict__, cells = state
    for cell, contents in zip(function.__closure__ or (), cells, strict=True):
        if contents is not cloudpickle._empty_cell_value:
            cell.cell_contents = contents


def _may_share(state: _State) -> bool:
    defaults, keywords, attributes, cells = state
    values = *(defaults or ()), *(keywords or {}).values(), *attributes.values(), *cells
    return not all(isinstance(it, _UNCOPIED) or type(it) in (types.NoneType, bool, int, float, str) for it in values)


def _copy(value: Any, replacements: dict[int, Any]) -> Any:
    """By a pickle, since `deepcopy` would leave a built-in method with the object that it had."""
    kept: list[Any] = []

    class Writer(Pickler):
        def persistent_id(self, obj: Any) -> int | None:
            if id(obj) not in replacements and not isinstance(obj, _UNCOPIED):
                return None
            kept.append(replacements.get(id(obj), obj))
            return len(kept) - 1

    class Reader(pickle.Unpickler):
        def persistent_load(self, place: int) -> Any:
            return kept[place]

    _, pieces, buffers, _ = Writer().payload(value)
    return Reader(io.BytesIO(b"".join(pieces)), buffers=buffers).load()


def _assign(owner: Any, name: str, value: Any) -> None:
    if type(owner) is dict:
        owner[name] = value
    elif name not in vars(owner) or vars(owner)[name] is not value:
        _fill_class(owner, ({name: value}, {}))


class _OwnPartPickler(Pickler):
    """Leaves out globals and classes' attributes, which this process may have changed. Its pickles are only hashed."""

    def __init__(self, classes: dict[type, int], skips_named: bool) -> None:
        super().__init__()
        self._classes, self._skips_named = classes, skips_named

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, type) and obj in self._classes:
            return int, (self._classes[obj],)
        if self._skips_named and has_name(obj):
            return int, ()
        reduced = super().reducer_override(obj)
        if type(obj) is not types.FunctionType or reduced is NotImplemented:
            return reduced
        return list, ([obj.__code__],), list(_state_of(obj))

    def parts(self, among: dict[int, Any] | None = None) -> dict[int, Any]:
        memo = self.memo.copy()
        entries = memo.values() if among is None else [memo[at] for at in memo.keys() & among.keys()]
        return {id(it): it for _, it in sorted(entries) if self._has_identity(it)}

    def _has_identity(self, value: Any) -> bool:
        kind: Any = type(value)
        if kind.__hash__ not in (None, object.__hash__):
            return kind in self._classes
        return not issubclass(kind, type | types.ModuleType | types.FunctionType)


_of_actors: weakref.WeakKeyDictionary[Any, _Scopes] = weakref.WeakKeyDictionary()
"""Under a debugger, all actors share one process."""


def share(*, follows_driver: bool) -> None:
    """From now on, a pickle that this actor loads adds only the names that are not there yet.

    If it `follows_driver`, a name is also given a value with which it has not come before, as it is in Ray.
    """
    _of_actors[process.actor] = _Scopes(follows_driver)
    for stand_in in _make_in_scope, _fill_function_in_scope, _fill_class_once, _reduce_class_for_return:
        setattr(cloudpickle, stand_in.__name__, stand_in)


def settle(mapped: Any, labelled: dict[int, Any]) -> Any:
    """Before any of the user's code is run. Returns this process's own copy of the function."""
    return own.settle(mapped, labelled) if (own := _own()) else mapped


def await_chunk() -> None:
    """After it. What it has unpickled itself it may have changed since."""
    if own := _own():
        own.arrivals.__init__()  # type: ignore[misc]
        own.arrivals.is_for_chunk = True


def _sharing() -> _Scopes | None:
    """What the user's code loads keeps the globals with which it was pickled, unless an initialiser has set them."""
    return own if (own := _own()) and (own.arrivals.is_for_chunk or not own.follows_driver) else None


def _own() -> _Scopes | None:
    return _of_actors.get(process.actor) if process.actor else None


@functools.wraps(_make_function)
def _make_in_scope(code: types.CodeType, scope: dict[str, Any], *rest: Any) -> Any:
    key, own = (scope.get("__name__"), scope.get("__file__")), _sharing()
    return _make_function(code, own.globals.setdefault(key, scope) if own and key[0] else scope, *rest)


@functools.wraps(_fill_function)
def _fill_function_in_scope(function: types.FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    scope, (attributes, slots) = function.__globals__, state
    if not (own := _sharing()) or own.globals.get((scope.get("__name__"), scope.get("__file__"))) is not scope:
        _fill_function(function, state)
        return
    values = slots["__globals__"]
    new = {name: it for name, it in values.items() if name not in scope}
    _fill_function(function, (attributes, slots | {"__globals__": new}))
    own.arrivals.names += [(scope, name, it) for name, it in values.items()]
    (own.arrivals.functions if has_name(function) else own.arrivals.unnamed).append(function)


@functools.wraps(_fill_class)
def _fill_class_once(cls: type, state: Any) -> Any:
    if (own := _own()) and not _sharing():
        own.forget(cls)
    elif own:
        own.arrivals.names += [(cls, name, it) for name, it in state[0].items() if name != "_abc_impl"]
        if cls in own.classes:
            return cls
        own.classes[cls] = len(own.classes)
    return _fill_class(cls, state)


@functools.wraps(_reduce_class)
def _reduce_class_for_return(cls: type) -> tuple[Any, ...]:
    """A result must not give the driver's class this process's attributes, nor methods with its globals."""
    make, arguments, *rest, _ = reduced = _reduce_class(cls)
    return (_find_class, (make, *arguments), *rest, _fill_if_new) if (own := _own()) and cls in own.classes else reduced


def _find_class(make: Any, *arguments: Any) -> Any:
    known = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])
    if known is None:
        _unfilled.add(known := make(*arguments))
    return known


def _fill_if_new(cls: type, state: Any) -> None:
    if cls in _unfilled:
        _unfilled.discard(cls)
        cloudpickle._class_setstate(cls, state)


def has_name(value: Any) -> bool:
    """As the standard library's pool needs. Any other function is a value, and is new each time that it comes."""
    return type(value) is types.FunctionType and "<" not in value.__qualname__
