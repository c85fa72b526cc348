"""Compares what is done to the outside during a database's transaction, in case that has to be run afresh.

Its rows may then be others, while files and servers keep what they were given the first time: see
`effects/sqlite/conflicts.py`.
"""

from __future__ import annotations

from upwell._core.recording import replayed_aside, site_of
from upwell._native import AppendRun, OwnFiles, Recorder
from upwell._worker.replay import notices

_CHANGE, _DEED = site_of("a change in a transaction"), site_of("a deed in a transaction")

by_connection: dict[int, str | None] = {}
"""With the database's path if the transaction is being run afresh."""
_afresh_in: dict[int, bytes | None] = {}
"""The steps of those."""
_changes: set[int] = set()


def begin(connection: int) -> None:
    by_connection.setdefault(connection, None)
    OwnFiles.set_in_transaction(True)
    AppendRun.revoke_permits()


def begin_afresh(connection: int, path: str) -> None:
    by_connection[connection] = path
    AppendRun.revoke_permits()
    _afresh_in[connection] = input_stream.step if (input_stream := Recorder.input_stream()) else None


def end(connection: int, *, has_failed: bool = False) -> None:
    """One that `has_failed`, as for a lock, may yet be tried again and do the rest."""
    if not has_failed:
        compare_omissions(connection)
    by_connection.pop(connection, None)
    _afresh_in.pop(connection, None)
    if not by_connection:
        _changes.clear()
        OwnFiles.set_in_transaction(False)


def end_step(step: bytes) -> None:
    """A connection that has been dropped stays open until the collector finds it."""
    for connection, its_step in _afresh_in.copy().items():
        if its_step == step:
            compare_omissions(connection)


def compare_omissions(connection: int) -> None:
    """The transaction is about to end."""
    if by_connection.get(connection):
        for site in _CHANGE, *_changes:
            _compare(site, None)
        while compare_deed(None):
            pass
        if OwnFiles.has_omitted_changes():
            refuse_if_afresh()
        by_connection[connection] = None


def compare_written(site: int, checksum: int) -> None:
    compare_change(site)
    _compare(site, checksum)


def compare_change(site: int) -> None:
    """A file's name may rest on the rows too."""
    if site not in _changes:
        _changes.add(site)
        _compare(_CHANGE, site)


def compare_deed(site: int | None) -> bool:
    """For a child, a request or another database's commit. Returns whether the log has another in its place."""
    if not by_connection or (past := replayed_aside(_DEED, site)) == site:
        return False
    if not replayed_aside(site_of("harmless", past), False):
        refuse_if_afresh()
    return True


def note_harmless(site: int) -> None:
    """That command has turned out to leave nothing."""
    if by_connection:
        replayed_aside(site_of("harmless", site), True)


def refuse_if_afresh() -> None:
    """For a difference from the first run. It counts only in a transaction that is run afresh."""
    for path in filter(None, list(by_connection.values())):
        notices.refuse(path, f"another process has changed rows of {path} on which its side effects rested")


def _compare(site: int, value: int | None) -> None:
    if replayed_aside(site_of("in a transaction", site), value) != value:
        refuse_if_afresh()
