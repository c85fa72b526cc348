"""Files whose buffers may hold what was written. A worker never finalises its interpreter, which would flush them."""

from __future__ import annotations

import contextlib
import gc
import os
import sys
import traceback
import weakref
from collections.abc import Container, MutableMapping
from typing import IO, Any

from upwell._core.recording import unrecorded
from upwell._native import Nondeterminism, open_descriptors
from upwell._worker.effects.files import handles
from upwell._worker.replay import children, consumers, made

files: weakref.WeakSet[IO[Any]] = weakref.WeakSet()
references: set[Any] = files.data  # type: ignore[attr-defined]
_helpers: set[object] = children.helpers.data  # type: ignore[attr-defined]  # A weak set is slow to say that it is empty.
_written = Nondeterminism.written
_NO_SHELVES: set[type] = set()
"""An actor's attributes are looked at after each of its calls, and seldom have a new type."""
_MAX_TYPES = 1024


def note(file: Any) -> Any:
    if file.writable():
        files.add(file)
    return file


def open_files() -> list[IO[Any]]:
    found = []
    for reference in list(references):  # Other threads may be adding to it.
        with contextlib.suppress(ValueError):  # It has been detached.
            if (file := reference()) and not file.closed:
                found.append(file)
    return found


def is_any_unfinished(instance: object) -> bool:
    """Whether to kill this worker may damage a file. A library may have that open natively, as HDF5 does, or write a
    part only as it is finalised, as a shelf does."""
    if (references and open_files()) or (_written() and written_natively()) or (_helpers and consumers.find()):
        return True
    if not made.has_any():
        return False
    if "shelve" in sys.modules:
        return True
    attributes = list(getattr(instance, "__dict__", {}).values())
    if _NO_SHELVES.issuperset(map(type, attributes)):
        return False
    if any(map(_is_shelf, attributes)):
        return True
    _NO_SHELVES.update(map(type, attributes[: _MAX_TYPES - len(_NO_SHELVES)]))
    return False


def has_native_files() -> bool:
    """Whether any that Python knows nothing of is open for writing."""
    with unrecorded():
        writable = [it for it in open_descriptors() if it.flags & os.O_ACCMODE and os.path.isfile(it.path)]
        return any(it.number > 2 and not handles.find(it.number) for it in writable)


def open_paths(without_flags: int = 0) -> set[str]:
    """For writing."""
    return {it.path for it in open_descriptors() if it.flags & os.O_ACCMODE and not it.flags & without_flags}


def written_natively(without_flags: int = 0) -> set[str]:
    """Those that are still open."""
    if not (written := Nondeterminism.written()):
        return set()
    with unrecorded():
        places = {os.path.realpath(path) for path, _ in written}
    return places & open_paths(without_flags)


def _is_shelf(thing: object) -> bool:
    return _is_closed_at_exit(thing) and issubclass(type(thing), MutableMapping)


def _is_closed_at_exit(thing: object) -> bool:
    return hasattr(type(thing), "__del__") and hasattr(type(thing), "close")


def finish(commands: list[Any], *, stale: Container[Any] = (), closes_shelves: bool = True) -> None:
    """As the worker ends. The `commands` read from its pipes."""
    _close_archives([it for it in open_files() if it not in stale] + [it.stdin for it in commands], closes_shelves)
    flush_all()
    consumers.finish(commands)


def _close_archives(inner: list[Any], closes_shelves: bool) -> None:
    """A shelf, or what wraps a file as a `GzipFile` or a `ZipFile` does, writes its last bytes, wherever it is kept."""
    others = list(filter(_is_closed_at_exit, gc.get_objects()))
    shelves = [it for it in others if _is_shelf(it) and not any(_wraps(each, [it]) for each in others)]
    layers: list[list[Any]] = [inner]
    while outer := [it for it in others if _wraps(it, layers[-1])]:
        others = [it for it in others if not any(it is each for each in outer)]
        layers.append(outer)
    for archive in (it for layer in [*layers, shelves if closes_shelves else []][:0:-1] for it in layer):
        try:
            archive.close()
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
