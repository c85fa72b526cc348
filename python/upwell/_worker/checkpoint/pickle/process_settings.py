"""Reads and writes what the kernel, the C library and the standard library keep for the whole process."""

from __future__ import annotations

import _signal  # type: ignore[import-not-found]
import os
import resource
import signal
from typing import Any

from upwell._worker.effects.signal_handlers import as_given

_SIGNALS = [int(number) for number in signal.valid_signals()]
_TIMERS = signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF
_LIMITS = [number for name, number in vars(resource).items() if name.startswith("RLIMIT_")]
_USUAL_UMASK = 0o022
_DIALECT = "delimiter doublequote escapechar lineterminator quotechar quoting skipinitialspace strict"


class Table(dict[Any, Any]):
    """Only those of its entries are saved that have changed."""


def read_handlers(_: Any) -> Table:
    """But for those that native code has set, which cannot be seen."""
    return Table({number: as_given(it) for number in _SIGNALS if (it := _signal.getsignal(number)) is not None})


def write_handlers(_: Any, saved: Table) -> None:
    for number, handler in saved.items():
        signal.signal(number, signal.Handlers(handler) if isinstance(handler, int) else handler)


def read_timers(_: Any) -> Table:
    return Table({timer: signal.getitimer(timer) for timer in _TIMERS})


def write_timers(_: Any, saved: Table) -> None:
    for timer, times_s in saved.items():
        signal.setitimer(timer, *times_s)


def read_limits(_: Any) -> Table:
    return Table({limit: resource.getrlimit(limit) for limit in _LIMITS})


def write_limits(_: Any, saved: Table) -> None:
    """This machine may allow less."""
    for limit, wanted in saved.items():
        most = resource.getrlimit(limit)[1]
        allowed = [it if most == resource.RLIM_INFINITY or 0 <= it <= most else most for it in wanted]
        resource.setrlimit(limit, (allowed[0], allowed[1]))


def read_umask(_: Any) -> int:
    mask = os.umask(_USUAL_UMASK)
    os.umask(mask)
    return mask


def read_dialects(csv: Any) -> Table:
    dialects = {name: csv.get_dialect(name) for name in csv.list_dialects()}
    return Table({name: {part: getattr(it, part) for part in _DIALECT.split()} for name, it in dialects.items()})


def write_dialects(csv: Any, saved: Table) -> None:
    for name, parts in saved.items():
        csv.register_dialect(name, **parts)


def write_level_names(logging: Any, saved: Table) -> None:
    for level, name in saved.items():
        logging.addLevelName(level, name)
