"""Files whose buffers may hold what was written. A worker never finalises its interpreter, which would flush them."""

from __future__ import annotations

import _io
import contextlib
import gc
import os
import traceback
import weakref
from collections.abc import MutableMapping
from typing import IO, Any

from upwell._core.recording import unrecorded
from upwell._native import Nondeterminism, open_descriptors
from upwell._worker.replay import made

files: weakref.WeakSet[IO[Any]] = weakref.WeakSet()


def note(file: Any) -> Any:
    if file.writable():
        files.add(file)
    return file


def open_files() -> list[IO[Any]]:
    found = []
    for reference in list(files.data):  # type: ignore[attr-defined]  # Other threads may be adding to it.
        with contextlib.suppress(ValueError):  # It has been detached.
            if (file := reference()) and not file.closed:
                found.append(file)
    return found


def is_any_unfinished(instance: object) -> bool:
    """Whether to kill this actor may damage a file. A library may have that open natively, as HDF5 does, or write a
    part only as it is finalised, as a shelf does."""
    if files and open_files():
        return True
    if written := Nondeterminism.written():
        with unrecorded():
            places = {os.path.realpath(path) for path, _ in written}
        if any(it.flags & os.O_ACCMODE and it.path in places for it in open_descriptors()):
            return True
    return made.has_any() and any(map(_is_shelf, list(getattr(instance, "__dict__", {}).values())))


def _is_shelf(thing: object) -> bool:
    return hasattr(type(thing), "__del__") and issubclass(type(thing), MutableMapping)


def close_wrappers() -> None:
    """A stream that wraps a file, as a `GzipFile` does, then writes its last bytes, wherever it is kept."""
    layers: list[list[Any]] = [open_files()]
    streams = [it for it in gc.get_objects() if issubclass(type(it), _io._IOBase)]
    while outer := [it for it in streams if _wraps(it, layers[-1])]:
        streams = [it for it in streams if not any(it is each for each in outer)]
        layers.append(outer)
    for stream in (it for layer in layers[:0:-1] for it in layer):
        try:
            stream.close()
        except Exception:
            traceback.print_exc()


def _wraps(stream: object, inner: list[Any]) -> bool:
    parts = (it for each in gc.get_referents(stream) for it in (each.values() if type(each) is dict else [each]))
    return not set(map(id, parts)).isdisjoint(map(id, inner))


def flush_all() -> None:
    for file in sorted(open_files(), key=lambda it: str(it.name)):  # A replay must keep to the order.
        try:
            file.flush()
        except (OSError, ValueError):
            traceback.print_exc()
