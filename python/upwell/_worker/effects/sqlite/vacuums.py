"""`VACUUM INTO` makes a file, which is the work item's own as any other that it makes is."""

from __future__ import annotations

import _sqlite3
import contextlib
import os
import re
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell._core.recording import unrecorded
from upwell._worker.effects.sqlite import accesses
from upwell._worker.replay import disks, lost_folders, made, outside, owned

if TYPE_CHECKING:
    from upwell._worker.effects.sqlite.statements import Statement

_INTO = re.compile(r"\binto\b", re.IGNORECASE)


class Intent(NamedTuple):
    path: str
    is_free: bool


class Copy(NamedTuple):
    path: str
    disk: disks.Disk


def intent_of(connection: Any, statement: Statement) -> Intent | None:
    """SQLite works the name out, and is refused the file. None unless the statement would make one."""
    if statement.verb != "vacuum" or statement.method == "executemany" or not _INTO.search(statement.text):
        return None
    with accesses.watched(connection, may_attach=False) as found, contextlib.suppress(Exception):
        _sqlite3.Cursor(connection).execute(statement.text, statement.parameters)
    is_file = found.attached not in ("", ":memory:") and not found.attached.startswith("file:")
    path = outside.path_of(found.attached) if is_file else None
    return Intent(path, not disks.exists(owned.find(path))) if path else None


def into(statement: Statement, path: str) -> Statement:
    text = f"{_INTO.split(statement.text)[0]} into ?"
    return statement._replace(method="execute", text=text, parameters=[owned.find(path)])


def undo(intent: Intent) -> None:
    """An attempt has died in the act, and SQLite would refuse to write over what that has left."""
    for suffix in ("", "-journal") if intent.is_free else ():
        with contextlib.suppress(FileNotFoundError):
            os.remove(owned.find(intent.path) + suffix)


def note(path: str) -> Copy:
    """Once it has been made."""
    made.note(place := owned.find(path))
    with unrecorded():
        disks.sync(place)
        disks.sync(os.path.dirname(place))
    owned.note(place)
    return Copy(path, disks.disk_of(place))


def make_room(path: str) -> None:
    """For a replay that makes it again."""
    lost_folders.make(os.path.dirname(owned.find(path)))
    owned.make_room(path)
