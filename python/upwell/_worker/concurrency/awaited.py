"""A frame that is restored from a pickle begins its line anew.

By then `self.round.wait()` may mean another object than the one that it waits for, and there is no pickle just then.
"""

from __future__ import annotations

import collections
import dis
import functools
import operator
from collections.abc import Callable
from types import FrameType
from typing import Any

from upwell._worker.concurrency.frames import NotAtRestError
from upwell._worker.patching.frame_locals import locals_of

_OPERATORS: dict[str, Any] = {"[]": operator.getitem, "+": operator.add, "-": operator.sub, "%": operator.mod}


def check_waits_again_for(frame: FrameType, line: int, awaited: object) -> None:
    starts = [at for at, each in dis.findlinestarts(frame.f_code) if each == line and at <= frame.f_lasti]
    try:
        callee = _callee(frame, max(starts))
    except Exception:
        callee = None
    while isinstance(callee, functools.partial):
        callee = callee.func
    if getattr(callee, "__self__", None) is not awaited:
        obstacle = f"{frame.f_code.co_name} waits at line {frame.f_lineno}, which would now wait for another object"
        raise NotAtRestError(obstacle, may_pass=True)


def _callee(frame: FrameType, start: int) -> Any:
    """What the statement that begins there would call. Its arguments are not worked out."""
    names = collections.ChainMap(locals_of(frame), frame.f_globals, frame.f_builtins)
    stack: list[Callable[[], Any]] = []

    def combine(count: int, function: Callable[..., Any]) -> None:
        parts = [stack.pop() for _ in range(count)][::-1]
        stack.append(lambda: function(*(part() for part in parts)))

    for each in dis.get_instructions(frame.f_code):
        name, value = each.opname, each.argval
        if each.offset < start:
            continue
        if name.startswith(("CALL", "PRECALL")):
            break
        if name in ("LOAD_ATTR", "LOAD_METHOD"):
            combine(1, operator.attrgetter(value))
        elif name in ("LOAD_CONST", "LOAD_SMALL_INT"):
            stack.append(functools.partial(lambda constant: constant, value))
        elif name.startswith("LOAD_"):
            stack += [functools.partial(names.__getitem__, it) for it in (value if type(value) is tuple else [value])]
        elif name.startswith("BINARY_"):
            combine(2, _OPERATORS.get(each.argrepr, _unknown) if name == "BINARY_OP" else operator.getitem)
        elif name == "BUILD_TUPLE":
            combine(value, lambda *items: items)
    return stack[0]()


def _unknown(*_operands: Any) -> Any:
    raise NotImplementedError
