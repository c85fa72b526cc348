"""Notes when user code learns where it is running, and keeps an actor that has moved from acting on the old answer."""

from __future__ import annotations

import errno
import functools
import importlib
import os
import sys
from typing import Any

from upwell import _locations
from upwell._worker.imports import when_imported
from upwell._worker.inputs import sites

_SOURCES = {"os": ("getpid", "getppid"), "socket": ("gethostname", "getfqdn"), "platform": ("node",)}
_SHARED_INTS = range(257)
"""Python has one object for each of these, so being the one that `getpid` gave says nothing."""

_real: dict[tuple[str, str], Any] = {}


def install() -> None:
    for module, names in _SOURCES.items():
        for name in names:
            when_imported(module, functools.partial(_watch, name))
    _guard_signals()


def _ask(module: str, name: str) -> Any:
    importlib.import_module(module)
    return _real[module, name]()


def _watch(name: str, module: Any) -> None:
    real = _real[module.__name__, name] = getattr(module, name)
    ask = functools.partial(_ask, module.__name__, name)

    def tell(*args: Any) -> Any:
        frame = sys._getframe().f_back
        return _locations.tell(ask) if frame and not args and sites.is_by(frame, sites.Author.USER) else real(*args)

    sites.replace(module, name, tell)


def _guard_signals() -> None:
    real = os.kill

    def kill(pid: int, signal: int, /) -> None:
        if pid in _locations.told and _locations.told[pid] is None:
            raise ProcessLookupError(errno.ESRCH, f"{pid} was this actor's process before it was recovered")
        real(pid, signal)

    sites.replace(os, "kill", kill)


def save(instance: Any) -> Any:
    """The locations that the actor knows, and how to ask anew for those that it keeps as attributes."""
    if not _locations.told:
        return None
    attributes = {
        name: ask
        for name, value in list(getattr(instance, "__dict__", {}).items())
        for location, ask in _locations.told.copy().items()
        if value is location and ask and (type(value) is str or value not in _SHARED_INTS or "pid" in name.lower())
    }
    return dict(_locations.told), attributes


def restore(instance: Any, saved: Any) -> None:
    earlier, attributes = saved or ({}, {})
    _locations.told.update(dict.fromkeys(earlier))
    for ask in filter(None, earlier.values()):
        _locations.told.pop(present := ask(), None)
        _locations.told[present] = ask
    for name, ask in attributes.items():
        vars(instance)[name] = next(location for location in list(_locations.told) if location == ask())
