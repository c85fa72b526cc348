"""Which code of an edited file stands for which of the file before."""

from __future__ import annotations

import inspect
from collections.abc import Iterator
from types import CodeType

_KINDS = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR

Names = tuple[str, ...]
"""Of a function, after those of the definitions that it lies in."""


def codes_in(code: CodeType) -> Iterator[CodeType]:
    for inner in _children_of(code):
        yield inner
        yield from codes_in(inner)


def pairs_in(
    old: CodeType, new: CodeType | None, outer: Names = ()
) -> Iterator[tuple[Names, CodeType, CodeType | None]]:
    """All the code within `old`, each with its successor, if it surely has one."""
    before, now = _by_name(old), _by_name(new) if new else {}
    for name, namesakes in before.items():
        for code, successor in zip(namesakes, _matched(namesakes, now.get(name, [])), strict=True):
            yield (*outer, name), code, successor
            yield from pairs_in(code, successor, (*outer, name))


def misfit_of(old: CodeType, new: CodeType) -> str | None:
    """Why a function that exists could not take the new code. Its closure has its variables by position."""
    if old.co_flags & _KINDS != new.co_flags & _KINDS:
        return "it has come to yield or await, or has ceased to"
    if old.co_freevars != new.co_freevars:
        return "it has come to use `super()` or another function's variable, or has ceased to"
    return None


def _children_of(code: CodeType) -> list[CodeType]:
    return [it for it in code.co_consts if type(it) is CodeType]


def _by_name(code: CodeType) -> dict[str, list[CodeType]]:
    found: dict[str, list[CodeType]] = {}
    for child in _children_of(code):
        found.setdefault(child.co_name, []).append(child)
    return found


def _matched(old: list[CodeType], new: list[CodeType]) -> list[CodeType | None]:
    """Namesakes, such as lambdas, go by their order only if none has been added, removed or moved."""
    if len(old) == len(new) == 1:
        return [*new]
    before, now = list(map(_shape_of, old)), list(map(_shape_of, new))
    if len(old) == len(new) and all(
        a == b or (a not in now and b not in before) for a, b in zip(before, now, strict=True)
    ):
        return [*new]
    left = dict(enumerate(now))
    places = (next((at for at, it in left.items() if it == shape), None) for shape in before)
    return [None if at is None else (left.pop(at), new[at])[1] for at in places]


def _shape_of(code: CodeType) -> object:
    """Wherever its lines are."""
    constants = [_shape_of(it) if type(it) is CodeType else repr(it) for it in code.co_consts]
    return code.co_code, constants, code.co_names, code.co_varnames, code.co_freevars
