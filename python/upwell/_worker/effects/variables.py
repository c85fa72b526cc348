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
_MAPPING_MODULES = __name__, "os", "collections.abc", "_collections_abc"

_read_by_imports: dict[tuple[int, bytes], bytes | None] = {}
"""By the input stream of each of the user's modules, and by name."""


def install() -> None:
    Variables.divert_lookups(_Table)
    os.environ._data = os.environb._data = _Table(os.environb)  # type: ignore[attr-defined]


def repeat_reads_of_imports() -> bool:
    """For a task that finds its modules imported. Returns whether its earlier attempts were shown the same."""
    is_same = True
    if _read_by_imports and (own := Recorder.input_stream()):
        for (input_stream, name), value in _read_by_imports.copy().items():
            outer = Recorder.enter(own.sibling(input_stream))
            is_same &= Variables.read(name, value, True) == value
            Recorder.enter(outer)
    return is_same


class _Table(dict[bytes, bytes]):
    """What `os.environ` and `os.environb` keep their variables in. It has just the methods that those call."""

    def look_up(self, name: bytes) -> bytes:
        """In place of `__getitem__`, which a compiler such as PyTorch's would try to trace."""
        value = Variables.read(name, self.get(name), is_input := _is_input())
        if is_input and importing.importer() is not None and (input_stream := Recorder.input_stream()):
            _read_by_imports.setdefault((input_stream.id, name), value)
        if value is None:
            raise KeyError(name)
        return value

    def __setitem__(self, name: bytes, value: bytes) -> None:
        Variables.note_change(name, _is_input())
        super().__setitem__(name, value)

    def __delitem__(self, name: bytes) -> None:
        value = Variables.read(name, self.pop(name, None), is_programs := _is_input())
        Variables.note_change(name, is_programs)
        if value is None:
            raise KeyError(name)

    def __iter__(self) -> Iterator[bytes]:
        return iter(self._shown())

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


def _is_input(*, is_walk: bool = False) -> bool:
    """The standard library walks through all of them to find its proxies. That must not put every secret in the log."""
    depth, frame = 1, sys._getframe(1)
    while frame.f_back and frame.f_globals.get("__name__") in _MAPPING_MODULES:
        is_walk |= frame.f_code.co_name == "__iter__"
        depth, frame = depth + 1, frame.f_back
    return not (is_walk and sites.is_by(frame, Author.STANDARD_LIBRARY)) and bool(outside.asker(depth))
