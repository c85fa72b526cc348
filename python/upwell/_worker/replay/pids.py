"""A library takes a new PID for a fork, and then drops its threads and its connections, which a restore brings back.

It may also hand the number to others, so it must be told the truth. It is given one that equals all that came before.
"""

from __future__ import annotations

import os
import re
from posix import getpid
from typing import Any

from upwell._core.recording import told

_earlier: set[int] = set()
"""All the numbers that have stood for this process, once it has been restored."""
file_namers: set[str] = set()
"""The modules that have named a file by it. A replay sees to those names, so their asking is no nondeterminism."""
is_told_to_package = False
"""One has been told the real one, for more than to compare it."""


def is_shown_in(text: Any) -> bool:
    """Whether these bytes have what a package was told, and so differ in a replay for no harm."""
    return is_told_to_package and re.search(rb"(?<!\d)(?<!\d\.)%d(?!\.?\d)" % getpid(), text) is not None


class _Pid(int):
    others: set[int]
    """A fork's copy still stands for its parent."""

    def __eq__(self, other: object) -> bool:
        return int(other) in self.others if isinstance(other, int) else NotImplemented

    def __ne__(self, other: object) -> bool:
        return not self == other

    __hash__ = int.__hash__

    def __reduce__(self) -> tuple[Any, ...]:
        return int, (int(self),)


def note_earlier(pid: int) -> None:
    _earlier.update((pid, getpid()))


def for_library() -> int:
    if not _earlier:
        return getpid()
    lasting = _Pid(getpid())
    lasting.others = _earlier
    return lasting


def standing_for_all(pid: int) -> int:
    """For a number that this process has had. It equals each that the user's code may have kept."""
    others = {pid, getpid(), *_earlier, *(it for kind, it in told.copy() if kind == "getpid")}
    if len(others) == 1:
        return pid
    lasting = _Pid(pid)
    lasting.others = others
    return lasting


def _forget() -> None:
    global _earlier
    _earlier = set()


os.register_at_fork(after_in_child=_forget)
