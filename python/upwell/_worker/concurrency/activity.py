"""Tells a logical thread that is computing in a library from one that is waiting in it, by asking the kernel.

Two that compute side by side may race for an array, in an order that nothing records. So one keeps its turn while it
computes, for as long as the others can be asked to wait.
"""

from __future__ import annotations

import platform
import time

from upwell._native import read_without_yielding

_LOCK_TIMEOUT_S = 0.02
"""A wait for the interpreter's lock, or for a library's own threads, looks like one for a lock that is held."""
_FUTEX = b"202" if platform.machine() == "x86_64" else b"98"


class Activity:
    def __init__(self) -> None:
        self._stretch: object = None
        self._first_ns = self._last_ns = 0
        self._active_at = 0.0

    def computed_s(self, thread_id: int, stretch: object) -> float | None:
        """Since `stretch` last changed. None if it is waiting."""
        try:
            call, cpu_ns = _first_word(thread_id, "syscall"), int(_first_word(thread_id, "schedstat"))
        except (OSError, ValueError):
            return None
        now = time.monotonic()
        if stretch != self._stretch:
            self._stretch, self._first_ns, self._active_at = stretch, cpu_ns, now
        is_running = call in (b"running", b"-1")  # The second is a page fault.
        if is_running or cpu_ns != self._last_ns:
            self._active_at, self._last_ns = now, cpu_ns
        is_held_up = call == _FUTEX and now - self._active_at < _LOCK_TIMEOUT_S
        return (cpu_ns - self._first_ns) / 1e9 if is_running or is_held_up else None


def _first_word(thread_id: int, name: str) -> bytes:
    return read_without_yielding(f"/proc/self/task/{thread_id}/{name}").split(maxsplit=1)[0]
