"""What holds for every change that a recovery makes again, since its file was lost."""

from __future__ import annotations

import errno
import time
from collections.abc import Callable
from typing import TypeVar

from upwell._core.recording import unrecorded
from upwell._worker.replay import disks, notices

T = TypeVar("T")

_OF_THE_MACHINE = errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.ENOMEM, errno.ENFILE, errno.ESTALE
_RETRY_S = 0.5

_last_path = ""


def persist(path: str, act: Callable[[], T]) -> T:
    """The change succeeded once, so it waits out a full or failing disk. `act` must be safe to repeat."""
    with unrecorded():
        while True:
            try:
                return act()
            except OSError as error:
                # `copytree` gathers its errors as text.
                if not any(f"[Errno {number}]" in str(error) for number in _OF_THE_MACHINE):
                    raise
                notices.warn("rebuilding", f"has been recovered, and waits until it can make {path} again: {error}")
                time.sleep(_RETRY_S)


def keep_order(path: str) -> None:
    """Ahead of making it again. A replay is quick, but this file must have a later date than the one before."""
    global _last_path
    if path != _last_path and not disks.is_remade(path):
        await_later_date()
    _last_path = path


def await_later_date() -> None:
    """Since Linux 6.13 a file may be dated by the fine clock, which the coarse one trails by more than a tick."""
    with unrecorded():
        now_ns = time.time_ns()
        while disks.date_ns() <= now_ns <= time.time_ns():  # The clock may be set back.
            time.sleep(0.0005)
