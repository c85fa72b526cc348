"""Open files and memory maps. Each is opened again by its path, at its position, and never truncated.

What has been written to one is synced first, since the calls that wrote it will not be run again.
"""

from __future__ import annotations

import codecs
import collections
import contextlib
import fcntl
import gc
import io
import itertools
import mmap
import os
import pickle
import stat
import tempfile
import types
import weakref
from typing import Any, NamedTuple, NoReturn

from upwell._core import procfs
from upwell._native import ProtectedMaps, address_of, digest
from upwell._worker.checkpoint.pickle import unnamed_files
from upwell._worker.checkpoint.pickle.raw_descriptors import descriptor_of, move_back
from upwell._worker.effects.files import buffers, handles, maps, opening
from upwell._worker.effects.processes import segments
from upwell._worker.replay import contents, disks, owned

BINARY = io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom
_MAX_COMPARED_BYTES = 32 << 20
"""Of a map. It is read through for every reply, which at this size takes milliseconds."""
_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_SYNC
_NEWLINES = "", "\n", "\r", "\r\n"
_DIALECT = (
    "delimiter",
    "doublequote",
    "escapechar",
    "lineterminator",
    "quotechar",
    "quoting",
    "skipinitialspace",
    "strict",
)


def reduce_binary(file: Any, *, keeps_number: bool = False) -> tuple[Any, ...]:
    if type(file) is not io.FileIO:
        if file.closed:
            return _closed, (file.name, file.mode)
        file.flush()
        return _buffered, (type(file), file.raw, file.tell() if file.seekable() else None)
    if file.closed:
        return _closed, (file.name, file.mode)
    saved, descriptor = _leave_copy(file), handles.real_fileno(file)
    number = (descriptor,) if keeps_number else ()
    status, link = os.fstat(descriptor), procfs.link_to(descriptor)
    path, flags = os.readlink(link), fcntl.fcntl(descriptor, fcntl.F_GETFL) & _KEPT_FLAGS
    if not stat.S_ISREG(status.st_mode) and path != os.devnull:
        raise pickle.PicklingError(f"it has {path} open, which is not a file")
    if status.st_nlink == 0:  # A temporary file, which ends with this process.
        return unnamed_files.reopen, (unnamed_files.behind(descriptor), file.mode, flags, file.tell(), *number)
    is_read = stat.S_ISREG(status.st_mode) and not file.writable()
    if stat.S_ISREG(status.st_mode) and file.writable():
        os.fdatasync(descriptor)
    read = contents.of(descriptor, path) if is_read else None
    return _reopen_recorded, (saved, path, file.name, file.mode, flags, file.tell(), status.st_size, read, *number)


def _leave_copy(raw: Any) -> Any:
    """What stands in for a file in a replay must not be saved in its place. Returns what its recorder must keep."""
    return raw.handle.save() if hasattr(raw, "handle") else None


def _reopen_recorded(
    saved: Any,
    path: str,
    name: Any,
    mode: str,
    flags: int,
    position: int,
    size_bytes: int,
    read: contents.Contents | None,
    number: int | None = None,
) -> Any:
    """One that has gone may have been closed and removed by a call that is about to be replayed."""
    path = owned.find(path)
    is_elsewhere = flags & os.O_ACCMODE == os.O_WRONLY and not os.path.isdir(os.path.dirname(path))
    if is_real := saved is None or read is not None or is_elsewhere or os.path.exists(path):
        file = _reopen(path, name, mode, flags, position, size_bytes, read, number)
    else:
        file = io.FileIO(move_back(handles.placeholder(size_bytes), number), mode)
        file.name = name if type(name) is not int else file.fileno()
        file.seek(position)
    if saved is not None:
        handle = opening.new_handle(handles.real_fileno(file), *saved[:3], is_real=is_real)
        handle.restore(file, path, position, *saved[3:])
    return file


def _reopen(
    path: str,
    name: Any,
    mode: str,
    flags: int,
    position: int,
    size_bytes: int,
    read: contents.Contents | None,
    number: int | None,
) -> io.FileIO:
    is_only_written = flags & os.O_ACCMODE == os.O_WRONLY
    is_shared_log = owned.is_log(flags) and not owned.has(path)
    put_back = disks.absent(os.path.realpath(path)) if is_only_written and not is_shared_log else []
    if is_only_written:  # As a log is. Its reader may not mind which machine has which part.
        os.makedirs(os.path.dirname(path), exist_ok=True)
    flags |= os.O_CREAT if is_only_written else 0
    descriptor = contents.reopen(path, read, flags) if read else os.open(path, flags, 0o666)
    file = io.FileIO(move_back(descriptor, number), mode)
    disks.note_put_back(put_back)
    file.name = name if type(name) is not int else file.fileno()
    if (found_bytes := os.fstat(file.fileno()).st_size) < min(position, size_bytes):
        if not is_only_written:
            raise pickle.UnpicklingError(f"{path} was open at byte {position}, but here it has only {found_bytes}")
        shortened.append(path)
        position = found_bytes
    file.seek(position)
    return file


shortened: list[str] = []
"""The files that a restore has gone on writing, although what had been written to them was not there."""


def _temporary(data: bytes, mode: str, flags: int, position: int, number: int | None = None) -> io.FileIO:
    """For formats up to 38."""
    with unnamed_files.copy_of(data, False) as copy:
        return unnamed_files.reopen(copy, mode, flags, position, number)


def _closed(name: Any, mode: str) -> Any:
    with open(os.devnull, mode.replace("x", "w")) as file:
        getattr(getattr(file, "buffer", file), "raw").name = name  # noqa: B009
    return file


def _buffered(kind: Any, raw: io.FileIO, position: int | None) -> Any:
    if position is not None:
        raw.seek(position)
    return buffers.note(kind(raw))


def reduce_text(file: Any) -> tuple[Any, ...]:
    if file.closed:
        return _closed, (file.name, file.mode)
    if not isinstance(file.buffer, (*BINARY, io.BytesIO)):  # Even to flush it may change what it reads or writes.
        raise pickle.PicklingError(f"it has text open in a {type(file.buffer).__name__}")
    position = _position_in(file) if file.readable() else None
    file.flush()
    newline = _newline_of(file, position)
    options = file.encoding, file.errors, newline, file.line_buffering, file.write_through
    return _text, (file.buffer, options, position), dict(vars(file)), None, None, _set_attributes


def _newline_of(file: Any, position: int | None) -> str | None:
    """It is not shown, but follows the encoding among the strings that the file refers to. Its decoded text is next."""

    def strings() -> list[str]:
        return [it for it in gc.get_referents(file) if type(it) is str][1:-1]

    found = strings()
    if position is not None and len(found) == 1 and found[0] in _NEWLINES:
        _leave_copy(getattr(file.buffer, "raw", None))
        file.seek(0)  # That drops the text.
        found = strings()
        file.seek(position)
    return found[0] if found and found[0] in _NEWLINES else None


def _position_in(file: Any) -> int:
    with contextlib.suppress(OSError):
        return int(file.tell())
    # A file that is read by `next()` loses count. But it can be made to give up what it has read ahead.
    end = file.buffer.tell()
    is_utf8 = codecs.lookup(file.encoding).name in ("utf-8", "ascii") and file.errors == "strict"
    last = os.pread(file.fileno(), 1, max(end - 1, 0))
    if not is_utf8 or not last.isascii() or last == b"\r":  # Half a character may be waiting in the decoder.
        raise pickle.PicklingError(f"it is not known how far next() has read {file.name}: use readline()")
    _leave_copy(getattr(file.buffer, "raw", None))
    file.buffer.read = bytes  # Another process may be appending, so the file's end is no place to stop it.
    try:
        ahead = file.read().encode()
    finally:
        del file.buffer.read
    data = os.pread(file.fileno(), min(end, 2 * len(ahead)), max(0, end - 2 * len(ahead)))
    file.seek(position := end - _length_before_translation(ahead, data))
    file.flush()  # It counts again.
    return int(position)


def _length_before_translation(text: bytes, data: bytes) -> int:
    """Of the end of `data` that was read as `text`, in which each line may have lost a carriage return."""
    if data.endswith(text) and not (text.startswith(b"\n") and data.endswith(b"\r" + text) and b"\r" not in text):
        return len(text)
    length = 0
    for byte in reversed(text):
        length += 2 if byte == ord("\n") and data.endswith(b"\r\n", 0, len(data) - length) else 1
    return length


def _text(buffer: Any, options: tuple[Any, ...], position: int | None) -> Any:
    file = buffers.note(io.TextIOWrapper(buffer, *options))
    if position is not None:
        file.seek(position)
    return file


def _set_attributes(file: Any, attributes: dict[str, Any]) -> None:
    vars(file).update(attributes)


def reduce_csv(table: Any) -> tuple[Any, ...]:
    """A reader refers to its lines, and a writer to its file's `write`."""
    (source,) = [it for it in gc.get_referents(table) if it is not table.dialect and type(it) not in (type, list)]
    dialect = {name: getattr(table.dialect, name) for name in _DIALECT}
    source = source.lines if type(source) is _AfterEmptyLines else source
    return _csv, (hasattr(table, "writerow"), source, dialect, getattr(table, "line_num", 0))


class _AfterEmptyLines(map):  # type: ignore[type-arg]
    """Unlike a chain, it goes on if the file grows after its end."""

    lines: Any


def _csv(is_writer: bool, source: Any, dialect: dict[str, Any], line_count: int = 0) -> Any:
    import csv

    if is_writer:
        return csv.writer(types.SimpleNamespace(write=source), **dialect)
    # Only reading can set its `line_num`.
    sources = itertools.chain(itertools.repeat(itertools.repeat("\n"), line_count), itertools.repeat(source))
    (lines := _AfterEmptyLines(next, sources)).lines = source
    reader = csv.reader(lines, **dialect)
    collections.deque(itertools.islice(reader, line_count), 0)
    return reader


class Mapping(NamedTuple):
    path: str | None
    """None if no file that is still there has its contents."""
    offset: int
    is_writable: bool
    is_shared: bool
    identity: tuple[int, int]
    """The file's device and inode."""


_mappings: weakref.WeakKeyDictionary[mmap.mmap, Mapping] = weakref.WeakKeyDictionary()


def mapping_of(memory: mmap.mmap) -> Mapping:
    if memory not in _mappings:
        address = address_of(memory)
        address = next((alias for start, _, alias in ProtectedMaps.all() if start == address), address)
        for start, end, access, offset, device, inode, name in procfs.regions():
            if start <= address < end:
                path, place = name if inode else None, offset + address - start
                _mappings[memory] = Mapping(path, place, "w" in access, "s" in access, (device, inode))
    found = _mappings[memory]
    return found if found.path and _leads_to(found.path, *found.identity) else found._replace(path=None)


def _leads_to(path: str, device: int, inode: int) -> bool:
    """Some layered filesystems show a mapping under another inode than its path has, but then on another device too."""
    try:
        status = os.stat(path)
    except OSError:
        return False
    return stat.S_ISREG(status.st_mode) and (status.st_ino == inode or status.st_dev != device)


def refuse_pipe(_end: Any) -> NoReturn:
    raise pickle.PicklingError("it has a pipe to another process")


def reduce_map(memory: mmap.mmap) -> tuple[Any, ...]:
    if memory.closed:
        return _closed_map, ()
    mapping = mapping_of(memory)
    if mapping.path is None and mapping.is_shared and (unnamed := unnamed_files.mapped_as(mapping.identity)):
        return unnamed_files.remap, (unnamed, mapping.offset, len(memory), mapping.is_writable, memory.tell())
    if mapping.path is None or (mapping.is_writable and not mapping.is_shared):
        return _copied_map, (pickle.PickleBuffer(memory), memory.tell())
    if not mapping.is_writable:
        kept = descriptor_of(mapping.identity)  # To close another would give up the actor's locks on the file.
        with io.FileIO(mapping.path) if kept is None else io.FileIO(kept, closefd=False) as file:
            return _read_map, (mapping, len(memory), memory.tell(), contents.of(file.fileno(), mapping.path))
    memory.flush()
    if not segments.is_segment(mapping.path):  # A copy of another's would part the two in silence.
        owned.note_map(mapping.path)
    return _map, (mapping, len(memory), memory.tell(), _fingerprint(memory))


def _own_segment(
    mapping: Mapping,
    position: int,
    disk: disks.Disk,
    data: Any,
    fingerprint: bytes | None,
    tracker: tuple[int, bytes] | None,
) -> mmap.mmap:
    """For format 35. One that has outlived its maker may have others' writes, and so is like any writable map."""
    assert mapping.path is not None
    if tracker:
        segments.end_tracker(*tracker)
    with contextlib.suppress(FileNotFoundError):
        if not disks.is_lost(mapping.path, disk) and segments.adopt(mapping.path, len(data)):
            return _map(mapping, len(data), position, fingerprint)
    return segments.make_again(mapping.path, data, position)


def _local_map(
    mapping: Mapping, position: int, disk: disks.Disk, owner: int, data: bytes, fingerprint: bytes | None
) -> mmap.mmap:
    """For format 35. Another machine may lack its file. One that is there may be anybody's, so it is left."""
    path = mapping.path
    assert path is not None
    is_lost = disks.is_lost(path, disk)
    if is_lost and not disks.exists(path):
        os.makedirs(folder := os.path.dirname(path), exist_ok=True)
        descriptor, draft = tempfile.mkstemp(prefix=".upwell-", dir=folder)
        with open(descriptor, "wb") as file:
            file.write(data)
        os.rename(draft, path)
        maps.put_back.add(path)
    elif is_lost and disks.disk_of(path):
        if os.lstat(path).st_uid not in (owner, os.geteuid()):
            raise pickle.UnpicklingError(f"{path} was its memory map, and here belongs to another user")
        with io.FileIO(path) as found:
            if found.read(len(data) + 1) != data:
                replaced.append(path)
    return _map(mapping, len(data), position, fingerprint)


replaced: list[str] = []
"""The mapped files that are on another disk than at the checkpoint, and hold something else."""


def _read_map(mapping: Mapping, size_bytes: int, position: int, read: contents.Contents) -> mmap.mmap:
    assert mapping.path is not None
    with io.FileIO(contents.reopen(owned.find(mapping.path), read, os.O_RDONLY)) as file:
        memory = mmap.mmap(file.fileno(), size_bytes, access=mmap.ACCESS_READ, offset=mapping.offset)
    memory.seek(position)
    return memory


def _fingerprint(memory: mmap.mmap) -> bytes | None:
    return (
        digest((0, [b"N."], [memoryview(memory)], [])) if maps.MAX_BYTES < len(memory) <= _MAX_COMPARED_BYTES else None
    )


overwritten: list[str] = []
"""The mapped files that may hold more writes than the restored actor knows of, such as an unfinished call's."""


def _map(mapping: Mapping, size_bytes: int, position: int, fingerprint: bytes | None) -> mmap.mmap:
    assert mapping.path is not None
    maps.note_file(path := owned.find(mapping.path))
    with io.FileIO(path, "r+") as file:
        memory = mmap.mmap(file.fileno(), size_bytes, access=mmap.ACCESS_WRITE, offset=mapping.offset)
    has_no_view = size_bytes > maps.MAX_BYTES and path not in maps.put_back and not maps.can_protect()
    if has_no_view and (fingerprint is None or fingerprint != _fingerprint(memory)):
        overwritten.append(path)
    memory.seek(position)
    return memory


def _copied_map(data: Any, position: int) -> mmap.mmap:
    memory = mmap.mmap(-1, len(data))
    memory.write(data)
    memory.seek(position)
    return memory


def _closed_map() -> mmap.mmap:
    with mmap.mmap(-1, 1) as memory:
        return memory
