"""Compares what is written to files during a database's transaction, in case that has to be run afresh.

Its rows may then be others, while the files keep what was written the first time: see `effects/sqlite/conflicts.py`.
"""

from __future__ import annotations

from upwell._core.recording import replayed_aside, site_of
from upwell._worker.replay import notices

_CHANGE = site_of("a change in a transaction")

by_connection: dict[int, str | None] = {}
"""With the database's path if the transaction is being run afresh."""
_changes: set[int] = set()


def end(connection: int) -> None:
    by_connection.pop(connection, None)
    if not by_connection:
        _changes.clear()


def compare(site: int, value: int) -> None:
    if replayed_aside(site_of("in a transaction", site), value) != value:
        refuse_if_afresh()


def refuse_if_afresh() -> None:
    """A write has differed."""
    for path in filter(None, list(by_connection.values())):
        notices.refuse(path, f"another process has changed rows of {path} on which its writes to files rested")


def compare_change(site: int) -> None:
    """A file's name may rest on the rows too."""
    if site not in _changes:
        _changes.add(site)
        compare(_CHANGE, site)
