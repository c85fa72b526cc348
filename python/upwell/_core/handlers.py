"""Tells whether an exception that is about to be raised would reach an `except` clause that names its class.

Native code, such as `map` or a `for` loop, takes a `StopIteration` for the end of its input. So the way to that clause
must lead through nothing but plain calls of Python functions.
"""

from __future__ import annotations

import dis
import sys
from collections.abc import Collection
from types import FrameType
from typing import Any

_NAMING = frozenset({"LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_FAST", "LOAD_FAST_BORROW", "LOAD_ATTR"})
_COMPREHENSIONS = "<listcomp>", "<dictcomp>", "<setcomp>"
_OF_CLAUSES = _NAMING | {"PUSH_EXC_INFO", "BUILD_TUPLE", "CHECK_EXC_MATCH", "EXTENDED_ARG", "NOP"}


def is_caught_by_name(frame: FrameType, names: Collection[str]) -> bool:
    """By one of the callers of this frame."""
    if sys.version_info < (3, 11):  # Its code has no table of handlers.
        return False
    while (caller := frame.f_back) and not caller.f_globals.get("__name__", "").startswith("upwell."):
        bytecode = dis.Bytecode(caller.f_code)
        if frame.f_code.co_name not in (*_COMPREHENSIONS, _callee_at(bytecode, caller.f_lasti)):
            return False
        if not _caught_at(bytecode, caller.f_lasti).isdisjoint(names):
            return True
        frame = caller
    return False


def _callee_at(bytecode: Any, offset: int) -> str | None:
    """Its last name. In the source, that expression begins where the call does."""
    *earlier, call = (it for it in bytecode if it.offset <= offset)
    for it in reversed(earlier) if call.opname.startswith("CALL") else ():
        if it.positions[::2] == call.positions[::2] and it.opname in _NAMING | {"LOAD_METHOD"}:
            return str(it.argval)
    return None


def _caught_at(bytecode: Any, offset: int) -> set[str]:
    """The names in all the `except` clauses and `with` lines round that place."""
    names = set()
    while entry := next((it for it in bytecode.exception_entries if it.start <= offset < it.end), None):
        offset = entry.target
        for instruction in bytecode:
            if instruction.offset < offset:
                continue
            offset = instruction.offset
            if instruction.opname in _NAMING:
                names.add(instruction.argval)
            elif instruction.opname.startswith("POP_JUMP"):  # To the next clause.
                offset = instruction.argval
            elif instruction.opname == "WITH_EXCEPT_START":  # It may be `suppress`.
                heading = (it for it in bytecode if it.positions.lineno == instruction.positions.lineno)
                names.update(it.argval for it in heading if it.opname in _NAMING)
                break
            elif instruction.opname not in _OF_CLAUSES:
                break
    return names
