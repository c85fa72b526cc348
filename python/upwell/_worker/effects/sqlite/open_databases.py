"""Lets an output snapshot outlast what is done to a SQLite file after it, by its own next commit or by anybody else.

The restored library's memory would no longer describe the file. So its connections are *renewed*: they are closed with
no effect on any file, and opened again. SQLite then recovers the file as after any crash, and a transaction that was
open is run again, as in a replay. See journal/bugs/F480-native-change-ahead-of-the-log.md.
"""

from __future__ import annotations

import _thread
import collections
import os
import time
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING

from upwell._core.recording import unrecorded
from upwell._native import Borrowing, open_descriptors

if TYPE_CHECKING:
    from upwell._worker.effects.sqlite.file_connections import Connection
    from upwell._worker.effects.sqlite.statements import Session

SUFFIXES = "", "-journal", "-wal", "-shm"
_TICK_S = 0.001
_WRITE_TIMEOUT_TICKS, _READ_TIMEOUT_TICKS = 2000, 20
"""Output snapshots wait so long for one statement, since that may be waiting for an output of this very process."""
_UNAWAITED_TIMEOUT_TICKS = 20_000


class _Barrier(_thread.RLock):  # type: ignore[misc]
    """Keeps the methods that are replaced in order to record the program's own locks."""

    __enter__, __exit__ = _thread.RLock.__enter__, _thread.RLock.__exit__


_connections: weakref.WeakValueDictionary[int, Connection] = weakref.WeakValueDictionary()
_renewable: dict[str, list[Connection]] = {}
"""By their files, while an output snapshot is being taken."""
barrier = _Barrier()
"""No thread enters SQLite between an output snapshot's look at the connections and its pause."""
os.register_at_fork(after_in_child=barrier._at_fork_reinit)  # type: ignore[attr-defined]


class Use:
    """Of one connection. It lasts for as long as a thread is in SQLite, where nothing can be renewed."""

    def __init__(self) -> None:
        self.depth = self.count = self.awaited_ticks = 0
        self.may_write = False

    def __enter__(self) -> None:
        with Borrowing(), barrier:
            self.awaited_ticks *= self.depth > 0
            self.depth += 1
            self.count += 1

    def __exit__(self, *_: object) -> None:
        self.depth -= 1


def add(connection: Connection) -> None:
    _connections[id(connection)] = connection


def hold(is_awaited: Callable[[], bool]) -> dict[str, int]:
    """Ahead of an output snapshot, until `release`. Returns how many connections each file has, or 0 unless all can be
    renewed."""
    _await_writes(is_awaited)
    barrier.acquire()
    by_file = collections.defaultdict(list)
    for connection in _open_connections():
        for path in connection._upwell_session.files():
            by_file[path].append(connection)
    for connections in by_file.values():
        _await_statements(connections)
    stuck = {id(it) for connections in by_file.values() for it in connections if not it.can_be_renewed()}
    for _ in by_file if stuck else ():  # Those that share a file are renewed together.
        stuck.update(id(it) for group in by_file.values() if not stuck.isdisjoint(map(id, group)) for it in group)
    _renewable.update({path: group for path, group in by_file.items() if stuck.isdisjoint(map(id, group))})
    return {path: len(_renewable.get(path, ())) for path in by_file}


def _open_connections() -> list[Connection]:
    return [it for reference in _connections.valuerefs() if (it := reference()) and not it._upwell_setup.is_closed]


def _await_writes(is_awaited: Callable[[], bool]) -> None:
    """An output snapshot in the middle of a slow commit would replace a better one."""
    writes = [(use, use.count) for use in (it._upwell_session.use for it in _open_connections()) if use.may_write]
    for _ in range(_UNAWAITED_TIMEOUT_TICKS):
        if not any(use.depth and use.count == count for use, count in writes) or is_awaited():
            return
        time.sleep(_TICK_S)


def _await_statements(connections: list[Connection]) -> None:
    """Unless they may be waiting for a transaction that cannot go on meanwhile."""
    sessions = [it._upwell_session for it in connections]
    while not any(it.transaction.is_open and not it.use.depth for it in sessions):
        if not (awaited := [it.use for it in sessions if it.use.depth and it.use.awaited_ticks < _timeout_for(it)]):
            return
        time.sleep(_TICK_S)
        for use in awaited:
            use.awaited_ticks += 1


def _timeout_for(session: Session) -> int:
    return _WRITE_TIMEOUT_TICKS if session.use.may_write or session.transaction.is_open else _READ_TIMEOUT_TICKS


def release() -> None:
    _renewable.clear()
    if barrier._is_owned():  # type: ignore[attr-defined]
        barrier.release()


def are_joined() -> bool:
    """Whether any connection that can be renewed has several files."""
    return any(len(it._upwell_session.files()) > 1 for group in _renewable.values() for it in group)


def renew(paths: list[str], descriptors: list[int]) -> None:
    """In a restored process, where the `descriptors` of these databases and their journals lead to a blank file."""
    blank = os.fstat(descriptors[0])
    # All that SQLite does by these now fails, so it never comes to remove a journal, which it would do by the name.
    useless = os.open(f"/proc/self/fd/{descriptors[0]}", os.O_PATH)
    for descriptor in descriptors:
        os.dup2(useless, descriptor, inheritable=False)
    os.close(useless)
    connections = {id(it): it for path in paths for it in _renewable[path]}
    openers = [connection.abandon() for connection in connections.values()]
    # A new connection would share the old ones' memory of their locks.
    if any(it.number in descriptors and it.identity[1] == blank.st_ino for it in open_descriptors()):
        raise OSError(f"SQLite has not let go of {', '.join(paths)}")
    for open_again in openers:
        open_again()


@unrecorded()
def follow_copies(paths: list[str]) -> None:
    """After an image, in which none was in use. SQLite would refuse to write to these, since their inodes are new."""
    moved = [it for it in _open_connections() if not set(paths).isdisjoint(it._upwell_session.files())]
    for open_again in [it.abandon() for it in moved if it.can_be_renewed()]:
        open_again()
