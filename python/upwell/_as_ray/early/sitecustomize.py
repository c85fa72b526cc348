"""What a script of `upwell run` needs from before its first line. This folder is on its path only if it needs either.

It counts monotonic time as its cluster does, since it may hold deadlines by its `init()`. And if it runs ahead, it has
an output gate, which sees only the threads that are started later.
"""

import contextlib
import importlib
import os
import sys
import time


class _Clock:
    """Not a function, which would be bound as an attribute of a class."""

    def __init__(self, name: str, offset: float) -> None:
        self._read, self._offset = getattr(time, name), offset
        self.__module__, self.__name__ = "time", name

    def __call__(self) -> float:
        return self._read() + self._offset  # type: ignore[no-any-return]

    def __reduce__(self) -> str:
        return self.__name__


def _follow_cluster() -> None:
    boot, _, offset_ns = os.environ.get("UPWELL_CLOCK", "").partition(" ")
    with contextlib.suppress(OSError), open("/proc/sys/kernel/random/boot_id") as file:
        if boot == file.read().strip():  # A program may pass its variables on to other machines.
            for name in "monotonic", "perf_counter":
                setattr(time, name, _Clock(name, int(offset_ns) / 1e9))
                setattr(time, name + "_ns", _Clock(name + "_ns", int(offset_ns)))


def _give_way() -> None:
    """To the module of this name that Python would have run."""
    sys.path.remove(os.path.dirname(__file__))
    this = sys.modules.pop(__name__)
    with contextlib.suppress(ImportError):
        importlib.import_module(__name__)
    sys.modules.setdefault(__name__, this)


_follow_cluster()
_give_way()
if os.environ.pop("UPWELL_GATE", None):  # Its children do not run ahead of anything of its.
    importlib.import_module("upwell._native").start_driver_gate()
