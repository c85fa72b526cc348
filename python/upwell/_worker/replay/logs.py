"""What a work item appends to a log on a local disk is its state, even if others append there too.

Its appends to one path are a *stream* of pieces. A recovery on another disk adds those that are missing to the log
there, if that is its own or one that it has written to before. A replay also adds them to one that a recovery has
begun. An attribute of the file says how much of the stream it has been given, so a second recovery adds nothing twice.

Any other log is that machine's own, and is given only new lines. The work item is then *apart* from it, and reads a
hidden file that has its earlier lines and then that log's. But a log that an actor has had to itself, and reads, is
displaced as any other file of its own is.
"""

from __future__ import annotations

import array
import contextlib
import dataclasses
import io
import os
import pickle
import re
import shutil
import struct
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._native import AppendRun, ObjectRef, OwnFiles, adopt
from upwell._worker.replay import contents, disks, owned, rebuilding

_ATTRIBUTE = "user.upwell.lines."
_PROGRESS = struct.Struct("<2q")
"""Where in the stream the last piece that was added begins, and where in the file. It is written ahead of the piece."""
_INLINE_BYTES, _JOINED_BYTES = 16 << 10, 2 << 10
_MAX_SHORT_BATCHES, _BATCH_BYTES = 16, 16 << 20
"""So many in a row are joined, unless they would be larger than this."""
_BINARY = re.compile(rb"[\x00-\x06\x0e-\x1a\x1c-\x1f]")
"""The control bytes that text lacks, even a terminal's. Among them, 0x0a is a number and ends no line."""


class Piece(NamedTuple):
    start: int
    """In the stream."""
    disk: disks.Disk
    inode: int
    position: int
    """In the file to which it was written."""
    data: bytes
    is_exact: bool = True
    """Otherwise that is its position only if nobody else was appending."""


class Saved(NamedTuple):
    total_bytes: int
    inode: int
    disk: disks.Disk
    is_apart: bool
    batches: list[tuple[bytes, int]]
    pieces: list[Piece]
    is_read: bool = False


@dataclasses.dataclass
class _Log:
    total_bytes: int = 0
    inode: int = 0
    disk: disks.Disk = ()
    """As of the last checkpoint."""
    is_apart: bool = False
    is_read: bool = False
    """By the work item itself."""
    batches: list[tuple[ObjectRef[bytes], int]] = dataclasses.field(default_factory=list)
    """The earliest pieces, in the store, each batch with its size."""
    pieces: list[Piece] = dataclasses.field(default_factory=list)
    unread: array.array[int] = dataclasses.field(default_factory=lambda: array.array("q"))
    """The start, position and size of each of the latest. Only the file has their bytes."""
    shown_bytes: int | None = None
    """How much of this machine's log the hidden file has."""

    def forget(self) -> None:
        self.batches, self.pieces, self.is_apart, self.shown_bytes = [], [], False, None
        del self.unread[:]

    def held(self) -> Iterator[Piece]:
        for ref, _ in self.batches:
            yield from pickle.loads(contents.fetch(ref))
        yield from self.pieces

    def read(self, path: str) -> None:
        numbers = self.unread[:]
        starts, spans = numbers[::3], list(zip(numbers[1::3], numbers[2::3], strict=True))
        found = zip(starts, numbers[1::3], OwnFiles.read(path, spans) if spans else (), strict=True)
        self.pieces = sorted(self.pieces + [Piece(start, self.disk, self.inode, at, data) for start, at, data in found])
        del self.unread[: len(numbers)]
        if len(whole := pickle.dumps(self.pieces)) > _INLINE_BYTES:
            self._store(whole)

    def _store(self, whole: bytes) -> None:
        last, kept = self.batches[-_MAX_SHORT_BATCHES:], len(self.batches)
        if len(last) == _MAX_SHORT_BATCHES and sum(size_bytes for _, size_bytes in last) < _BATCH_BYTES:
            whole, kept = pickle.dumps(list(_Log(batches=last, pieces=self.pieces).held())), kept - len(last)
        if ref := contents.store(whole):
            self.batches[kept:], self.pieces = [(ref, len(whole))], []


_logs: dict[str, _Log] = {}


def _all() -> dict[str, _Log]:
    """With the appends that have been deferred since."""
    for path, disk, inode, position, data in AppendRun.take_lines():
        note_bytes(path, pickle.loads(disk), inode, position, data, is_exact=False)
    return _logs


def _log_at(path: str) -> _Log:
    owned.note_use()
    return _all().get(path) or _logs.setdefault(path, _Log())


def is_empty() -> bool:
    return not _all()


def end_task() -> None:
    _logs.clear()


def note(path: str, inode: int, position: int, size_bytes: int) -> None:
    """The work item has appended these to the file that is here."""
    log = _log_in(path, inode)
    log.unread.extend((log.total_bytes, position, size_bytes))
    log.total_bytes += size_bytes


def note_bytes(path: str, disk: disks.Disk, inode: int, position: int, data: bytes, *, is_exact: bool) -> None:
    """The same for one that may lie elsewhere. It was deferred, or may have been made again after a power cut."""
    log = _log_in(path, inode)
    piece, last = Piece(log.total_bytes, disk, inode, position, data, is_exact), log.pieces[-1:]
    if last and _follows(piece, last[0]) and len(last[0].data) < _JOINED_BYTES:
        log.pieces[-1] = Piece(*last[0][:4], last[0].data + data, is_exact)
    else:
        log.pieces.append(piece)
    log.total_bytes += len(data)


def _follows(piece: Piece, last: Piece) -> bool:
    is_alike = (piece.disk, piece.inode, piece.is_exact) == (last.disk, last.inode, last.is_exact)
    return is_alike and piece.start - last.start == piece.position - last.position == len(last.data)


def _log_in(path: str, inode: int) -> _Log:
    if (log := _log_at(path)).inode != inode:  # The earlier ones have gone with the file that was rotated.
        log.forget()
        log.inode = inode
    return log


def note_removal(path: str) -> None:
    if log := _all().get(os.path.normpath(path)):
        log.forget()


def append_again(path: str, disk: disks.Disk, inode: int, position: int, data: bytes, *, is_exact: bool) -> None:
    """A replay has come to an append that was made on a disk which is lost."""
    log = _log_at(path)
    piece = Piece(log.total_bytes, disk, inode, position, data, is_exact)
    log.total_bytes += len(data)
    if (now := _put_back(path, log, piece)) is None:
        log.pieces.append(piece)
    else:
        log.unread.extend((piece.start, now, len(data)))


def begin_again(path: str) -> None:
    """Makes an empty log to which any recovered work item may add its lines, unless the path is taken."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with io.FileIO(draft := owned.hidden_name(path, os.urandom(8).hex()), "x"), contextlib.suppress(OSError):
        os.setxattr(draft, _ATTRIBUTE, b"")
    try:
        with contextlib.suppress(FileExistsError):
            os.link(draft, path)
    finally:
        os.remove(draft)


def _put_back(path: str, log: _Log, piece: Piece, *, may_join: bool = True) -> int | None:
    """Returns where it is now, if it has been added whole."""

    def add() -> int | None:
        if is_new := not disks.exists(path):
            begin_again(path)
        with io.FileIO(path, "a+") as file:
            inode, name = os.fstat(file.fileno()).st_ino, _ATTRIBUTE + owned.work_item_name()
            is_former = inode == piece.inode and not disks.is_another(path, piece.disk)
            is_former |= not piece.position and owned.is_marked(path, owned.work_item_name())
            if log.inode != inode:
                names = _attributes_of(path)
                is_open = name in names or (may_join and (is_new or _ATTRIBUTE in names))
                log.inode, log.is_apart = (
                    inode,
                    not (is_former or is_open or OwnFiles.has(path) or disks.is_remade(path)),
                )
            if log.is_apart or (is_former and not piece.is_exact):
                return None
            done_bytes = max(_given_bytes(file, name, piece), _found_bytes(file, piece) if is_former else 0)
            if done_bytes >= len(piece.data):
                return None
            with contextlib.suppress(OSError):
                os.setxattr(path, name, _PROGRESS.pack(piece.start + done_bytes, file.seek(0, os.SEEK_END)))
            is_whole = (count := file.write(piece.data[done_bytes:])) == len(piece.data)
            while (done_bytes := done_bytes + count) < len(piece.data):
                count = file.write(piece.data[done_bytes:])
            return file.tell() - len(piece.data) if is_whole else None

    return rebuilding.persist(path, add)


def _attributes_of(path: str) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listxattr(path)
    return []


def _given_bytes(file: io.FileIO, attribute: str, piece: Piece) -> int:
    """How much of it an earlier recovery has added."""
    try:
        start, position = _PROGRESS.unpack(os.getxattr(file.fileno(), attribute))
    except OSError:
        return 0
    if not 0 <= (sure_bytes := int(start) - piece.start) < len(piece.data):
        return max(sure_bytes, 0)
    rest = piece._replace(position=position, data=piece.data[sure_bytes:])
    file.seek(position)  # Another's line may have come in between.
    return len(piece.data) if rest.data in file.readall() else sure_bytes + _found_bytes(file, rest)


def _found_bytes(file: io.FileIO, piece: Piece) -> int:
    """How much of it is at its position. Unless one ends where the other goes on, only whole lines of text count."""
    there = os.pread(file.fileno(), len(piece.data), piece.position)
    if piece.data.startswith(there):
        return len(there)
    if _BINARY.search(piece.data):  # Another writer's record may begin as this one does.
        return 0
    first_unlike = next(at for at, (one, other) in enumerate(zip(there, piece.data, strict=False)) if one != other)
    return there.rfind(b"\n", 0, first_unlike) + 1


def note_reading(path: str) -> None:
    if _all() and (log := _logs.get(path := os.path.normpath(path))) and not log.is_read:
        log.is_read = True
        _displace_if_private(path, log)


def _displace_if_private(path: str, log: _Log) -> None:
    if not (process.actor and log.is_apart and log.is_read and log.pieces) or log.batches or log.unread:
        return
    if any(piece.position != piece.start - log.pieces[0].start for piece in log.pieces):
        return
    with unrecorded():
        hidden = owned.displace(path, owned.work_item_name())
        rebuilding.persist(path, lambda: Path(hidden).write_bytes(b"".join(piece.data for piece in log.pieces)))
    log.forget()
    owned.appended.pop(path, None)
    owned.note_rebuilt(hidden)
    owned.note_relocation(path, hidden)
    owned.warn_of_displacement(path)


def is_apart(path: str) -> bool:
    return bool(_all()) and (log := _logs.get(os.path.normpath(path))) is not None and log.is_apart


def view(path: str) -> str:
    """Brings up to date the hidden file of a log from which the work item is apart, and returns its path."""
    log, hidden = _all()[os.path.normpath(path)], owned.hidden_name(path, owned.work_item_name())
    with unrecorded(), contextlib.suppress(FileNotFoundError), io.FileIO(path) as file:
        if os.fstat(file.fileno()).st_ino == log.inode:
            with open(hidden, "wb" if log.shown_bytes is None else "ab") as shown:
                for piece in log.held() if log.shown_bytes is None else ():
                    shown.write(piece.data[_found_bytes(file, piece) :])
                file.seek(log.shown_bytes or 0)
                shutil.copyfileobj(file, shown)
            log.shown_bytes = file.tell()
            return hidden
    log.forget()
    return path


def save(is_at_risk: Callable[[str], bool]) -> dict[str, Saved]:
    """For a checkpoint, which carries the work item's own logs as it does any of its files."""
    for path, log in list(_all().items()):
        log.disk = disks.disk_of(path)
        try:
            status = os.stat(path)
        except OSError:
            log.forget()
            continue
        if status.st_ino == log.inode and is_at_risk(path) and not OwnFiles.has(path):
            log.read(path)
            continue
        log.forget()
        if path in owned.appended:
            log.inode = status.st_ino
            log.unread.extend((log.total_bytes - status.st_size, 0, status.st_size))
    return {
        path: Saved(
            it.total_bytes, it.inode, it.disk, it.is_apart, [(r._id, n) for r, n in it.batches], it.pieces, it.is_read
        )
        for path, it in _logs.copy().items()
        if it.batches or it.pieces or (it.unread and is_at_risk(path))
    }


def refs() -> list[ObjectRef[bytes]]:
    return [ref for log in list(_logs.values()) for ref, _ in log.batches]


def load(saved: dict[str, Saved]) -> None:
    _all().clear()
    for path, it in saved.items():
        batches = [(adopt(name), size_bytes) for name, size_bytes in it.batches]
        _logs[path] = _Log(it.total_bytes, it.inode, it.disk, it.is_apart, it.is_read, batches, it.pieces)


def carried_name(path: str, work_item: str) -> str:
    """Where a restore leaves the work item's own log for `go_on`, if its path is taken."""
    return owned.hidden_name(path, f"{work_item}-0")


def go_on() -> None:
    """In a process that has been restored, once it has its own files."""
    for path in list(owned.appended):
        if disks.exists(carried := carried_name(path, owned.work_item_name())):
            _merge(os.path.normpath(path), carried)
        elif disks.place_of(path) in owned.rebuilt:
            _log_at(os.path.normpath(path)).inode = os.stat(path).st_ino
            with contextlib.suppress(OSError):
                os.setxattr(path, _ATTRIBUTE, b"")
    for path, log in _all().items():
        log.shown_bytes = None
        if (log.batches or log.pieces) and log.disk and disks.is_lost(path, log.disk):
            log.inode = 0
            for piece in log.held():
                _put_back(path, log, piece, may_join=False)


def _merge(path: str, carried: str) -> None:
    with io.FileIO(carried) as file:
        data, log = file.readall(), _log_at(path)
    log.forget()
    piece, log.inode, log.disk = Piece(log.total_bytes - len(data), log.disk, log.inode, 0, data), 0, ()
    _put_back(path, log, piece)
    log.pieces.append(piece)
    os.remove(carried)
    if not log.is_apart and owned.is_marked(path, owned.work_item_name()) and os.path.getsize(path) == len(data):
        OwnFiles.add(path)
    else:
        owned.appended.pop(path, None)
        _displace_if_private(path, log)
