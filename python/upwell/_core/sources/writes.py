"""Notices the modules that a driver writes itself. Those are its data, and no edit."""

from __future__ import annotations

import contextlib
import functools
import os
import re
import sys
from collections.abc import Callable
from typing import Any

from upwell._core.sources import importer

_PLACE_OF_TARGET = {"open": 0, "os.rename": 1, "os.link": 1, "os.symlink": 1}
_PLACE_OF_COMMAND = {"subprocess.Popen": 1, "os.system": 0}
_WORD = re.compile(r"""[^\s"'<>=|;&]+""")

named: dict[str, tuple[int, int] | None] = {}
"""By commands, since the last submission. Each has the version that it had before."""


@functools.cache
def watch(note: Callable[[str], None]) -> None:
    """`note` is given each `.py` file that is about to be written."""
    events, is_finalizing = {*_PLACE_OF_TARGET, *_PLACE_OF_COMMAND}, sys.is_finalizing  # A hook outlives our globals.

    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event not in events or is_finalizing():
            return
        if event in _PLACE_OF_TARGET:
            target = arguments[_PLACE_OF_TARGET[event]]
            is_write = event != "open" or arguments[2] & (os.O_WRONLY | os.O_RDWR)
            if is_write and (path := _text_of(target)).endswith(".py"):
                note(importer.absolute(path))
        else:
            command = arguments[_PLACE_OF_COMMAND[event]]
            folder = _text_of(arguments[2]) if event == "subprocess.Popen" else ""
            words = _WORD.findall(" ".join(map(_text_of, command if isinstance(command, list) else [command])))
            for file in (importer.absolute(os.path.join(folder, it)) for it in words if it.endswith(".py")):
                named.setdefault(file, _version_of(file))

    sys.addaudithook(audit)


def take_those_of_commands() -> list[str]:
    return [file for file in list(named) if named.pop(file, None) != _version_of(file)]


def _version_of(file: str) -> tuple[int, int] | None:
    with contextlib.suppress(OSError, ValueError):
        return (status := os.stat(file)).st_ctime_ns, status.st_size
    return None


def _text_of(path: object) -> str:
    return os.fsdecode(path) if isinstance(path, str | bytes | os.PathLike) else ""
