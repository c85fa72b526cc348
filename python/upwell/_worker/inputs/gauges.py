"""What a process or its machine has used or has left. Code often reports it, and a replay is told the same."""

from __future__ import annotations

import functools
import re
from typing import Any

from upwell._recording import replayed, site_of, unrecorded
from upwell._worker.imports import when_imported
from upwell._worker.inputs import native_reads, outside, questions, sites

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
_IN_A_LOG_LINE = re.compile(r"[({](process|thread|threadName|relativeCreated)\b")


def install() -> None:
    questions.replace_all(_GAUGES, _reading)
    when_imported("logging", _record_log_lines)


def _record_log_lines(logging: Any) -> None:
    """Only the fields that a format shows, since every record has them all."""
    real = logging.Formatter.formatMessage

    def format_message(self: Any, record: Any) -> Any:
        for name in _IN_A_LOG_LINE.findall(getattr(self, "_fmt", None) or ""):
            setattr(record, name, replayed(site_of(f"log {name}"), functools.partial(getattr, record, name)))
        return real(self, record)

    sites.replace(logging.Formatter, "formatMessage", format_message)


def _reading(real: Any, name: str) -> Any:
    def read_unseen(*args: Any, **keywords: Any) -> Any:
        with unrecorded(), native_reads.unseen():
            return real(*args, **keywords)

    def read(*args: Any, **keywords: Any) -> Any:
        if not (asker := outside.asker()):
            return real(*args, **keywords)
        return replayed(sites.at(asker[0], name, outside.describe(args)), lambda: read_unseen(*args, **keywords))

    return read
