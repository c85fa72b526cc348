"""Checks a call's arguments at the caller, without binding them each time."""

from __future__ import annotations

import inspect
import sys
from collections.abc import Callable
from typing import Any

Parameters = tuple[tuple[str, int, bool], ...] | None
"""Each parameter's name, kind and whether it has a default; None if unknown. Plain data, so that handles stay small."""

_SHAPES_LIMIT = 256


def parameters_of(function: Callable[..., Any], *, skip_self: bool = False) -> Parameters:
    try:
        found = list(inspect.signature(function).parameters.values())
    except (TypeError, ValueError):  # Many functions written in C do not say.
        return None
    if skip_self and found and found[0].kind != inspect.Parameter.VAR_POSITIONAL:
        del found[0]
    return tuple((each.name, int(each.kind), each.default is not each.empty) for each in found)


def _counts_for(parameters: Parameters) -> range:
    kinds, required = inspect.Parameter, [kind for _, kind, is_optional in parameters or () if not is_optional]
    if parameters is None or kinds.KEYWORD_ONLY in required:
        return range(sys.maxsize if parameters is None else 0)
    given = [kind for _, kind, _ in parameters]
    most = sys.maxsize - 1 if kinds.VAR_POSITIONAL in given else sum(it < kinds.VAR_POSITIONAL for it in given)
    return range(sum(it < kinds.VAR_POSITIONAL for it in required), most + 1)


class Signature:
    """Whether a call fits depends only on its shape: how many arguments it has, and which keywords."""

    def __init__(self, label: str, parameters: Parameters) -> None:
        self.label = label
        self._parameters = parameters
        self.counts = _counts_for(parameters)
        """The numbers of arguments that fit with no keyword."""
        self._good_shapes: set[object] = set()

    def check(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        shape = len(args), *kwargs
        if (not kwargs and len(args) in self.counts) or shape in self._good_shapes or self._parameters is None:
            return
        make: Any = inspect.Parameter
        parameters = [
            make(name, kind, default=None if optional else make.empty) for name, kind, optional in self._parameters
        ]
        try:
            inspect.Signature(parameters).bind(*args, **kwargs)
        except TypeError as error:
            raise TypeError(f"{self.label}(): {error}") from None
        if len(self._good_shapes) < _SHAPES_LIMIT:
            self._good_shapes.add(shape)

    def __reduce__(self) -> tuple[Any, ...]:
        # Without the shapes, so that a pickle does not depend on what this process has called.
        return Signature, (self.label, self._parameters)
