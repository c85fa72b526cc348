"""Objects whose own pickles would harm them, or would not bring them back."""

from __future__ import annotations

import copyreg
import functools
import pickle
from collections.abc import Callable
from types import FunctionType
from typing import Any

_CACHED_CLASSES = 1024


@functools.lru_cache(_CACHED_CLASSES)
def reducer_for(kind: type) -> Callable[[Any], Any] | None:
    """None if instances of this class need no help."""
    if issubclass(kind, type):
        return None
    if getattr(getattr(kind, "__getstate__", None), "__qualname__", None) == "EzPickle.__getstate__":
        return _reduce_environment
    if issubclass(kind, BaseException) and _is_in_python(kind, "__init__"):
        pickles_itself = _is_in_python(kind, "__reduce__") or _is_in_python(kind, "__reduce_ex__")
        if not pickles_itself and not getattr(kind, "__slots__", None):  # Only its constructor would fill those.
            return _reduce_error
    if hasattr(kind, "__getattr__") and not hasattr(kind, "__setstate__"):
        return _reduce_wrapper
    return _reduce_unharmed if _is_in_python(kind, "__getstate__") else None


def _is_in_python(kind: type, method: str) -> bool:
    return type(getattr(kind, method, None)) is FunctionType


def _reduce_unharmed(obj: Any) -> Any:
    """A common slip is a `__getstate__` that edits and returns `self.__dict__` itself. But this object lives on."""
    attributes = getattr(obj, "__dict__", {})
    before, reduced = dict(attributes), obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(reduced) is tuple and len(reduced) > 2 and reduced[2] is attributes:
        reduced = (*reduced[:2], dict(attributes), *reduced[3:])
        for added in attributes.keys() - before.keys():
            del attributes[added]
        attributes.update(before)
    return reduced


def _reduce_wrapper(wrapper: Any) -> Any:
    """Unpickling asks the blank object for `__setstate__`, and `getattr(self.inner, name)` then recurs without end."""
    has_getstate = _is_in_python(type(wrapper), "__getstate__")
    reduced = _reduce_unharmed(wrapper) if has_getstate else wrapper.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(reduced) is not tuple:
        return reduced
    make, arguments, state, items, pairs, set_state = (*reduced, None, None, None, None)[:6]
    return make, arguments, state, items, pairs, set_state or _set_attributes


def _reduce_error(error: Any) -> tuple[Any, ...]:
    """Unpickling calls its constructor with the arguments that this gave its base's, which need not be the same."""
    kind, arguments, *rest = error.__reduce__()
    return _error, (kind, arguments), *rest


def _error(kind: Any, arguments: tuple[Any, ...]) -> Any:
    base = kind
    while _is_in_python(base, "__init__"):
        base = base.__base__
    error = base.__new__(kind, *arguments)
    base.__init__(error, *arguments)
    return error


def _reduce_environment(environment: Any) -> tuple[Any, ...]:
    """Gymnasium's EzPickle keeps only the constructor's arguments, so its environments would silently start over.

    MuJoCo's model and data pickle in full, so there the attributes are the whole state. Other engines keep theirs where
    pickle cannot see it.
    """
    kind = type(environment)
    if not any(base.__name__ == "MujocoEnv" for base in kind.__mro__):
        raise pickle.PicklingError(f"pickling a {kind.__name__} would keep only its constructor's arguments")
    return copyreg.__newobj__, (kind,), vars(environment), None, None, _set_attributes  # type: ignore[attr-defined]


def _set_attributes(instance: Any, state: Any) -> None:
    """As unpickling does for a class with no `__setstate__`."""
    attributes, slots = state if type(state) is tuple else (state, {})
    if attributes:
        vars(instance).update(attributes)
    for name, value in slots.items():
        object.__setattr__(instance, name, value)
