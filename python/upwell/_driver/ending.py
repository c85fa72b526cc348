"""The end of a driver's session, which comes after all else that may use it."""

from __future__ import annotations

import atexit
from collections.abc import Callable

before_disconnect: list[Callable[[], None]] = []
"""Each waits until the work that a helper has accepted, and still keeps in this process, has been submitted."""
before_exit: list[Callable[[], None]] = []
"""Each waits until such work is done, since an exit handler may have added some."""


class _Last:
    """Python runs every `atexit` handler, the earliest last, and only then lets go of them."""

    def __init__(self, action: Callable[[], None]) -> None:
        self._action, self._is_due = action, False

    def __call__(self) -> None:
        self._is_due = True

    def __del__(self) -> None:
        if self._is_due:
            self._action()


def after_exit_handlers(action: Callable[[], None]) -> None:
    atexit.register(_Last(action))
