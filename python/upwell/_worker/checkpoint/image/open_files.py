"""Files that are open for both reading and writing. An image holds those that this module answers for.

A restored process would find its own later writes in such a file. That does no harm if what it reads there is recorded,
as it is through a `Handle`. And a file that has no path ends with its process, so it can travel in memory.
A writable map is held only between an actor's calls, and a plain one has an image with each reply.
"""

from __future__ import annotations

import collections
import contextlib
import fcntl
import io
import os
import re
import stat
from typing import NamedTuple

from upwell._core import procfs, script_files
from upwell._core.process import process, thread
from upwell._core.recording import unrecorded
from upwell._native import ChildMaps, ProtectedMaps, Recorder, open_descriptors
from upwell._worker.checkpoint.image import locked_files
from upwell._worker.checkpoint.image.locked_files import MAX_CARRIED_BYTES, Identity, is_database
from upwell._worker.effects.files import handles, maps, real_files
from upwell._worker.effects.processes import segments
from upwell._worker.effects.sqlite import open_databases
from upwell._worker.replay import disks, made, native_reads, owned

_IN_MEMORY = "/memfd:"
_STORE = "/memfd:upwell-store (deleted)"
"""The node's, which the session sees to."""
_REMOVED = b" (deleted)"
_STAND_IN = b"/memfd:shared-stand-in"
"""What a restore makes of a removed file."""
_WRITABLE_MAP = re.compile(rb"^(\w+)-(\w+) rw-s \S+ (\S+ \d+) +(.*)$", re.MULTILINE)

_mapped_files: set[bytes] = set()
"""Each by its device and inode, since it may be renamed."""


class _File(NamedTuple):
    descriptor: int
    path: str
    status: os.stat_result
    flags: int
    position: int
    is_inheritable: bool


def _regions() -> list[tuple[bytes, bytes, bytes, bytes]]:
    regions = _WRITABLE_MAP.findall(b"\n".join(it for it in ChildMaps.table().split(b"\n") if b" rw-s " in it))
    aliases = {alias for _, _, alias in ProtectedMaps.all()}
    _mapped_files.intersection_update(file for _, _, file, _ in regions)
    _mapped_files.update(file for start, _, file, name in regions if int(start, 16) in aliases or _STAND_IN in name)
    return regions


def inodes_of_removed_maps() -> list[int]:
    regions = _regions() if maps.has_any() or _mapped_files else ()
    return [int(file.split()[1]) for _, _, file, name in regions if file in _mapped_files and name.endswith(_REMOVED)]


def writable_maps() -> dict[str, int]:
    """Python's, each with its size."""
    found: dict[str, int] = {}
    for start, end, file, name in _regions():
        if ((path := os.fsdecode(name)) in maps.paths or file in _mapped_files) and os.path.exists(path):
            maps.paths.add(path)
            _mapped_files.add(file)
            found[path] = max(found.get(path, 0), int(end, 16) - int(start, 16))
    return found


def _removed_maps(files: list[_File], doomed: list[str]) -> tuple[list[_File], list[_File]]:
    """The descriptors of those that have no path, or will have none once the `doomed` have gone. First come those that
    are reached by one map alone, and so may as well be private memory."""
    gone = {
        int(start, 16) for start, _, _, name in _regions() if name.endswith(_REMOVED) or os.fsdecode(name) in doomed
    }
    for address in (address for address, _, alias in ProtectedMaps.all() if alias in gone):
        ProtectedMaps.release(address)
    names = [os.fsdecode(name) for _, _, file, name in _regions() if file in _mapped_files]
    paths = [it.path for it in files]
    removed = [it for it in files if it.path in names and it.status.st_nlink == (it.path in doomed)]
    alone = [it for it in removed if names.count(it.path) == paths.count(it.path) == 1]
    alone = [it for it in alone if not handles.find(it.descriptor) and not it.path.startswith(_IN_MEMORY)]
    return alone, [it for it in removed if it not in alone]


def _opened(access: int) -> list[_File]:
    files, listed = [], (it for it in open_descriptors() if it.flags & os.O_ACCMODE == access)
    for descriptor in (it.number for it in listed if it.path.startswith("/") and it.path != _STORE):
        with contextlib.suppress(OSError):
            flags, status = fcntl.fcntl(descriptor, fcntl.F_GETFL), os.fstat(descriptor)
            if descriptor > 2 and flags & os.O_ACCMODE == access and stat.S_ISREG(status.st_mode):
                path, position = os.readlink(procfs.link_to(descriptor)), os.lseek(descriptor, 0, os.SEEK_CUR)
                flags &= os.O_ACCMODE | os.O_APPEND | os.O_SYNC
                files.append(_File(descriptor, path, status, flags, position, os.get_inheritable(descriptor)))
    return [it for it in files if not script_files.is_one(it.path)]  # A script's `Output` sees to those.


def _logs() -> list[_File]:
    """An image has no copy of these. One that is the work item's own travels as that, and any other is each machine's
    own."""
    return [it for it in _opened(os.O_WRONLY) if it.flags & os.O_APPEND and it.status.st_nlink and _is_recorded(it)]


def _spools() -> list[_File]:
    """The descriptors of a file that has no name, and that several handles have open."""
    users = [it for it in map(handles.find, list(handles.by_descriptor)) if it and it.has_nameless_file()]
    inodes = collections.Counter(it.inode for it in users)
    descriptors = {it.descriptor for it in users if inodes[it.inode] > 1}
    modes = (os.O_RDONLY, os.O_WRONLY, os.O_RDWR) if descriptors else ()
    return [it for access in modes for it in _opened(access) if it.descriptor in descriptors]


def _is_recorded(file: _File) -> bool:
    return handles.find(file.descriptor) is not None and not locked_files.locks_of(file.descriptor)


def _sort() -> tuple[list[_File], list[_File]]:
    """Those that can be held, and the others. A map of Python's has a descriptor of its own."""
    files = _opened(os.O_RDWR)
    openings = collections.Counter((it.status.st_dev, it.status.st_ino) for it in files)
    held = [it for it in files if _can_be_held(it, openings[it.status.st_dev, it.status.st_ino])]
    return held, [it for it in files if it not in held]


def _can_be_held(file: _File, openings: int) -> bool:
    try:
        if b"\nlock:" in procfs.read(f"fdinfo/{file.descriptor}"):
            return False
    except FileNotFoundError:  # Another thread has closed it.
        return False
    if file.status.st_nlink and is_database(file.descriptor):
        return True
    is_recorded = handles.find(file.descriptor) is not None
    if file.status.st_nlink or openings > 1:
        return is_recorded and openings == 1
    is_small = file.status.st_size <= MAX_CARRIED_BYTES or not file.status.st_blocks
    return is_small and (is_recorded or not file.path.startswith(_IN_MEMORY))  # That may be another process's too.


class OpenFiles:
    def __init__(self) -> None:
        self.rewritten: list[handles.Handle] = []
        """Those that were open at the last image, and to which a replay from it makes native code's writes again."""
        self.paths: list[str] = []
        """Of those that the last image needs in place."""
        self.databases: list[str] = []
        """Even a copy of one of these would not do, since SQLite knows its file by the inode."""
        self.maps: dict[str, int] = {}
        """The writable ones that the last image has. It holds none in the middle of a call, but ahead of a removal."""
        self.attached: dict[str, str] = {}
        """Those of them that are other work items' segments, and come back with those."""
        self.identities: dict[str, Identity | None] = {}
        self.removed_maps: list[str] = []
        """Those that have no file any more, and travel in it as memory."""
        self.removed_files: list[int] = []
        """The inodes of those that travel as files in memory, since they are reached in several ways."""
        self.doomed: list[str] | None = None
        """While an image is taken ahead of a removal or a move: the maps' files that will be gone."""
        self._authors: list[handles.Handle] = []
        self._saved: list[tuple[_File, handles.Handle | None, bytes]] = []

    def have_maps_outrun_image(self) -> bool:
        """Whether a replay from it could find its own writes in one, or miss a file that it needs."""
        with unrecorded(), native_reads.unseen():
            return bool(self.maps or writable_maps())

    def has_closed_rewritten(self) -> bool:
        """If so, such a replay might write over a later version of the file."""
        return any(handles.by_descriptor.get(it.descriptor) is not it for it in self.rewritten)

    def has_lost_map(self) -> bool:
        """Whether a file that the last image needs is no longer at its path."""
        with unrecorded(), native_reads.unseen():
            return any(Identity.of(path) != identity for path, identity in self.identities.items())

    def before_snapshot(self) -> list[int]:
        Recorder.await_appends()
        handles.note_snapshot()
        actor, (held, others) = process.actor, _sort()
        self.rewritten = [it for it in handles.placed_writers() if it._is_rewritten]
        is_between_calls = bool(actor and (thread.run is None or actor.is_replying))
        # Within a step, native code may be about to read what it has written.
        self._authors = [it for it in handles.placed_writers() if it.is_plain_output()]
        self._authors += [it for it in self.rewritten if is_between_calls and it not in self._authors]
        for handle in (*self._authors, *(self.rewritten if actor else ())):
            handle.is_in_image = True
        removed, shared, self.maps = list[_File](), list[_File](), {}
        if actor and (maps.has_any() or any(not it.status.st_nlink for it in (*held, *others))):
            maps.overlapping.end_views()
            if self.doomed is not None:
                maps.end_protection()
            mapped, (removed, shared) = writable_maps(), _removed_maps([*held, *others], self.doomed or [])
            if thread.run is None or actor.is_replying or self.doomed is not None:
                gone = {it.path for it in (*removed, *shared)}
                self.maps = {path: size for path, size in mapped.items() if path not in gone}
        shared += [it for it in _spools() if it.descriptor not in [each.descriptor for each in (*shared, *removed)]]
        self.removed_files = [it.status.st_ino for it in shared]
        self.identities = {path: Identity.of(path) for path in self.maps}
        self.removed_maps, held = [it.path for it in removed], [it for it in held if it not in removed + shared]
        held += [it for it in others if it.path in self.maps and not locked_files.locks_of(it.descriptor)]
        self.attached = segments.attached(self.maps)
        for path in self.maps:
            if not segments.is_segment(path):  # A copy of another's would part the two in silence.
                owned.note_map(path)
        self._saved = [(it, handles.find(it.descriptor), _secure(it)) for it in (*held, *_logs())]
        self.paths = [it.path for it in held if it.status.st_nlink and it.path not in self.attached]
        self.databases = [it.path for it in held if it.status.st_nlink and is_database(it.descriptor)]
        self._saved += [(it._replace(status=_without_links(it.status)), None, b"") for it in removed]
        self._saved += [
            (it._replace(status=_without_links(it.status)), handles.find(it.descriptor), b"") for it in shared
        ]
        return [it.descriptor for it, _, _ in self._saved]

    def after_snapshot(self, *, is_restored: bool) -> None:
        saved, self._saved, copies = self._saved, [], []
        if not is_restored:
            handles.end_snapshot()
        moved = _follow_maps(self.identities) if is_restored and self.maps else {}
        for other in list(handles.by_descriptor.values()) if is_restored and owned.rebuilt else ():
            if other.path and owned.is_rebuilt(other.path) and all(other is not it for _, it, _ in saved):
                other.note_reopening(is_gone=False)
        for file, handle, contents in saved if is_restored else ():
            if not file.status.st_nlink and not fcntl.fcntl(file.descriptor, fcntl.F_GETFL) & os.O_PATH:
                continue  # It has come back with all that share it.
            try:
                path = moved.get(file.path) or owned.find(file.path)
                opened, is_gone = _reopen(file._replace(path=path), contents), False
            except OSError:  # A call that is about to be replayed may have moved it.
                opened, is_gone = handles.placeholder(file.status.st_size), True
            os.lseek(opened, *((0, os.SEEK_END) if owned.is_log(file.flags) else (file.position, os.SEEK_SET)))
            os.dup2(opened, file.descriptor, inheritable=file.is_inheritable)
            os.close(opened)
            if handle:
                handle.note_reopening(is_gone=is_gone)
            elif file.path in self.databases and not is_gone and os.fstat(file.descriptor).st_ino != file.status.st_ino:
                copies.append(path)
        authors, self._authors = self._authors, []
        for author in authors if is_restored else ():
            author.spare_later_version()
        if copies:
            open_databases.follow_copies(copies)


def _without_links(status: os.stat_result) -> os.stat_result:
    return os.stat_result((*status[:3], 0, *status[4:]))


def _follow_maps(identities: dict[str, Identity | None]) -> dict[str, str]:
    """Where a restore has found their files."""
    now = {Identity.of(path): path for path in writable_maps()}
    return {path: now[identity] for path, identity in identities.items() if identity in now}


def _secure(file: _File) -> bytes:
    """Syncs one that has a path, and reads one that has none."""
    if file.status.st_nlink:
        made.sync_open(file.descriptor, file.path)
        return b""
    return os.pread(file.descriptor, file.status.st_size, 0) if file.status.st_blocks else b""


def _reopen(file: _File, contents: bytes) -> int:
    if file.status.st_nlink and owned.is_log(file.flags) and not disks.exists(file.path):
        absent = disks.absent(file.path)
        os.makedirs(os.path.dirname(file.path), exist_ok=True)
        log = os.open(file.path, file.flags | os.O_CREAT, stat.S_IMODE(file.status.st_mode))
        disks.note_put_back(absent)
        return log
    if file.status.st_nlink:
        return os.open(file.path, file.flags)
    is_in_memory = file.path.startswith(_IN_MEMORY)
    opened = handles.placeholder() if is_in_memory else real_files.nameless_file(os.path.dirname(file.path))
    with io.BufferedWriter(io.FileIO(opened, "w", closefd=False)) as copy:
        copy.write(contents)
        copy.truncate(file.status.st_size)
    fcntl.fcntl(opened, fcntl.F_SETFL, file.flags)
    return opened
