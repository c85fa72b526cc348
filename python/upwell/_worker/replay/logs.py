"""What a work item appends to a log on a local disk is its state, even if others append there too.

Its appends to one path are a *stream* of pieces. A recovery on another disk adds those that are missing to the log
there, if that is its own or one that it has written to before. A replay also adds them to one that a recovery has
begun. Its `Progress` says how much of the stream it has been given, so a second recovery adds nothing twice.
A file of its own that is no plain log needs none of this, and is made again as any other.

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
import shutil
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._native import AppendRun, ObjectRef, OwnFiles, Recorder, adopt
from upwell._worker.replay import contents, disks, made, owned, pieces, races, rebuilding
from upwell._worker.replay.pieces import Doubt, History, Piece
from upwell._worker.replay.progress import Progress

_ATTRIBUTE = "user.upwell.lines."
_INLINE_BYTES, _JOINED_BYTES = 16 << 10, 2 << 10
_MAX_SHORT_BATCHES, _BATCH_BYTES = 16, 16 << 20
"""So many in a row are joined, unless they would be larger than this."""


class Saved(NamedTuple):
    total_bytes: int
    inode: int
    disk: disks.Disk
    is_apart: bool
    batches: list[tuple[bytes, int]]
    pieces: list[Piece]
    is_read: bool = False
    history: History | None = None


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
    made_inode: int = 0
    """Of the file that this recovery has begun. One that has been removed may have had the same."""
    history: History = dataclasses.field(default_factory=History)
    searched: dict[int, int] = dataclasses.field(default_factory=dict)
    """See `Progress.given_bytes`."""
    sealed: Piece | None = None
    """The last of those that are being stored. Other threads go on appending meanwhile, and join none to it."""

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
        latest = [
            Piece(start, self.disk, self.inode, at, data) if at else self.piece_of_all(start, data)
            for start, at, data in found
        ]
        (all_pieces := self.pieces).extend(latest)
        all_pieces.sort()
        del self.unread[: len(numbers)]
        held, self.sealed = all_pieces[:], all_pieces[-1] if all_pieces else None
        if len(whole := pickle.dumps(held)) > _INLINE_BYTES and self._store(held, whole):
            del all_pieces[: len(held)]

    def piece_of_all(self, start: int, data: bytes) -> Piece:
        """Of what it had appended while the log was its own."""
        return Piece(start, self.disk, self.inode, 0, data, span_bytes=len(data) * self.history.is_uneven)

    def _store(self, held: list[Piece], whole: bytes) -> bool:
        batches = self.batches
        last, kept = batches[-_MAX_SHORT_BATCHES:], len(batches)
        if len(last) == _MAX_SHORT_BATCHES and sum(size_bytes for _, size_bytes in last) < _BATCH_BYTES:
            whole, kept = pickle.dumps(list(_Log(batches=last, pieces=held).held())), kept - len(last)
        if ref := contents.store(whole):
            batches[kept:] = [(ref, len(whole))]
        return bool(ref)


_logs: dict[str, _Log] = {}
_waiters_lock = threading.RLock()


def _all() -> dict[str, _Log]:
    """With the appends that have been deferred since."""
    for path, disk, inode, position, data, joints in AppendRun.take_lines():
        note_piece(path, Piece(0, pickle.loads(disk), inode, position, data, False, tuple(joints)))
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
    start, log.total_bytes, log.history.last_write = log.total_bytes, log.total_bytes + size_bytes, b""
    log.unread.extend((start, position, size_bytes))


def note_piece(path: str, piece: Piece) -> None:
    """The same with its bytes, which the file may not have at that position. It is given its start here."""
    log = _log_in(path, piece.inode)
    piece, last = _next_piece(log, piece), log.pieces[-1] if log.pieces else None
    if last and _follows(piece, last) and (size_bytes := len(last.data)) < _JOINED_BYTES:
        joints = *last.joints, size_bytes, *(size_bytes + it for it in piece.joints)
        joined = last._replace(data=last.data + piece.data, joints=joints)
        # No call lies between this look and the store, so no other thread can come between.
        if log.pieces and log.pieces[-1] is last and last is not log.sealed:
            log.pieces[-1] = joined
            return
    log.pieces.append(piece)


def _next_piece(log: _Log, piece: Piece) -> Piece:
    size_bytes = piece.end - piece.start
    if piece.waiter:
        start = log.history.waiters_bytes.get(piece.waiter, 0)
        log.history.waiters_bytes[piece.waiter] = start + size_bytes
    else:
        last_write = piece.data[max(piece.joints, default=0) :][:_JOINED_BYTES]
        start, log.total_bytes, log.history.last_write = log.total_bytes, log.total_bytes + size_bytes, last_write
    return piece._replace(start=start)


def waiter() -> int:
    """The input stream of this thread, if it is one."""
    return (
        input_stream.id if threading.get_ident() in races.waiters and (input_stream := Recorder.input_stream()) else 0
    )


def _follows(piece: Piece, last: Piece) -> bool:
    is_alike = (piece.disk, piece.inode, piece.is_exact) == (last.disk, last.inode, last.is_exact)
    is_alike &= piece.waiter == last.waiter and not (piece.span_bytes or last.span_bytes)
    return is_alike and piece.start - last.start == piece.position - last.position == len(last.data)


def _log_in(path: str, inode: int) -> _Log:
    if (log := _log_at(path)).inode != inode:  # The earlier ones have gone with the file that was rotated.
        log.forget()
        log.inode, log.history.homes = inode, {}
    return log


def note_removal(path: str) -> None:
    within = disks.place_of(path) + os.sep if _all() else ""
    for log in [log for each, log in _logs.copy().items() if (each + os.sep).startswith(within)]:
        log.forget()
        log.history.homes = {}


def append_again(path: str, piece: Piece) -> None:
    """A replay has come to an append that was made on a disk which is lost."""
    log = _log_at(path)
    piece = _next_piece(log, piece)
    log.history.is_uneven |= bool(piece.span_bytes or piece.waiter)
    if (now := _put_back(path, log, piece)) is None:
        log.pieces.append(piece)
    elif piece.span_bytes or piece.waiter:
        log.pieces.append(piece._replace(disk=disks.disk_of(path), inode=log.inode, position=now))
    else:
        log.unread.extend((piece.start, now, len(piece.data)))
    with unrecorded(), contextlib.suppress(OSError):
        log.history.homes[piece.disk, piece.inode, piece.waiter] = piece.end, os.stat(path).st_size


def note_doubt(path: str, disk: disks.Disk, position: int) -> None:
    """A replay has come to appends that may have been made on that disk, though the log lacks that."""
    if not waiter():
        log = _log_at(path)
        log.history.doubts[disk] = Doubt(log.total_bytes, position, log.history.last_write)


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
            log.made_inode = inode if is_new else log.made_inode
            is_new = inode == log.made_inode
            is_same = not is_new and _is_in_same_file(path, inode, piece)
            is_former = is_same or (not piece.position and owned.is_marked(path, owned.work_item_name()))
            progress = Progress(file, name, owned.hidden_name(path, f"{owned.work_item_name()}-1"))
            if log.inode != inode:
                is_open = progress.has_any() or (may_join and (is_new or _ATTRIBUTE in _attributes_of(path)))
                log.inode, log.is_apart = (
                    inode,
                    not (is_former or is_open or OwnFiles.has(path) or disks.is_remade(path)),
                )
            if log.is_apart or (is_same and not piece.is_exact):
                return None
            done_bytes = max(
                progress.given_bytes(piece, log.searched), pieces.found_bytes(file, piece) if is_former else 0
            )
            if not (is_new or is_same):
                done_bytes = max(done_bytes, log.history.left_bytes(path, inode, piece))
                done_bytes = log.history.settle_doubt(file, path, piece, done_bytes)
            if done_bytes >= len(piece.data):
                return None
            sure_bytes = piece.bytes_before(piece.start + done_bytes)
            position = file.seek(0, os.SEEK_END) - (done_bytes - sure_bytes)
            progress.note_beginning(piece.waiter, piece.start + sure_bytes, position)
            is_whole = (count := file.write(piece.data[done_bytes:])) == len(piece.data)
            while (done_bytes := done_bytes + count) < len(piece.data):
                count = file.write(piece.data[done_bytes:])
            position = file.tell() - len(piece.data)
            progress.note_end(piece.waiter, piece.end, file.tell())
            made.note_open([path])
            return position if is_whole else None

    with _waiters_lock if races.waiters else contextlib.nullcontext():
        return rebuilding.persist(path, add)


def _is_in_same_file(path: str, inode: int, piece: Piece) -> bool:
    return inode == piece.inode and not disks.is_another(path, piece.disk)


def _attributes_of(path: str) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listxattr(path)
    return []


def note_reading(path: str) -> None:
    if _all() and (log := _logs.get(path := disks.real_path(path))) and not log.is_read:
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
    return bool(_all()) and (log := _logs.get(disks.real_path(path))) is not None and log.is_apart


def view(path: str) -> str:
    """Brings up to date the hidden file of a log from which the work item is apart, and returns its path."""
    log, hidden = _all()[path := disks.real_path(path)], owned.hidden_name(path, owned.work_item_name())
    with unrecorded(), contextlib.suppress(FileNotFoundError), io.FileIO(path) as file:
        if os.fstat(file.fileno()).st_ino == log.inode:
            with open(hidden, "wb" if log.shown_bytes is None else "ab") as shown:
                for piece in log.held() if log.shown_bytes is None else ():
                    if piece.is_exact or not _is_in_same_file(path, log.inode, piece):
                        shown.write(piece.data[piece.whole_bytes(pieces.found_bytes(file, piece)) :])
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
        if not log.is_apart:
            for each, total_bytes in (0, log.total_bytes), *log.history.waiters_bytes.copy().items():
                log.history.homes[log.disk, status.st_ino, each] = total_bytes, status.st_size
        if status.st_ino == log.inode and is_at_risk(path) and not OwnFiles.has(path):
            log.read(path)
            continue
        log.forget()
        if path in owned.appended:
            # So that no file which lacks a waiter's lines seems to have all of this piece.
            log.total_bytes += sum(log.history.waiters_bytes.values())
            log.inode = status.st_ino
            log.unread.extend((log.total_bytes - status.st_size, 0, status.st_size))
    return {
        path: _saved(it)
        for path, it in _logs.copy().items()
        if it.batches or it.pieces or (it.unread and is_at_risk(path))
    }


def _saved(log: _Log) -> Saved:
    batches, history = [(ref._id, size_bytes) for ref, size_bytes in log.batches], log.history.copy()
    return Saved(log.total_bytes, log.inode, log.disk, log.is_apart, batches, log.pieces[:], log.is_read, history)


def refs() -> list[ObjectRef[bytes]]:
    return [ref for log in list(_logs.values()) for ref, _ in log.batches]


def load(saved: dict[str, Saved]) -> None:
    _all().clear()
    for path, it in saved.items():
        batches = [(adopt(name), size_bytes) for name, size_bytes in it.batches]
        log = _logs[disks.real_path(path)] = _Log(
            it.total_bytes, it.inode, it.disk, it.is_apart, it.is_read, batches, it.pieces
        )
        log.history = (it.history or log.history).copy()


def carried_name(path: str, work_item: str) -> str:
    """Where a restore leaves the work item's own log for `go_on`, if its path is taken."""
    return owned.hidden_name(path, f"{work_item}-0")


def go_on() -> None:
    """In a process that has been restored, once it has its own files."""
    for log in _all().values():
        log.shown_bytes, log.made_inode, log.searched = None, 0, {}
    for path in list(owned.appended):
        if disks.exists(carried := carried_name(path, owned.work_item_name())):
            _merge(os.path.normpath(path), carried)
        elif disks.place_of(path) in owned.rebuilt:
            _log_at(os.path.normpath(path)).inode = os.stat(path).st_ino
            with contextlib.suppress(OSError):
                os.setxattr(path, _ATTRIBUTE, b"")
    for path, log in _all().items():
        if (log.batches or log.pieces) and log.disk and disks.is_lost(path, log.disk):
            log.inode = 0
            for piece in log.held():
                _put_back(path, log, piece, may_join=False)
            disks.sync(path)


def _merge(path: str, carried: str) -> None:
    with io.FileIO(carried) as file:
        data, log = file.readall(), _log_at(path)
    log.forget()
    log.total_bytes = max(log.total_bytes, len(data))  # Its children's lines are in no stream.
    piece, log.inode, log.disk = log.piece_of_all(log.total_bytes - len(data), data), 0, ()
    _put_back(path, log, piece)
    log.pieces.append(piece)
    os.remove(carried)
    if not log.is_apart and owned.is_marked(path, owned.work_item_name()) and os.path.getsize(path) == len(data):
        OwnFiles.add(path)
    else:
        owned.appended.pop(path, None)
        _displace_if_private(path, log)
