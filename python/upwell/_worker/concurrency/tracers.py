"""Calls back before each instruction of one frame of a thread, at the word of any other thread.

Python 3.12 has an interface for that. Before it there is only a function of its C code.
"""

from __future__ import annotations

import collections
import sys
import threading
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

from upwell import _native
from upwell._worker.patching.user_code import Origin, origins

Callback = Callable[[FrameType, bool], None]
"""Is given a frame, and whether that is only just being entered."""
Place = tuple[int, tuple[tuple[str, int], ...]]
"""The offset of an instruction, and what some of its frame's variables hold there."""

_monitoring: Any = getattr(sys, "monitoring", None)
# The others are spoken for, by debuggers and the like.
_TOOL = 4


class _Tracing:
    def __init__(self) -> None:
        self._native = None if sys.gettrace() else _native.Tracer()  # A debugger's own tracing is left alone.
        self._frame: FrameType | None = None

    def start(self, callback: Callback, sought: Place | None) -> bool:
        return self._native is not None and self._native.start(callback, sought)

    def watch(self, frame: FrameType) -> None:
        frame.f_trace_opcodes, self._frame = True, frame

    def stop(self) -> None:
        if self._native:
            self._native.stop()
        if self._frame:
            self._frame.f_trace_opcodes, self._frame = False, None


class _Monitoring:
    def __init__(self) -> None:
        self._ident = threading.get_ident()
        self.frame: FrameType | None = None

    def start(self, callback: Callback, sought: Place | None) -> bool:
        self.callback, self.sought = callback, sought
        _started[self._ident] = self
        if sought and not _monitoring.get_events(_TOOL):
            _monitoring.set_events(_TOOL, _monitoring.events.PY_START | _monitoring.events.PY_RESUME)
        return True

    def watch(self, frame: FrameType | None) -> None:
        earlier, self.frame = self.frame, frame
        for each, change in (frame, 1), (earlier, -1):
            if each:
                _watchers[each.f_code] += change
                events = _monitoring.events.INSTRUCTION if _watchers[each.f_code] else 0
                _monitoring.set_local_events(_TOOL, each.f_code, events)

    def stop(self) -> None:
        _started.pop(self._ident, None)
        self.watch(None)


_started: dict[int, _Monitoring] = {}
_watchers: collections.Counter[CodeType] = collections.Counter()


def _on_entry(code: CodeType, _offset: int) -> Any:
    if origins[code.co_filename] is not Origin.USER:
        return _monitoring.DISABLE
    if (tracer := _started.get(threading.get_ident())) and tracer.sought:
        tracer.callback(sys._getframe(1), True)
    return None


def _on_instruction(_code: CodeType, offset: int) -> None:
    if not (tracer := _started.get(threading.get_ident())) or (tracer.sought and tracer.sought[0] != offset):
        return
    if tracer.frame is (frame := sys._getframe(1)):
        for name, count in tracer.sought[1] if tracer.sought else ():
            if type(value := frame.f_locals.get(name)) is not int or value != count:
                return
        tracer.callback(frame, False)


if _monitoring:
    _monitoring.use_tool_id(_TOOL, "upwell")
    _monitoring.register_callback(_TOOL, _monitoring.events.PY_START, _on_entry)
    _monitoring.register_callback(_TOOL, _monitoring.events.PY_RESUME, _on_entry)
    _monitoring.register_callback(_TOOL, _monitoring.events.INSTRUCTION, _on_instruction)

Tracer = _Monitoring if _monitoring else _Tracing
