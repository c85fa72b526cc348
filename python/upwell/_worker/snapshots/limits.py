"""The kernel has a process's resource limits, so no image does. Those that its code has changed are set again."""

from __future__ import annotations

import contextlib
import resource

_KINDS = {number for name, number in vars(resource).items() if name.startswith("RLIMIT_")}


def _present() -> dict[int, tuple[int, int]]:
    return {kind: resource.getrlimit(kind) for kind in _KINDS}


class Limits:
    def __init__(self) -> None:
        self._given = _present()
        """By the machine."""
        self._chosen: dict[int, tuple[int, int]] = {}

    def before_snapshot(self) -> list[int]:
        self._chosen = dict(_present().items() - self._given.items())
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored:
            self._given = _present()
            for kind, limits in self._chosen.items():
                with contextlib.suppress(OSError, ValueError):  # This machine allows less.
                    resource.setrlimit(kind, limits)
