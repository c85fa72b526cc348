"""Finds out why something does not pickle."""

from __future__ import annotations

import contextlib
import functools
import types
from collections.abc import Iterator
from typing import Any

from upwell._core.serialization import Pickler


class FailureTuple:
    """`obj` does not pickle. `parent` refers to it, and `path` has the names that lead there."""

    def __init__(self, obj: Any, path: tuple[str, ...], parent: Any) -> None:
        self.obj = obj
        self.path = path
        self.parent = parent

    @property
    def name(self) -> str:
        return self.path[-1]

    def __repr__(self) -> str:
        return f"FailTuple({self.name} [path={' -> '.join(self.path)}, obj={self.obj!r}, parent={self.parent!r}])"


def inspect_serializability(
    base_obj: Any, name: str | None = None, depth: int = 3, print_file: Any = None
) -> tuple[bool, set[FailureTuple]]:
    """Whether it pickles and, if not, the innermost objects to blame, at most `depth` steps away. Prints a report."""
    say = functools.partial(print, file=print_file)
    say(f"Checking Serializability of {base_obj!r}")
    if (problem := _problem_with(base_obj)) is None:
        return True, set()
    say(f"!!! FAIL serialization: {problem}")
    failures = list(_culprits_in(base_obj, (name,) if name else (), depth, {id(base_obj)}))
    for failure in failures:
        say(f"    {failure} was found to be non-serializable.")
    if not failures:
        say("    Nothing that it refers to is to blame.")
    return False, set(failures)


def _problem_with(obj: Any) -> Exception | None:
    try:
        Pickler().payload(obj)
    except Exception as error:
        return error
    return None


def _culprits_in(parent: Any, path: tuple[str, ...], depth: int, seen: set[int]) -> Iterator[FailureTuple]:
    for name, part in _parts_of(parent) if depth > 0 else ():
        if id(part) not in seen and _problem_with(part):
            seen.add(id(part))
            inner = list(_culprits_in(part, (*path, name), depth - 1, seen))
            yield from inner or [FailureTuple(part, (*path, name), parent)]


def _parts_of(obj: Any) -> list[tuple[str, Any]]:
    if isinstance(obj, dict):
        return [(f"[{key!r}]", value) for key, value in obj.items()]
    if isinstance(obj, list | tuple | set | frozenset):
        return [(f"[{place}]", value) for place, value in enumerate(obj)]
    if isinstance(obj, types.FunctionType):
        return _captured_by(obj)
    if isinstance(obj, types.MethodType):
        return [("__self__", obj.__self__), ("__func__", obj.__func__)]
    if isinstance(obj, functools.partial):
        return [("func", obj.func), *_parts_of(obj.args), *obj.keywords.items()]
    classes = obj.__mro__ if isinstance(obj, type) else type(obj).__mro__
    own = [] if isinstance(obj, type) else list(getattr(obj, "__dict__", {}).items())
    return own + [
        (name, getattr(obj, name, None) if isinstance(value, types.MemberDescriptorType) else value)
        for cls in classes
        for name, value in vars(cls).items()
        if name != "_abc_impl" and (isinstance(value, types.FunctionType) or not name.startswith("__"))
    ]


def _captured_by(function: types.FunctionType) -> list[tuple[str, Any]]:
    code = function.__code__
    captured = [(name, function.__globals__[name]) for name in _names_in(code) if name in function.__globals__]
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is empty.
            captured.append((name, cell.cell_contents))
    return [*captured, *_parts_of(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).items()]


def _names_in(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _names_in(constant)
