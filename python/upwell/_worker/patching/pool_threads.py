"""What the standard library gives each thread of a pool as its arguments."""

from __future__ import annotations

import sys
from typing import Any


def queue_and_initializer(thread: Any) -> tuple[Any, Any]:
    """For a thread of a `ThreadPoolExecutor` or of a `ThreadPool`. The queue is one that all of the pool's share."""
    _, second, third = (*thread._args, None, None, None)[:3]
    if sys.version_info >= (3, 14) and thread._target.__module__ == "concurrent.futures.thread":
        return third, getattr(second, "initializer", None)
    return second, third
