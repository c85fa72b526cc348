"""Where in the user's code a logical thread was preempted, and how to stop it there again.

A logical thread can be preempted only while it has let go of the interpreter's lock, which mostly means in a library.
That call goes on beside the other logical threads. A *trap* then stops the logical thread before the next instruction
of the user's own.
"""

from __future__ import annotations

import bisect
import dis
import functools
import sys
from collections.abc import Callable
from types import CodeType, FrameType

from upwell._worker.concurrency.tracers import Tracer
from upwell._worker.patching.frame_locals import locals_of, may_keep_its_locals
from upwell._worker.patching.user_code import users_frames

Position = tuple[str, int, int, int, tuple[tuple[str, int], ...]]
"""A function's name and first line, the offset of an instruction, and a hash that tells one visit from another.

Last come some of the variables in that hash, which rule most visits out at less cost."""

# The interpreter reports no tracing event for these, or may stand at them for the call that follows.
_PRELUDES = {"RESUME", "PRECALL", "EXTENDED_ARG"}
_MAX_COUNTERS = 8


def position_of(frames: list[FrameType]) -> Position:
    code = frames[0].f_code
    ends, offsets = _instructions(code)
    offset = offsets[min(bisect.bisect_right(ends, frames[0].f_lasti), len(offsets) - 1)]
    variables = {} if may_keep_its_locals(code) else locals_of(frames[0])
    counters = [(name, it) for name, it in variables.items() if type(it) is int and it.bit_length() < 64]
    return code.co_name, code.co_firstlineno, offset, _visit(frames), tuple(counters[-_MAX_COUNTERS:])


@functools.lru_cache(1024)
def _instructions(code: CodeType) -> tuple[list[int], list[int]]:
    """Where each instruction that can be traced ends, and where it begins."""
    instructions = list(dis.get_instructions(code))
    ends = [each.offset for each in instructions[1:]] + [len(code.co_code)]
    kept = [(end, each.offset) for end, each in zip(ends, instructions, strict=True) if each.opname not in _PRELUDES]
    return [end for end, _ in kept], [offset for _, offset in kept]


def _visit(frames: list[FrameType]) -> int:
    """To count instructions would slow all code down. But a loop that matters nearly always counts something."""
    counters = []
    for frame in frames:
        variables = {} if may_keep_its_locals(frame.f_code) else locals_of(frame)
        values = [*variables.values(), *getattr(variables.get("self"), "__dict__", {}).values()]
        counters += [frame.f_lineno, *(value for value in values if type(value) is int)]
    return hash(tuple(sorted(counters)))


class Trap:
    """Belongs to the thread that made it, which calls `on_sprung` when it is caught."""

    def __init__(self, on_sprung: Callable[[], None]) -> None:
        self._tracer = Tracer()
        self._on_sprung = self._then = on_sprung
        self._stops_short = False
        self.sought: Position | None = None
        self.is_set = False
        """It will spring at the next instruction."""

    def set(self, frame: FrameType, then: Callable[[], None] | None = None) -> None:
        self._then = then or self._on_sprung
        self.sought, self.is_set = None, self._tracer.start(self._spring, None)
        self._tracer.watch(frame)

    def seek(self, position: Position, *, stops_short: bool = False) -> None:
        """Sets itself once its thread has come to this, or springs right there if it `stops_short`."""
        self.clear()
        self._stops_short, self._then = stops_short, self._on_sprung
        frames = users_frames(sys._getframe())
        if frames and position_of(frames) == position:
            self.set(frames[0])
        elif self._tracer.start(self._compare, (position[2], position[4])):
            self.sought = position
            for frame in reversed(frames):
                self._compare(frame, True)

    def clear(self) -> None:
        if self.is_set or self.sought:
            self._tracer.stop()
            self.sought, self.is_set = None, False

    def _compare(self, frame: FrameType, is_entered: bool) -> None:
        if (sought := self.sought) is None:
            return
        if is_entered:
            if frame.f_code.co_firstlineno == sought[1] and frame.f_code.co_name == sought[0]:
                self._tracer.watch(frame)
        elif frame.f_lasti == sought[2] and position_of(users_frames(frame)) == sought:
            self._spring(frame, False) if self._stops_short else self.set(frame)

    def _spring(self, _frame: FrameType, _is_entered: bool) -> None:
        self.clear()
        self._then()
