"""What a function's instructions say that it uses."""

from __future__ import annotations

import opcode
import sys
from collections.abc import Iterator
from types import CodeType
from typing import NamedTuple

_GLOBAL = frozenset({"LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME"})
_FLAG_BITS = {"LOAD_GLOBAL": int(sys.version_info >= (3, 11)), "LOAD_ATTR": int(sys.version_info >= (3, 12))}
"""Below the place of the name, in the argument."""


class Body(NamedTuple):
    names: frozenset[str]
    """Of globals and attributes alike."""
    globals: set[str]
    imports: set[str]
    imported_names: set[str]
    assignments: set[tuple[str, ...]]
    """Each `a.b.c = ...`, where `a` is a global, or a module that it has imported."""
    makes_sets: bool


def with_inner(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from with_inner(constant)


def read(code: CodeType) -> Body:
    body, makes_sets = Body(frozenset(code.co_names), set(), set(), set(), set(), False), False
    chain: tuple[str, ...] = ()
    for operation, argument in _instructions(code):
        chain, before = (), chain
        if operation in _GLOBAL:
            chain = (code.co_names[argument >> _FLAG_BITS.get(operation, 0)],)
            body.globals.add(*chain)
        elif operation == "LOAD_ATTR" and before:
            chain = *before, code.co_names[argument >> _FLAG_BITS[operation]]
        elif operation == "STORE_ATTR" and before:
            body.assignments.add((*before, code.co_names[argument]))
        elif operation in ("LOAD_FAST", "LOAD_DEREF") and body.imports:
            chain = tuple({_local(code, operation, argument)} & body.imports)
        elif operation in ("IMPORT_NAME", "IMPORT_FROM"):
            (body.imports if operation == "IMPORT_NAME" else body.imported_names).add(code.co_names[argument])
        makes_sets |= operation in ("BUILD_SET", "SET_ADD")
    return body._replace(makes_sets=makes_sets)


def _local(code: CodeType, operation: str, place: int) -> str:
    if sys.version_info >= (3, 11):
        return str(code._varname_from_oparg(place))  # type: ignore[attr-defined]
    return (code.co_varnames if operation == "LOAD_FAST" else code.co_cellvars + code.co_freevars)[place]


def _instructions(code: CodeType) -> Iterator[tuple[str, int]]:
    """`dis` would take many times as long, at the start of every actor."""
    data, high = code.co_code, 0
    for operation, low in zip(data[::2], data[1::2], strict=True):
        if operation == opcode.EXTENDED_ARG:
            high = (high | low) << 8
        elif operation:  # Or else it is room for the interpreter's cache.
            yield opcode.opname[operation], high | low
            high = 0
