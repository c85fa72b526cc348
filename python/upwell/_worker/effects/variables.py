"""The environment is an input, since a worker has that of its node. A replay is shown the values that were read."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterator
from typing import Any

from upwell._core.recording import replayed_aside, site_of
from upwell._native import Recorder, Variables
from upwell._worker.patching import sites
from upwell._worker.patching.sites import Author
from upwell._worker.replay import importing, outside

_NAMES = site_of("names of variables")
_MAIN = 0
_MAPPING_MODULES = __name__, "os", "collections.abc", "_collections_abc"

_ever_read: dict[bytes, dict[int, bytes | None]] = {}
"""By name, and by the input stream of one of the user's imports or of a step itself. A cache may have kept them."""
_walked: list[bytes] = []
"""The names that a walk has yet to look up, last first. To copy a variable is not to ask for it."""


def install() -> None:
    Variables.divert_lookups(_Table)
    os.environ._data = os.environb._data = _Table(os.environb)  # type: ignore[attr-defined]


def repeat_reads() -> bool:
    """For a task on a used worker. Returns whether its earlier attempts were shown the same."""
    is_same = True
    if _ever_read and (own := Recorder.input_stream()):
        for name, reads in _ever_read.copy().items():
            for input_stream, value in reads.copy().items():
                outer = Recorder.enter(own.sibling(input_stream))
                is_same &= Variables.read(name, value, True) == value
                Recorder.enter(outer)
    return is_same


class _Table(dict[bytes, bytes]):
    """What `os.environ` and `os.environb` keep their variables in. It has just the methods that those call."""

    def look_up(self, name: bytes) -> bytes:
        """In place of `__getitem__`, which a compiler such as PyTorch's would try to trace."""
        value = Variables.read(name, present := self.get(name), is_input := _is_input())
        if _walked[-1:] == [name]:
            del _walked[-1:]
        elif is_input:
            if present is None and value is not None:  # A `setdefault` has been told that later steps will find it.
                os.putenv(name, value)
                self.update({name: value})
            if (input_stream := Recorder.input_stream()) and (
                input_stream.id == _MAIN or importing.importer() is not None
            ):
                _ever_read.setdefault(name, {}).setdefault(input_stream.id, value)
            if value == present:
                Variables.settle(name)
        if value is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: bytes, value: bytes) -> None:
        _note_change(name, _is_input())
        super().__setitem__(name, value)

    def __delitem__(self, name: bytes) -> None:
        value = Variables.read(name, self.pop(name, None), is_programs := _is_input())
        _note_change(name, is_programs)
        if value is None:
            raise KeyError(name)

    def __iter__(self) -> Iterator[bytes]:
        Variables.unsettle()
        _walked[:] = reversed(shown := self._shown())
        return iter(shown)

    def __len__(self) -> int:
        return len(self._shown())

    def items(self) -> Any:
        return self._shown().items()

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._shown(),)

    def _shown(self) -> dict[bytes, bytes]:
        names, is_input = list(self.keys()), _is_input(is_walk=True)
        names = replayed_aside(_NAMES, names) if is_input else names
        values = {name: Variables.read(name, self.get(name), is_input) for name in names}
        return {name: value for name, value in values.items() if value is not None}


def _note_change(name: bytes, is_programs: bool) -> None:
    Variables.note_change(name, is_programs)
    _ever_read.get(name, {}).pop(_MAIN, None)


def _is_input(*, is_walk: bool = False) -> bool:
    """The standard library walks through all of them to find its proxies, and they need not all be logged for that."""
    depth, frame = 1, sys._getframe(1)
    while frame.f_back and frame.f_globals.get("__name__") in _MAPPING_MODULES:
        is_walk |= frame.f_code.co_name == "__iter__"
        depth, frame = depth + 1, frame.f_back
    return not (is_walk and sites.is_by(frame, Author.STANDARD_LIBRARY)) and bool(outside.asker(depth))
