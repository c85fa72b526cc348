"""A fork closes what an output snapshot was looking at just then. Or else it would keep that, and no snapshot could
hold it."""

from __future__ import annotations

import _thread
import os
from collections.abc import Callable
from posix import close

from upwell._core.recording import unrecorded
from upwell._native import open_descriptors

_TIMEOUT_S = 10.0


def close_in_forks(taking: _thread.LockType, has_output_snapshots: Callable[[], object]) -> None:
    """The fork may itself wait for an output snapshot, so it cannot keep them off by holding their lock throughout."""
    programs: dict[int, set[tuple[int, str]]] = {}

    def before() -> None:
        if has_output_snapshots() and taking.acquire(timeout=_TIMEOUT_S):
            try:
                programs[_thread.get_ident()] = _looked_at()
            finally:
                taking.release()

    def after_in_child() -> None:
        nonlocal has_output_snapshots
        has_output_snapshots = bool
        if (known := forget()) is not None:
            with unrecorded():
                for number, _ in _looked_at() - known:
                    close(number)

    def forget() -> set[tuple[int, str]] | None:
        return programs.pop(_thread.get_ident(), None)

    os.register_at_fork(before=before, after_in_parent=forget, after_in_child=after_in_child)


@unrecorded()
def _looked_at() -> set[tuple[int, str]]:
    return {(it.number, it.path) for it in open_descriptors() if it.path.startswith("/proc/") or it.flags & os.O_PATH}
