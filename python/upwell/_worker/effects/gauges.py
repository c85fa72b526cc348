"""What a process or its machine has used or has left. Code often reports it, and a replay is told the same."""

from __future__ import annotations

import functools
import re
from typing import Any

from upwell._core.recording import replayed, site_of, unrecorded
from upwell._worker.effects.files import questions
from upwell._worker.patching import sites
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import native_reads, outside

_GAUGES = {
    "os": "times getloadavg statvfs",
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
    when_imported("logging", _record_log_lines)
    when_imported("logging.handlers", _record_sent_logs)


def _record_log_lines(logging: Any) -> None:
    """Only the fields that a format shows, since every record has them all."""
    real = logging.Formatter.formatMessage

    def format_message(self: Any, record: Any) -> Any:
        _record_fields(record, _IN_A_LOG_LINE.findall(getattr(self, "_fmt", None) or ""))
        return real(self, record)

    sites.replace(logging.Formatter, "formatMessage", format_message)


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
        return replayed(sites.at(asker[0], name, outside.describe(args)), lambda: read_unseen(*args, **keywords))

    return read
