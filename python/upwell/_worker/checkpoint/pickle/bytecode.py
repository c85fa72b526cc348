"""What a function's instructions say that it uses."""

from __future__ import annotations

import functools
import itertools
import opcode
import sys
from collections.abc import Iterator, Mapping
from types import CodeType
from typing import NamedTuple

_GLOBAL = frozenset({"LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME"})
_FLAG_BITS = {"LOAD_GLOBAL": int(sys.version_info >= (3, 11)), "LOAD_ATTR": int(sys.version_info >= (3, 12))}
"""Below the place of the name, in the argument."""
_COPIES = "COPY", "DUP_TOP"

Chain = tuple[str, ...]
"""The names in `a.b.c`."""


class Body(NamedTuple):
    names: frozenset[str]
    """Of globals and attributes alike."""
    globals: set[str]
    imports: set[str]
    imported_names: set[str]
    assignments: set[Chain]
    """Each `a.b.c = ...`, where `a` is a global, or the package of what it has imported."""
    makes_sets: bool


def with_inner(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from with_inner(constant)


@functools.lru_cache(1024)
def bodies_in(code: CodeType) -> tuple[Body, ...]:
    """A worker's functions reach much the same code."""
    return tuple(map(read, with_inner(code)))


def read(code: CodeType, outer: Mapping[str, Chain] | None = None) -> Body:
    """`outer` has what the functions around it have imported, by their variables."""
    body, makes_sets = Body(frozenset(code.co_names), set(), set(), set(), set(), False), False
    imported = {name: chain for name, chain in (outer or {}).items() if name in code.co_freevars}
    chain: Chain = ()
    module: Chain = ()
    last, takes_names = ("", 0), False
    for operation, argument in _instructions(code):
        chain, before = (), chain
        if operation in _GLOBAL:
            chain = (code.co_names[argument >> _FLAG_BITS.get(operation, 0)],)
            body.globals.add(*chain)
        elif operation == "LOAD_ATTR" and before:
            chain = *before, code.co_names[argument >> _FLAG_BITS[operation]]
            if last[0] in _COPIES:  # As in `a.b += 1`.
                body.assignments.add(chain)
        elif operation == "STORE_ATTR" and before:
            body.assignments.add((*before, code.co_names[argument]))
        elif operation in _COPIES:
            chain = before if operation == "DUP_TOP" or argument == 1 else ()
        elif operation == "IMPORT_NAME":
            body.imports.add(code.co_names[argument])
            module = tuple(code.co_names[argument].split("."))
            chain, takes_names = module[:1], last[0] != "LOAD_CONST" or code.co_consts[last[1]] is not None
        elif operation == "IMPORT_FROM":
            body.imported_names.add(code.co_names[argument])
            chain = (*module, code.co_names[argument]) if takes_names else module
        elif (body.imports or imported) and ("_FAST" in operation or "_DEREF" in operation):
            first, second = _locals(code, operation, argument)
            if operation.startswith("STORE_") and last[0] in ("IMPORT_NAME", "IMPORT_FROM"):
                imported[first] = before
            chain = imported.get(second, ()) if "LOAD_" in operation else ()
        makes_sets |= operation in ("BUILD_SET", "SET_ADD")
        last = operation, argument
    for inner in code.co_consts if imported else ():
        if type(inner) is CodeType:
            body.assignments.update(read(inner, imported).assignments)
    return body._replace(makes_sets=makes_sets)


def globals_set_by(code: CodeType) -> Iterator[str]:
    """Those to which it assigns an argument as it is, as a setter does."""
    arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    for (first, variable), (second, name) in itertools.pairwise(_instructions(code)):
        if (
            second == "STORE_GLOBAL"
            and first.startswith("LOAD_FAST")
            and _locals(code, first, variable)[1] in arguments
        ):
            yield code.co_names[name]


def _locals(code: CodeType, operation: str, place: int) -> tuple[str, str]:
    """The first and the last variable of an instruction. Since Python 3.13 one may have two."""
    if sys.version_info >= (3, 11):
        places = divmod(place, 16) if operation.count("_FAST") == 2 else (place, place)
        first, last = map(code._varname_from_oparg, places)  # type: ignore[attr-defined]
        return first, last
    name = (code.co_varnames if "_FAST" in operation else code.co_cellvars + code.co_freevars)[place]
    return name, name


def _instructions(code: CodeType) -> Iterator[tuple[str, int]]:
    """`dis` would take many times as long, at the start of every actor."""
    data, high = code.co_code, 0
    for operation, low in zip(data[::2], data[1::2], strict=True):
        if operation == opcode.EXTENDED_ARG:
            high = (high | low) << 8
        elif operation:  # Or else it is room for the interpreter's cache.
            yield opcode.opname[operation], high | low
            high = 0
