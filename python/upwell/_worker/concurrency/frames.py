"""Saves the frames of a thread or a coroutine that is waiting, and builds them again.

Each frame must stand at a call that can be made again: one that is a statement's first effect, outside any `for` or
`with`. The function is then started afresh, given its variables, and moved to that line as a debugger would move it.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import inspect
import sys
import types
import warnings
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any, NamedTuple

from upwell._worker.patching.frame_locals import locals_of, may_keep_its_locals

_AWAITING = {"GET_AWAITABLE", "LOAD_CONST", "SEND", "YIELD_VALUE", "YIELD_FROM", "RESUME"}
_HARMLESS = "LOAD_", "PUSH_NULL", "KW_NAMES", "PRECALL", "BUILD_TUPLE", "BINARY_SUBSCR", "EXTENDED_ARG", "NOP"
_JUMPS = "JUMP_ABSOLUTE", "JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"
_PASSING = "NOP", "EXTENDED_ARG", *_JUMPS
_ENDS = "RETURN_", "RAISE_", "RERAISE"
_COMPREHENSIONS = "<listcomp>", "<setcomp>", "<dictcomp>"


class NotAtRestError(Exception):
    """Says what is going on that a checkpoint cannot hold."""

    def __init__(self, obstacle: str = "", *, may_pass: bool = False) -> None:
        super().__init__(obstacle)
        self.may_pass = may_pass


class Frame(NamedTuple):
    function: str
    line: int
    variables: dict[str, Any]

    @staticmethod
    def of(frame: FrameType) -> Frame:
        code = frame.f_code
        if (line := _line_to_resume_at(code, frame.f_lasti)) is None:
            raise NotAtRestError(f"{code.co_name} waits at line {frame.f_lineno}, where it cannot be resumed")
        variables = {name: value for name, value in locals_of(frame).items() if name not in code.co_freevars}
        return Frame(code.co_name, line, variables)


@functools.lru_cache(256)
def _line_to_resume_at(code: CodeType, offset: int) -> int | None:
    instructions = list(dis.get_instructions(code))
    before = [each for each in instructions if each.offset <= offset]
    if code.co_flags & inspect.CO_COROUTINE:
        while before[-1].opname in _AWAITING:
            before.pop()
    call = before.pop()
    if call.opname == "PRECALL":
        before, call = [*before, call], instructions[len(before) + 1]
    if not call.opname.startswith("CALL") or code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR):
        return None
    if _shares_variables(code, instructions) or may_keep_its_locals(code) or _misleads_jumps(instructions):
        return None
    depth, starts = dis.stack_effect(call.opcode, call.arg), dict(dis.findlinestarts(code))
    for each in reversed(before):
        is_arithmetic = each.opname == "BINARY_OP" and not each.argrepr.endswith("=")
        if not is_arithmetic and not each.opname.startswith(_HARMLESS):
            return None
        depth += dis.stack_effect(each.opcode, each.arg)
        if depth == 1 and each.offset in starts:
            landing = _landing(code, line := starts[each.offset])
            return line if landing is not None and _go_on_alike(instructions, landing, each.offset) else None
    return None


def _shares_variables(code: CodeType, instructions: list[dis.Instruction]) -> bool:
    """Whether it assigns to a variable that a closure may read. The two would no longer be one."""
    has_closures = any(type(each) is CodeType and each.co_name not in _COMPREHENSIONS for each in code.co_consts)
    return has_closures and any(it.opname == "STORE_DEREF" and it.argval in code.co_cellvars for it in instructions)


def _misleads_jumps(instructions: list[dis.Instruction]) -> bool:
    """Python 3.10 takes all that follows a `break` to be still in its `for`. If that leads back to the function's first
    line, a jump from there pops an iterator off an empty stack.
    """
    if sys.version_info >= (3, 11) or not next(it for it in instructions if it.opname != "GEN_START").is_jump_target:
        return False
    for loop in (it for it in instructions if it.opname == "FOR_ITER"):
        body = [it for it in instructions if loop.offset < it.offset < loop.argval]
        targets = [it.argval for it in body if it.opcode in dis.hasjrel or it.opcode in dis.hasjabs]
        falls_out = not body[-1].opname.startswith(_JUMPS + _ENDS)
        if falls_out or any(not loop.offset <= it < loop.argval for it in targets):
            return True
    return False


def _go_on_alike(instructions: list[dis.Instruction], one: int, other: int) -> bool:
    """A line may be compiled twice. The copies of a `while` lead to the same places. Those of a `finally` need not."""
    places = {each.offset: place for place, each in enumerate(instructions)}

    def step(place: int) -> tuple[Any, list[int]]:
        passed = set()
        while (each := instructions[place]).opname in _PASSING and place not in passed:
            passed.add(place)
            place = places[each.argval] if each.opname in _JUMPS else place + 1
        if each.opname in _PASSING:  # An empty loop.
            return None, []
        if each.opname.startswith("POP_JUMP"):
            ways = [places[each.argval], place + 1]
            return each.opname.endswith("NONE"), ways[::-1] if each.opname.endswith(("FALSE", "NOT_NONE")) else ways
        if each.opcode in dis.hasjrel or each.opcode in dis.hasjabs:
            return each.opname, [places[each.argval], place + 1]
        return (each.opname.removesuffix("_CHECK"), each.arg), [] if each.opname.startswith(_ENDS) else [place + 1]

    left, seen = [(places[one], places[other])], set()
    while left:
        if (pair := left.pop()) not in seen and pair[0] != pair[1]:
            seen.add(pair)
            (deed, ways), (others_deed, others_ways) = map(step, pair)
            if deed != others_deed:
                return False
            left += zip(ways, others_ways, strict=True)
    return True


def _landing(code: CodeType, line: int) -> int | None:
    """Where a jump there leads. The interpreter is asked, in a run of the function that ends before its first line."""
    landed = []

    def trace(frame: Any, event: str, _argument: Any) -> Any:
        if event == "line":
            with contextlib.suppress(ValueError):
                first = frame.f_lineno
                _jump(frame, line)
                landed.append(frame.f_lasti)
                _jump(frame, first)
            raise NotAtRestError
        return trace if frame.f_code is code else None

    function = types.FunctionType(code, {}, closure=tuple(types.CellType() for _ in code.co_freevars))
    with contextlib.suppress(NotAtRestError), _tracing(trace):
        call(function, {}).send(None)
    return landed[0] if landed else None


def _jump(frame: Any, line: int) -> None:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # That variables without a value have been given None.
        frame.f_lineno = line


def call(function: Any, variables: dict[str, Any]) -> Any:
    """With whatever its parameters have come to hold."""
    code = function.__code__
    names, count = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount], code.co_argcount
    return function(*map(variables.get, names[:count]), **{name: variables.get(name) for name in names[count:]})


@contextlib.contextmanager
def _tracing(trace: Callable[..., Any]) -> Iterator[None]:
    earlier = sys.gettrace()
    sys.settrace(trace)
    try:
        yield
    finally:
        sys.settrace(earlier)


def resume(frames: list[Frame]) -> None:
    """Has the functions that this thread enters next go on from these frames, of which the first is the outermost."""
    left, earlier = frames[::-1], sys.gettrace()

    def on_call(frame: FrameType, _event: str, _argument: Any) -> Any:
        return on_line if frame.f_code.co_name == left[-1].function and _has_line(frame, left[-1].line) else None

    def on_line(frame: Any, _event: str, _argument: Any) -> None:
        saved = left.pop()
        if not left:
            sys.settrace(earlier)
        frame.f_locals.update(saved.variables)
        _jump(frame, saved.line)
        frame.f_trace = None

    if left:
        sys.settrace(on_call)


def _has_line(frame: FrameType, line: int) -> bool:
    return any(line == each for _, each in dis.findlinestarts(frame.f_code))
