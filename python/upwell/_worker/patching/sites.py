"""Whose code is reading an input, and the site under which it is recorded."""

from __future__ import annotations

import dis
import enum
import functools
import os
import sys
from types import CodeType, FrameType, FunctionType
from typing import Any

from upwell._core.recording import site_of
from upwell._core.sources.ownership import is_installed
from upwell._native import Recorder, Shim, Sites

_ENGINE = os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + os.sep
_STANDARD = os.path.dirname(os.__file__) + os.sep
_IMPORTER = "<frozen importlib"
_CALL = (lambda function, args, keywords: function(*args, **keywords)).__code__

_packages: list[str] = []
"""Those that are known for such wherever they lie."""


class Author(enum.Enum):
    ENGINE = enum.auto()
    STANDARD_LIBRARY = enum.auto()
    PACKAGE = enum.auto()
    USER = enum.auto()


@functools.lru_cache(4096)
def author_of(filename: str) -> Author:
    if filename.startswith(_ENGINE):
        return Author.ENGINE
    if is_installed(filename) or filename.startswith(tuple(_packages)):
        return Author.PACKAGE
    return Author.STANDARD_LIBRARY if filename.startswith((_STANDARD, "<frozen ")) else Author.USER


def note_package(folder: str) -> None:
    if author_of(folder + os.sep) is Author.USER:
        _packages.append(folder + os.sep)
        author_of.cache_clear()


def caller(past: object = None) -> FrameType | None:
    """For a shim: the frame that called it, unless that is the engine's or nothing is being recorded.

    If that frame has the code `past`, its own caller counts instead.
    """
    if not Recorder.is_recording():
        return None
    frame = sys._getframe(1).f_back
    if past and frame and frame.f_code is past:
        frame = frame.f_back
    return frame if frame and author_of(frame.f_code.co_filename) is not Author.ENGINE else None


def is_by(frame: FrameType, *authors: Author) -> bool:
    return author_of(frame.f_code.co_filename) in authors


def is_importing(frame: FrameType | None) -> bool:
    """Whether a package is being imported. What it reads then concerns only its installation."""
    importee = frame
    while frame and not frame.f_code.co_filename.startswith(_IMPORTER):
        importee, frame = frame, frame.f_back
    return frame is not None and importee is not None and not is_by(importee, Author.USER)


def only_compares(frame: FrameType) -> bool:
    """Whether the result of the call that it is making is only compared, at once or by way of a local variable."""
    return _is_compared(frame.f_code, frame.f_lasti)


@functools.lru_cache(4096)
def _is_compared(code: CodeType, call_offset: int) -> bool:
    steps = list(dis.get_instructions(code))

    def user_of(offset: int) -> dis.Instruction:
        return next((it for it in steps if it.offset > offset and not it.opname.startswith("LOAD_")), steps[-1])

    if (first := user_of(call_offset)).opname != "STORE_FAST":
        return first.opname == "COMPARE_OP"
    loads = (it for it in steps if "LOAD_FAST" in it.opname and first.argval in it.argrepr.split(", "))
    return all(user_of(it.offset).opname == "COMPARE_OP" for it in loads)


def _work_out(frame: FrameType | None, what: object, depth: int) -> int:
    """Folders are left out, since they differ between machines, and so is whoever imports a module or runs the step."""
    places: list[object] = []
    while frame and len(places) < depth:
        code = frame.f_code
        if code.co_filename.startswith((_ENGINE, _IMPORTER)):
            break
        places.append((os.path.basename(code.co_filename), code.co_name, frame.f_lineno))
        frame = frame.f_back
    return site_of(places, what)


at = Sites(_work_out).at


def call_from(frame: FrameType | None, function: Any, /, *args: Any, **keywords: Any) -> Any:
    """For a native function that may warn. A warning names its caller's line, and is filtered by that one's module."""
    if frame is None:
        return function(*args, **keywords)
    code = _CALL.replace(co_filename=frame.f_code.co_filename, co_firstlineno=frame.f_lineno or 1)
    return FunctionType(code, frame.f_globals)(function, args, keywords)


def replace(owner: Any, name: str, replacement: Any, guard: Any = None) -> Any:
    """Puts a function in the place of a module's or a class's own, under the same name, by which it is pickled."""
    original = getattr(owner, name)
    if isinstance(owner, type):
        functools.update_wrapper(replacement, original)
    else:
        replacement = Shim(replacement, guard) if guard or hasattr(replacement, "__code__") else replacement
        functools.update_wrapper(replacement, original, updated=())
        replacement.__module__, replacement.__qualname__ = owner.__name__, name
    for able in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids:
        if owner is os and original in able:
            able.add(replacement)
    setattr(owner, name, replacement)
    return replacement
