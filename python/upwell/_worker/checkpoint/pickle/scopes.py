"""The places outside an instance where Python keeps variables: modules, a script's globals, classes and functions.

A definition is found again in another process by its path: a module's name or a place in the actor's code, and then
one binding after another.
"""

from __future__ import annotations

import contextlib
import enum
import functools
import importlib
import sys
import types
from collections.abc import Mapping
from typing import Any

from upwell._worker.checkpoint.pickle import origins

Path = tuple[Any, ...]
ABSENT: Any = object()

ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes, range, type(Ellipsis)})
_CONSTANT_LENGTH = 4096
DEFAULTS = "__defaults__", "__kwdefaults__"
_WRAPPED = "__func__", "fget", "fset", "fdel", "func", "__wrapped__"


def bindings_of(owner: Any) -> Mapping[Any, Any]:
    """A function's include its defaults, and the variables of its closure by their places."""
    if type(owner) is dict:
        return owner
    if isinstance(owner, type | types.ModuleType):
        return vars(owner)
    if type(owner) is not types.FunctionType:
        return {name: part for name in _WRAPPED if (part := _wrapped(owner, name)) is not None}
    bindings: dict[Any, Any] = {name: getattr(owner, name) for name in DEFAULTS if getattr(owner, name)}
    for place, cell in enumerate(owner.__closure__ or ()):
        with contextlib.suppress(ValueError):  # It is empty.
            bindings[place] = cell.cell_contents
    return bindings | vars(owner)


def _wrapped(owner: Any, name: str) -> Any:
    try:
        return object.__getattribute__(owner, name)  # A proxy's own `__getattr__` might do anything.
    except Exception:
        return None


def bind(owner: Any, name: Any, value: Any) -> None:
    """`ABSENT` deletes."""
    if bindings_of(owner).get(name, ABSENT) is value:
        return
    if isinstance(owner, type):  # Not by way of its metaclass, which has had its say.
        type.__delattr__(owner, name) if value is ABSENT else type.__setattr__(owner, name, value)
    elif type(name) is int:
        cell = owner.__closure__[name]
        delattr(cell, "cell_contents") if value is ABSENT else setattr(cell, "cell_contents", value)
    elif name in DEFAULTS:
        setattr(owner, name, None if value is ABSENT else value)
    else:
        variables = owner if type(owner) is dict else vars(owner)
        variables.pop(name) if value is ABSENT else variables.update({name: value})


def follow(path: Path, definitions: list[Any]) -> Any:
    root, *steps = path
    found = definitions[root] if type(root) is int else sys.modules.get(root) or importlib.import_module(root)
    for step in steps:
        if step in ("__globals__", "__dict__", "__closure__"):
            found = getattr(found, step)
        else:
            found = found[step] if type(found) is tuple else bindings_of(found)[step]
    return found


def is_code(value: Any) -> bool:
    """Whether it is what a `def`, a `class` or an `import` leaves behind, with or without a library's decorator."""
    kind = type(value)
    if kind in ATOMS or kind in (dict, list, set, tuple, types.MethodType):
        return False
    if kind is types.BuiltinFunctionType:
        return isinstance(value.__self__, types.ModuleType | type | None)
    if issubclass(kind, type | types.ModuleType | types.FunctionType):
        return True
    if origins.is_users(kind):
        return False
    if kind.__module__ in ("typing", "typing_extensions", "__future__") or kind in (
        types.GenericAlias,
        types.UnionType,
    ):
        return True
    is_remote = kind.__module__ in ("upwell.actor", "upwell.remote_function") and kind.__name__ != "ActorHandle"
    is_descriptor = hasattr(kind, "__get__") and kind is not functools.partial
    return is_remote or is_descriptor or _wrapped(value, "__wrapped__") is not None


def is_machinery(owner: Any, name: Any) -> bool:
    """Whether Python or a metaclass has put it there."""
    if type(name) is not str or name in DEFAULTS:
        return False
    is_reserved = name.startswith("_") and name.endswith("_") and len(name) > 2
    return is_reserved or isinstance(owner, enum.EnumMeta) or name in ("_abc_impl", "_fields", "_field_defaults")


def is_constant(value: Any) -> bool:
    """And so small that it is not worth measuring."""
    if type(value) in (str, bytes, tuple) and len(value) > _CONSTANT_LENGTH:
        return False
    return type(value) in ATOMS or (type(value) is tuple and all(map(is_constant, value)))
