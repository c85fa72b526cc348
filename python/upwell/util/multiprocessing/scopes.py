"""Lets a pool's functions see what its initialiser has set.

A script's functions travel by value, and each pickle has its own copy of the globals that they use. In a process of the
standard library's pool they share one. So a pool's process loads each a second time, into the globals that it has.
"""

from __future__ import annotations

import io
import pickle
import types
from typing import Any, TypeVar

from cloudpickle import cloudpickle

from upwell._serialization import Pickler

T = TypeVar("T")

Scopes = dict[tuple[Any, Any], dict[str, Any]]
"""The globals of each module that has come by value, by its name and its file."""


def within(scopes: Scopes, value: T) -> T:
    """A copy whose functions use these globals. They add only the names that are not there yet."""
    _, pieces, buffers, _ = Pickler().payload(value)
    return _Unpickler(scopes, b"".join(pieces), buffers).load()  # type: ignore[no-any-return]


class _Unpickler(pickle.Unpickler):
    def __init__(self, scopes: Scopes, stream: bytes, buffers: list[Any]) -> None:
        super().__init__(io.BytesIO(stream), buffers=buffers)
        self._scopes = scopes

    def find_class(self, module: str, name: str) -> Any:
        found, scopes = super().find_class(module, name), self._scopes

        def make_function(code: types.CodeType, scope: dict[str, Any], *rest: Any) -> Any:
            key = scope.get("__name__"), scope.get("__file__")
            return found(code, scopes.setdefault(key, scope) if key[0] else scope, *rest)

        if found is cloudpickle._make_function:
            return make_function
        return _fill_function if found is cloudpickle._function_setstate else found


def _fill_function(function: types.FunctionType, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    scope, (attributes, slots) = function.__globals__, state
    new = {name: it for name, it in slots["__globals__"].items() if name not in scope or _is_twin(scope[name], it)}
    cloudpickle._function_setstate(function, (attributes, slots | {"__globals__": new}))


def _is_twin(old: Any, new: Any) -> bool:
    """A function of the module itself is code, and not state. A notebook may have defined it anew."""
    are_functions = type(old) is type(new) is types.FunctionType and not old.__closure__
    return are_functions and old.__code__.co_name == new.__code__.co_name != "<lambda>"
