"""Tells whether a commit to SQLite took effect, if its attempt died between the log's "begun" and "done".

While it has the write lock, a commit leaves a *witness* in an attribute of the file: the version of the database that
it builds on. It has failed if the database still has that version, or if a later commit has found so. It has succeeded
if it went on to say so. A rollback journal leaves no doubt, since the very call that commits moves it to the name of
the commit's *proof*. A WAL's `frames` tell until it is begun again. Rows show nothing: another may have made the same.
See journal/bugs/F1513-commit-in-doubt.md.
"""

from __future__ import annotations

import _sqlite3
import contextlib
import errno
import json
import os
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from upwell._native import Nondeterminism, OwnFiles
from upwell._worker.effects.sqlite import frames
from upwell._worker.effects.sqlite.own_queries import is_busy, is_in_transaction, query, text_of
from upwell._worker.replay import disks, entropy, owned

_ATTRIBUTE = "user.upwell.commit."
_MAX_WITNESSES, _KEPT_S = 8, 3600
"""A death may leave one behind. If a file has so many, those go that are older."""
_FULL = 2
_CHANGE_COUNTER = slice(24, 28)
_LAST_FRAME, _CHECKSUM_AND_SALT, _INDEX_HEADER_BYTES = slice(16, 20), slice(24, 40), 48

PREPARING, COMMITTING, DONE, FAILED = "preparing", "committing", "done", "failed"
MADE = "made"
"""But not synced, so a power cut may have undone it."""
PROVING = "proving"
"""It is committing, and will leave a proof."""
RUNNING = "running"
"""A statement or a script that takes the lock, and commits, at moments of its own."""


class Witness(NamedTuple):
    state: str
    version: str | None = None
    rows: Sequence[Sequence[Any]] = ()
    digest: int | None = None
    """Format 37 has these two. Nothing reads them."""
    counts: Sequence[Any] | None = None
    """What a statement that commits by itself has returned."""
    mark: frames.Mark | None = None


class Intent(NamedTuple):
    checksum: int
    name: str
    witness: Witness
    """As it was at first, since a file system may have no attributes."""


def version_of(connection: Any, path: str) -> str | None:
    """Every commit changes it. It is read by SQLite's own descriptors, since to close another would drop its locks."""
    with contextlib.suppress(OSError, TypeError, IndexError, _sqlite3.Error):
        if text_of(query(connection, "pragma main.locking_mode")[0][0]) != "normal":  # Only its first commit would.
            return None
        header = os.pread(disks.descriptor_of(status := os.stat(path)), 100, 0)  # type: ignore[arg-type]
        if header[18:19] != b"\2":  # It has no WAL.
            return f"{status.st_ino} {header[_CHANGE_COUNTER].hex()}"
        index = os.pread(disks.descriptor_of(os.stat(f"{path}-shm")), _INDEX_HEADER_BYTES, 0)  # type: ignore[arg-type]
        return index[_CHECKSUM_AND_SALT].hex() if any(index[_LAST_FRAME]) else None
    return None


def begin(path: str, checksum: int, witness: Witness) -> Intent:
    intent = Intent(checksum, f"{_ATTRIBUTE}{int(time.time())}.{entropy.real_urandom(6).hex()}", witness)
    testify(path, intent, witness)
    return intent


def testify(path: str, intent: Intent, witness: Witness) -> None:
    """If the file has no room for it, an earlier state must not stay."""
    with contextlib.suppress(OSError):
        return os.setxattr(path, intent.name, _encoded(witness))
    return end(path, intent)


@contextlib.contextmanager
def announced(path: str, intent: Intent, witness: Witness, *, may_prove: bool) -> Iterator[None]:
    """Around the commit. A power cut must not keep that, and leave a witness which is still preparing."""
    proves = may_prove and Nondeterminism.has_interception() and _is_open(journal := f"{path}-journal")
    testify(path, intent, witness._replace(state=PROVING if proves else COMMITTING))
    if disks.exists(f"{path}-wal"):  # Otherwise SQLite syncs the file itself.
        disks.sync(path)
    with contextlib.ExitStack() as stack:
        if proves:
            OwnFiles.keep_journal(journal, proof := _proof_of(path, intent), True)
            stack.callback(OwnFiles.keep_journal, journal, proof, False)
        yield


def _is_open(path: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return disks.descriptor_of(os.stat(path)) is not None
    return False


def _proof_of(path: str, intent: Intent) -> str:
    return owned.hidden_name(path, intent.name.rpartition(".")[2])


def end(path: str, intent: Intent) -> None:
    """Once its outcome has been saved."""
    with contextlib.suppress(OSError):
        os.removexattr(path, intent.name)
    with contextlib.suppress(OSError):
        os.remove(_proof_of(path, intent))


def _read(path: str, name: str) -> Witness | None:
    with contextlib.suppress(OSError, ValueError, TypeError):
        return Witness(*json.loads(os.getxattr(path, name)))
    return None


def settle_others(connection: Any, path: str, version: str | None) -> None:
    """With the write lock, and ahead of a commit, which would hide that those have failed."""
    with contextlib.suppress(OSError, ValueError):
        names = [name for name in os.listxattr(path) if name.startswith(_ATTRIBUTE)]
        for name in names:
            if len(names) > _MAX_WITNESSES and int(name.split(".")[-2]) < time.time() - _KEPT_S:
                os.removexattr(path, name)
            elif other := _read(path, name):
                is_made = frames.is_committed(connection, path, other.mark) if other.mark else None
                if is_made:
                    sync([path])
                    _replace(path, name, Witness(DONE, counts=other.counts))
                elif is_made is False or (version and other[:2] in _undone_at(version)):
                    frames.void_uncommitted(path)
                    _replace(path, name, Witness(FAILED))


def _replace(path: str, name: str, witness: Witness) -> None:
    """Unless its owner has just removed it."""
    try:
        os.setxattr(path, name, _encoded(witness), os.XATTR_REPLACE)
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise


def _encoded(witness: Witness) -> bytes:
    return json.dumps(witness, separators=(",", ":")).encode()


def _undone_at(version: str) -> list[tuple[str, str]]:
    return [(state, version) for state in (COMMITTING, PROVING, MADE)]


def verdict(connection: Any, path: str, intent: Intent) -> tuple[bool | None, Witness]:
    """Whether it took effect, or None if nothing shows that."""
    is_own = not is_in_transaction(connection)
    try:
        if is_own:
            _lock(connection)
        witness = _read(path, intent.name) or intent.witness._replace(state=COMMITTING)
        if witness.state in (DONE, FAILED, PREPARING):
            return witness.state == DONE, witness
        query(connection, "pragma schema_version")  # SQLite rolls a hot journal back.
        if is_made := witness.mark and frames.is_committed(connection, path, witness.mark):
            return True, witness
        if is_made is False or (witness.version and witness.version == version_of(connection, path)):
            if is_own and is_in_transaction(connection):
                frames.void_uncommitted(path)
            return False, witness
        if disks.exists(_proof_of(path, intent)):
            return True, witness
        if witness.state == PROVING:
            return False, witness
        return bool(witness.version and witness.state == MADE) or None, witness
    finally:
        if is_own and is_in_transaction(connection):
            query(connection, "rollback")


def is_synced_by_sqlite(connection: Any, path: str) -> bool:
    """Whether a commit that has returned would outlast a power cut."""
    with contextlib.suppress(IndexError, _sqlite3.Error):
        is_alone = len(query(connection, "pragma database_list")) == 1
        return is_alone and disks.exists(f"{path}-wal") and query(connection, "pragma synchronous")[0][0] >= _FULL
    return False


def _lock(connection: Any) -> None:
    """The lost attempt may be frozen in its commit."""
    while True:
        try:
            query(connection, "begin immediate")
            return
        except _sqlite3.OperationalError as error:
            if not is_busy(error):
                return
            time.sleep(0.01)


def sync(paths: Sequence[str]) -> None:
    """SQLite commits by removing a journal, which it does not sync, nor a WAL unless it is told to."""
    for path in paths:
        for file in [f"{path}-wal"] if disks.exists(f"{path}-wal") else [path, f"{path}-journal"]:
            disks.sync(file)
        disks.sync(os.path.dirname(path))
