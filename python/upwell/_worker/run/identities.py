"""Tells the classes whose code asks which process or thread it is in, in ways that no system call shows.

A replay would be told the truth about those, since it may go on to use them. So each call of such an actor is
nondeterminism.
"""

from __future__ import annotations

import inspect
from collections.abc import Iterator
from types import CellType, CodeType, FunctionType

_NAMES = frozenset({"get_ident", "get_native_id", "native_id", "current_process", "getpgrp"})
_ATTRIBUTES = {"pid": {"Popen", "Process"}, "ident": {"Thread", "current_thread"}}
"""These count only beside one of the names that lead to them."""
_HOLDERS = {property: "fget", staticmethod: "__func__", classmethod: "__func__"}
"""Any other member is asked nothing, since that may run its `__getattr__`."""


def asks_for_any(cls: type) -> bool:
    return _names_any(cls, _NAMES, _ATTRIBUTES)


def sees_past_turns(cls: type) -> bool:
    """No turn holds when a thread or an object has ended, nor what the real function behind a stand-in gives."""
    return _names_any(cls, frozenset({"active_count", "__wrapped__"}), {"weakref": {"ref", "proxy", "WeakMethod"}})


def _names_any(cls: type, wanted: frozenset[str], attributes: dict[str, set[str]]) -> bool:
    names = {name for code in _code_of(cls) for name in code.co_names}
    return bool(names & wanted) or any(name in names and names & owners for name, owners in attributes.items())


def _code_of(cls: type) -> set[CodeType]:
    """Of its methods, and of the functions that they have captured, or name in their own modules."""
    members = [member for base in cls.__mro__ for member in vars(base).values()]
    functions = [getattr(it, _HOLDERS[type(it)]) if type(it) in _HOLDERS else it for it in members]
    functions = [inspect.unwrap(it) for it in functions if type(it) is FunctionType]
    codes: set[CodeType] = set()
    while functions:
        if type(function := functions.pop()) is FunctionType and function.__code__ not in codes:
            codes.update(own := list(_with_inner(function.__code__)))
            named = (function.__globals__.get(name) for code in own for name in code.co_names)
            functions += filter(None, map(_content_of, function.__closure__ or ()))
            functions += [it for it in named if type(it) is FunctionType and it.__globals__ is function.__globals__]
    return codes


def _content_of(cell: CellType) -> FunctionType | None:
    try:
        return it if type(it := cell.cell_contents) is FunctionType else None
    except ValueError:  # It is empty.
        return None


def _with_inner(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _with_inner(constant)
