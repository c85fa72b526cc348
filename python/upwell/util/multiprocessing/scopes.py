"""Lets a pool's functions keep what they and its initialiser set, from one chunk to the next.

A script's functions and classes travel by value. Each pickle has its own copy of their globals and defaults, and sets
their classes' attributes again. In a process of the standard library's pool there is one of each. So is there here.
"""

from __future__ import annotations

import contextlib
import functools
import threading
import types
import weakref
from typing import Any

from cloudpickle import cloudpickle

from upwell._native import digest
from upwell._process import process
from upwell._serialization import Pickler

_make_function = cloudpickle._make_function
_fill_function = cloudpickle._function_setstate
_fill_class = cloudpickle._class_setstate
_reduce_class = cloudpickle._dynamic_class_reduce

_unfilled: weakref.WeakSet[type] = weakref.WeakSet()


class _Arrivals(threading.local):
    """What has been unpickled since the last chunk. It can be compared only once it is whole."""

    def __init__(self) -> None:
        self.functions: list[types.FunctionType] = []
        self.names: list[tuple[Any, str, Any]] = []
        """Each with its module's globals or its class, and its value."""


class _Scopes:
    def __init__(self, follows_driver: bool) -> None:
        self.follows_driver = follows_driver
        self.globals: dict[tuple[Any, Any], dict[str, Any]] = {}
        """Of each module that has come by value, by its name and its file."""
        self.classes: dict[type, int] = {}
        self.arrivals = _Arrivals()
        self._functions: dict[tuple[types.CodeType, str], tuple[bytes | None, types.FunctionType]] = {}
        """The first copy of each that has a name in its module, and its digest as it came."""
        self._digests: dict[tuple[int, str], bytes | None] = {}
        """Of the value with which each name last came."""

    def settle(self, mapped: Any) -> Any:
        functions = [(it, self._digest(it)) for it in self.arrivals.functions]
        names = {(id(owner), name): (owner, value) for owner, name, value in self.arrivals.names}
        digests = {key: self._digest(value) for key, (_, value) in names.items() if self._may_replace(value)}
        originals = {id(it): self._original_of(it, its_digest) for it, its_digest in functions}
        for key, its_digest in digests.items():
            (owner, value), name = names[key], key[1]
            if self._digests.get(key, its_digest) != its_digest or its_digest is None:
                value = originals.get(id(value), value)
                owner.update({name: value}) if type(owner) is dict else _fill_class(owner, ({name: value}, {}))
            self._digests[key] = its_digest
        self.arrivals.__init__()  # type: ignore[misc]
        return originals.get(id(mapped), mapped)

    def _may_replace(self, value: Any) -> bool:
        """A function of the module itself is code, and not state. A notebook may have defined it anew."""
        return self.follows_driver or (_has_name(value) and not value.__closure__)

    def _original_of(self, copy: Any, its_digest: bytes | None) -> Any:
        """The copy may be called too, so it is given the same state."""
        key = copy.__code__, copy.__qualname__
        known_digest, original = self._functions.get(key, (None, copy))
        if its_digest is None or its_digest != known_digest or original.__globals__ is not copy.__globals__:
            self._functions[key] = its_digest, copy
            return copy
        copy.__defaults__, copy.__kwdefaults__ = original.__defaults__, original.__kwdefaults__
        copy.__dict__ = original.__dict__
        for cell, its_original in zip(copy.__closure__ or (), original.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):  # It is empty.
                cell.cell_contents = its_original.cell_contents
        return original

    def _digest(self, value: Any) -> bytes | None:
        with contextlib.suppress(Exception):
            return digest(_OwnPartPickler(self.classes).payload(value))
        return None


class _OwnPartPickler(Pickler):
    """Leaves out globals and classes' attributes, which this process may have changed. Its pickles are only hashed."""

    def __init__(self, classes: dict[type, int]) -> None:
        super().__init__()
        self._classes = classes

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, type) and obj in self._classes:
            return int, (self._classes[obj],)
        reduced = super().reducer_override(obj)
        if type(obj) is not types.FunctionType or reduced is NotImplemented:
            return reduced
        cells = list(map(cloudpickle._get_cell_contents, obj.__closure__ or ()))
        return list, ([obj.__code__],), [obj.__defaults__, obj.__kwdefaults__, vars(obj), cells]


_of_actors: weakref.WeakKeyDictionary[Any, _Scopes] = weakref.WeakKeyDictionary()
"""Under a debugger, all actors share one process."""


def share(*, follows_driver: bool) -> None:
    """From now on, a pickle that this actor loads adds only the names that are not there yet.

    If it `follows_driver`, a name is also given a value with which it has not come before, as it is in Ray.
    """
    _of_actors[process.actor] = _Scopes(follows_driver)
    for stand_in in _make_in_scope, _fill_function_in_scope, _fill_class_once, _reduce_class_for_return:
        setattr(cloudpickle, stand_in.__name__, stand_in)


def settle(mapped: Any = None) -> Any:
    """Before any of the user's code is run. Returns this process's own copy of the function."""
    return own.settle(mapped) if (own := _own()) else mapped


def forget_arrivals() -> None:
    """After it. What it has unpickled itself it may have changed since."""
    if own := _own():
        own.arrivals.__init__()  # type: ignore[misc]


def _own() -> _Scopes | None:
    return _of_actors.get(process.actor) if process.actor else None


@functools.wraps(_make_function)
def _make_in_scope(code: types.CodeType, scope: dict[str, Any], *rest: Any) -> Any:
    key, own = (scope.get("__name__"), scope.get("__file__")), _own()
    return _make_function(code, own.globals.setdefault(key, scope) if own and key[0] else scope, *rest)


@functools.wraps(_fill_function)
def _fill_function_in_scope(function: types.FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    scope, (attributes, slots) = function.__globals__, state
    if not (own := _own()) or own.globals.get((scope.get("__name__"), scope.get("__file__"))) is not scope:
        _fill_function(function, state)
        return
    values = slots["__globals__"]
    new = {name: it for name, it in values.items() if name not in scope}
    _fill_function(function, (attributes, slots | {"__globals__": new}))
    own.arrivals.names += [(scope, name, it) for name, it in values.items()]
    own.arrivals.functions += [function] * _has_name(function)


@functools.wraps(_fill_class)
def _fill_class_once(cls: type, state: Any) -> Any:
    if own := _own():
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


def _has_name(value: Any) -> bool:
    """As the standard library's pool needs. Any other function is a value, and is new each time that it comes."""
    return type(value) is types.FunctionType and "<" not in value.__qualname__
