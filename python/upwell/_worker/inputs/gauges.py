"""What a process or its machine has used or has left. Code often reports it, and a replay is told the same."""

from __future__ import annotations

from typing import Any

from upwell._recording import replayed
from upwell._worker.inputs import outside, questions, sites

_GAUGES = {
    "os": "times getloadavg statvfs",
    "resource": "getrusage",
    "gc": "get_count get_stats",
    "sys": "getallocatedblocks",
    "tracemalloc": "get_traced_memory",
    "threading": "active_count",
}


def install() -> None:
    questions.replace_all(_GAUGES, _reading)


def _reading(real: Any, name: str) -> Any:
    def read(*args: Any, **keywords: Any) -> Any:
        if not (asker := outside.asker()):
            return real(*args, **keywords)
        return replayed(sites.at(asker[0], name, outside.describe(args)), lambda: real(*args, **keywords))

    return read
