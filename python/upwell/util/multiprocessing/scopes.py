"""Lets a pool's functions see what its initialiser has set.

A script's functions and classes travel by value. Each pickle has its own copy of the globals that they use, and sets
their classes' attributes again. In a process of the standard library's pool there is one of each. So is there here.
"""

from __future__ import annotations

import functools
import types
import weakref
from typing import Any

from cloudpickle import cloudpickle

from upwell._process import process

_make_function = cloudpickle._make_function
_fill_function = cloudpickle._function_setstate
_fill_class = cloudpickle._class_setstate


class _Scopes:
    def __init__(self) -> None:
        self.globals: dict[tuple[Any, Any], dict[str, Any]] = {}
        """Of each module that has come by value, by its name and its file."""
        self.functions: dict[types.CodeType, tuple[types.FunctionType, dict[str, Any]]] = {}
        """The latest copy of each of those modules' own, and the attributes that it came with."""
        self.classes: weakref.WeakSet[type] = weakref.WeakSet()


_of_actors: weakref.WeakKeyDictionary[Any, _Scopes] = weakref.WeakKeyDictionary()
"""Under a debugger, all actors share one process."""


def share() -> None:
    """From now on, a pickle that this actor loads adds only the names that are not there yet."""
    _of_actors[process.actor] = _Scopes()
    for stand_in in _make_in_scope, _fill_function_in_scope, _fill_class_once:
        setattr(cloudpickle, stand_in.__name__, stand_in)


def _own() -> _Scopes | None:
    return _of_actors.get(process.actor) if process.actor else None


@functools.wraps(_make_function)
def _make_in_scope(code: types.CodeType, scope: dict[str, Any], *rest: Any) -> Any:
    key, own = (scope.get("__name__"), scope.get("__file__")), _own()
    return _make_function(code, own.globals.setdefault(key, scope) if own and key[0] else scope, *rest)


@functools.wraps(_fill_function)
def _fill_function_in_scope(function: types.FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    scope, (attributes, slots) = function.__globals__ if _own() else {}, state
    new = {name: it for name, it in slots["__globals__"].items() if name not in scope or _is_twin(scope[name], it)}
    _fill_function(function, (attributes, slots | {"__globals__": new}))
    if (own := _own()) and _is_twin(function, function):
        earlier, shipped = own.functions.get(function.__code__, (function, attributes))
        vars(function).update({name: it for name, it in vars(earlier).items() if it is not shipped.get(name, own)})
        own.functions[function.__code__] = function, attributes


@functools.wraps(_fill_class)
def _fill_class_once(cls: type, state: Any) -> Any:
    if own := _own():
        if cls in own.classes:
            return cls
        own.classes.add(cls)
    return _fill_class(cls, state)


def _is_twin(old: Any, new: Any) -> bool:
    """A function of the module itself is code, and not state. A notebook may have defined it anew."""
    are_functions = type(old) is type(new) is types.FunctionType and not old.__closure__
    return are_functions and old.__code__.co_name == new.__code__.co_name != "<lambda>"
