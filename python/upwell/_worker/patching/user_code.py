"""Tells the user's own code from libraries. Only the first is expected to do exactly the same again."""

from __future__ import annotations

import enum
import os
import sys
import threading
from types import FrameType

from upwell._core.sources.ownership import is_installed


class Origin(enum.Enum):
    USER = enum.auto()
    WAITING = enum.auto()
    """The standard library's means of waiting. What they do, they do for whoever called them."""
    TASK = enum.auto()
    """What runs an async actor's task, which may have been given a means of waiting and nothing else to do."""
    LIBRARY = enum.auto()


_STANDARD = os.path.dirname(threading.__file__) + os.sep
_OURS = os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + os.sep
_FUTURES = "concurrent/futures/_base.py", "concurrent/futures/thread.py"
_LOG_LISTENER = "logging/handlers.py"
_WAITING = tuple(
    _STANDARD + name for name in ("threading.py", "queue.py", "contextlib.py", "asyncio/", _LOG_LISTENER, *_FUTURES)
)
_SHIMS = tuple(
    _OURS + "_worker/" + name
    for name in (
        "replay/spawning.py",
        "checkpoint/pickle/resting.py",
        "replay/input_streams.py",
        "replay/completions.py",
        "effects/clocks.py",
        "replay/wakeups.py",
    )
)


class _Origins(dict[str, Origin]):
    """By the name of a file."""

    own_package: tuple[str, ...] = ()

    def __missing__(self, file: str) -> Origin:
        is_library = file.startswith((_STANDARD, _OURS, "<frozen ")) or is_installed(file)
        if file.startswith(_WAITING + _SHIMS):
            self[file] = Origin.WAITING
        elif file == _OURS + "_worker/concurrency/eventloop.py":
            self[file] = Origin.TASK
        else:
            self[file] = Origin.LIBRARY if is_library and not file.startswith(self.own_package) else Origin.USER
        return self[file]


origins = _Origins()


def count_as_users(cls: type) -> None:
    """The package that defines an actor is the user's own, even if it has been installed."""
    name = cls.__module__.partition(".")[0]
    if name not in ("upwell", "__main__") and (package := sys.modules.get(name)):
        origins.own_package = (*getattr(package, "__path__", ()), *filter(None, [getattr(package, "__file__", None)]))


def users_request(frame: FrameType | None) -> FrameType | bool:
    """Whether the user's code is behind what this frame does. If it asked a means of waiting, the frame of that."""
    asked: FrameType | bool = True
    while frame:
        origin = origins[frame.f_code.co_filename]
        if origin is not Origin.WAITING:
            return origin is not Origin.LIBRARY and asked
        asked, frame = frame, frame.f_back
    return True  # The loop of an executor's thread, or of a timer.


def users_frames(frame: FrameType | None) -> list[FrameType]:
    """From this one outwards."""
    frames = []
    while frame:
        if origins[frame.f_code.co_filename] is Origin.USER:
            frames.append(frame)
        frame = frame.f_back
    return frames
