"""The date of a file's last change cannot be set. So files that must keep their order are changed a tick apart."""

from __future__ import annotations

import errno
import itertools
import os
from collections.abc import Callable, Iterator

from upwell._worker.replay import rebuilding

_DISTINCT_DATES = 1000
_TRIES = 3


def _by_date(dated: list[tuple[int, str]]) -> list[list[str]]:
    return [[path for _, path in it] for _, it in itertools.groupby(sorted(dated), lambda it: it[0])]


def _is_distinct(rank: int, total: int, count: int) -> bool:
    return 0 < min(rank, total - rank) <= count


def a_tick_apart(dated: list[tuple[int, str]], count: int) -> Iterator[str]:
    """In order. The `count` oldest and newest each wait for the clock, and neighbours among the rest may tie."""
    for rank, paths in enumerate(alike := _by_date(dated)):
        if _is_distinct(rank, len(alike), count):
            rebuilding.await_later_date()
        yield from paths


def change_in_order(dated: list[tuple[int, str]], change: Callable[[str], None]) -> None:
    """Raises unless the files' new dates are then seen to have the order of these."""
    for _ in range(_TRIES):
        for path in a_tick_apart(dated, _DISTINCT_DATES):
            change(path)
        if not (misplaced := _first_misplaced(_by_date(dated))):
            return
    raise OSError(errno.EIO, "It could not be given a later date than the files that were older", misplaced)


def _first_misplaced(alike: list[list[str]]) -> str | None:
    found = [[os.lstat(path).st_ctime_ns for path in paths] for paths in alike]
    for rank, (earlier, later) in enumerate(itertools.pairwise(found), 1):
        # Some file systems keep only hundredths of a second, or whole ones.
        may_tie = not _is_distinct(rank, len(found), _DISTINCT_DATES) or min(later) % 10_000_000 == 0
        if min(later) < max(earlier) or (min(later) == max(earlier) and not may_tie):
            return alike[rank][0]
    return None
