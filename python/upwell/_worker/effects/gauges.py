"""What a process or its machine has used or has left. Code often reports it, and a replay is told the same."""

from __future__ import annotations

import functools
import re
from typing import Any

from upwell._core.recording import replayed, replayed_aside, site_of, unrecorded
from upwell._native import Nondeterminism, Recorder
from upwell._worker.effects.files import questions
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import native_reads, outside, pids

_GAUGES = {
    "os": "times getloadavg statvfs",
    "posix": "times getloadavg statvfs",  # A driver pickles them by these names.
    "resource": "getrusage",
    "gc": "get_count get_stats",
    "sys": "getallocatedblocks",
    "tracemalloc": "get_traced_memory",
    "threading": "active_count",
    "psutil": "cpu_percent cpu_times_percent",
    "uuid": "getnode",
}
_OF_THE_WORKER = "process", "thread", "threadName", "relativeCreated"
_IN_A_LOG_LINE = re.compile(rf"[({{]({'|'.join(_OF_THE_WORKER)})\b")


def install() -> None:
    questions.replace_all(_GAUGES, _reading)
    questions.replace_all({"cProfile:Profile": "getstats"}, _noting)
    when_imported("logging", _record_log_lines)
    when_imported("logging.handlers", _record_sent_logs)


def _record_log_lines(logging: Any) -> None:
    """Only the fields that a format shows, since every record has them all."""
    real = logging.Formatter.formatMessage

    def format_message(self: Any, record: Any) -> Any:
        _record_fields(record, _IN_A_LOG_LINE.findall(getattr(self, "_fmt", None) or ""))
        return real(self, record)

    sites.replace(logging.Formatter, "formatMessage", format_message)
    for name in _OF_THE_WORKER:
        setattr(logging.LogRecord, name, _Field(name))


class _Field:
    """Of a log record. It is an input where the program itself reads it."""

    def __init__(self, name: str) -> None:
        self._name = name

    def __get__(self, record: Any, _kind: type | None = None) -> Any:
        if record is None or self._name not in vars(record):
            raise AttributeError(self._name)
        value, frame = vars(record)[self._name], sites.caller()
        if not frame:
            return value
        first = replayed_aside(sites.at(frame, self._name, depth=1), value)
        is_own_pid = self._name == "process" and value == pids.for_library() and isinstance(first, int)
        return pids.standing_for_all(int(first)) if is_own_pid else first

    def __set__(self, record: Any, value: Any) -> None:
        vars(record)[self._name] = value

    def __delete__(self, record: Any) -> None:
        vars(record).pop(self._name, None)


def _noting(real: Any, _name: str) -> Any:
    """For what the interpreter has measured by a clock of its own."""

    def read(*args: Any, **keywords: Any) -> Any:
        Nondeterminism.note()
        return real(*args, **keywords)

    return read


def _record_sent_logs(handlers: Any) -> None:
    """These send every field."""

    def adapt(cls: Any, name: str) -> None:
        def encode(self: Any, record: Any) -> Any:
            _record_fields(record, [field for field in _OF_THE_WORKER if hasattr(record, field)])
            return real(self, record)

        real = getattr(cls, name)
        sites.replace(cls, name, encode)

    adapt(handlers.HTTPHandler, "mapLogRecord")
    adapt(handlers.SocketHandler, "makePickle")


def _record_fields(record: Any, names: list[str]) -> None:
    for name in names:
        setattr(record, name, replayed(site_of(f"log {name}"), functools.partial(getattr, record, name)))


def _reading(real: Any, name: str) -> Any:
    def read_unseen(*args: Any, **keywords: Any) -> Any:
        with unrecorded(), native_reads.unseen():
            return real(*args, **keywords)

    def read(*args: Any, **keywords: Any) -> Any:
        if not (asker := outside.asker()):
            return real(*args, **keywords)
        Recorder.note_unrecorded()  # After an eviction the next reading would be of another process.
        return replayed(sites.at(asker[0], name, outside.describe(args)), lambda: read_unseen(*args, **keywords))

    return read
