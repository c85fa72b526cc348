"""A work item's own files in its checkpoints, be those pickles or images.

A checkpoint holds a chain of links, each with the blocks that had changed since the one before. All but the last few
are objects in the store, which later checkpoints share. A restore makes again what is lost, and writes over nothing.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import os
import posix
import stat
import time
from collections.abc import Iterator
from pathlib import PurePath
from typing import TYPE_CHECKING, NamedTuple

from upwell._core.recording import unrecorded
from upwell._native import ObjectRef, OwnFiles, adopt
from upwell._worker.checkpoint import dates
from upwell._worker.effects.files import former_inodes, handles, maps
from upwell._worker.effects.processes import child_changes, segments
from upwell._worker.replay import (
    contents,
    contested_files,
    disks,
    file_marks,
    logs,
    lost_folders,
    made,
    native_reads,
    owned,
    twins,
    volumes,
)

if TYPE_CHECKING:
    from upwell._native import FileEntry

_INLINE_BYTES = 64 << 10
_LINK_BYTES = 16 << 20
_MAX_SHORT_LINKS = 16
"""So many in a row are joined."""
_WASTE_RATIO = 3
"""A new chain is begun once the old is this many times as large as that would be."""
_MEMBERS_TRUSTED_S = 10.0
_NO_ROOM_REST_S = 600.0
_MAX_FORMER_FILES = 4096
_DISTINCT_MARKS = 16

_Stamp = tuple[int, int, int, int]
"""A file's inode, birth, size and date."""


class Saved(NamedTuple):
    work_item: str
    links: list[bytes]
    """The IDs of those in the store."""
    tail: bytes
    paths: dict[str, bool]
    """Those that are carried and that the work item has made itself, each with whether all in it is the work item's
    too."""
    unique: set[str]
    mounts: dict[str, disks.Disk]
    temporary: list[str]
    displaced: dict[str, str]
    appended: dict[str, int]
    former: list[_Stamp]
    tracker: tuple[int, bytes] | None
    folders: tuple[str, ...] = ()
    """See `owned.folders`."""
    logs: dict[str, logs.Saved] | None = None
    listed: dict[str, bool] | None = None
    """See `twins.listed`."""
    life: str = ""
    stocked: dict[str, lost_folders.Stock] | None = None
    """See `lost_folders.stocked`."""
    working_folder: str = ""
    """If it is, or lies in, one of those."""
    inodes: dict[str, former_inodes.Identity] | None = None
    """What the work item has been told of those that are carried."""
    contested: dict[str, disks.Disk] | None = None
    """See `contested_files.known`."""
    stay: volumes.Stay | None = None
    plain_logs: frozenset[str] | None = None
    """See `owned.plain_logs`. Until format 39, all that are in `appended` were taken for such."""


class Outcome(NamedTuple):
    """What a restore has done."""

    rebuilt: list[str]
    displaced: dict[str, str]
    newly_displaced: list[str]
    in_place: dict[str, bool]
    """Every path of the checkpoint's that has the work item's own file here, with whether all in it is the work item's
    too."""
    unique: set[str]
    appended: dict[str, int]
    former: list[_Stamp]
    starts_over: bool

    def substitutes(self) -> list[tuple[str, str]]:
        return [(path, self.displaced[path]) for path in self.newly_displaced]


class _NoRoomError(OSError):
    pass


class _Link(NamedTuple):
    ref: ObjectRef[bytes]
    size_bytes: int


class _Chain:
    def __init__(self) -> None:
        OwnFiles.begin_chain()
        self.work_item = owned.work_item_name()
        self.links: list[_Link] = []
        self.tail = b""
        self.marked: set[str] = set()

    def is_wasteful(self) -> bool:
        size_bytes = sum(link.size_bytes for link in self.links) + len(self.tail)
        return size_bytes > _WASTE_RATIO * OwnFiles.whole_bytes() + _INLINE_BYTES

    def extend(self) -> None:
        while link := OwnFiles.next_link(_LINK_BYTES):
            self.tail += link
            if len(self.tail) > _INLINE_BYTES:
                self._store_tail()

    def _store_tail(self) -> None:
        last = self.links[-_MAX_SHORT_LINKS:]
        if len(last) == _MAX_SHORT_LINKS and sum(link.size_bytes for link in last) < _LINK_BYTES:
            self.tail = b"".join([*(contents.fetch(link.ref) for link in last), self.tail])
            del self.links[-_MAX_SHORT_LINKS:]
        if (ref := contents.store(self.tail)) is None:
            raise _NoRoomError
        self.links.append(_Link(ref, len(self.tail)))
        self.tail = b""


_chain: _Chain | None = None
_former: list[_Stamp] = []
"""What the work item has left on other disks. It may come back to one."""
_mounts: dict[str, disks.Disk] = {}
"""As of the last checkpoint."""
_inodes: dict[str, former_inodes.Identity] = {}
_stay: volumes.Stay | None = None
"""Likewise."""
_refused: tuple[int, float] | None = None
"""The size of the last files that found no room, and until when that is taken to hold."""
_is_alone: tuple[bool, float] | None = None


def end_task() -> None:
    global _chain, _refused, _stay
    _chain = _refused = _stay = None
    _former.clear()
    _inodes.clear()


def refs() -> list[ObjectRef[bytes]]:
    """What the last `save` needs kept."""
    return [link.ref for link in _chain.links] + logs.refs() if _chain else []


def may_be_ahead() -> bool:
    """Whether an actor's files may have the changes of calls that it has yet to replay. A checkpoint would carry those
    to another disk, where they would be made a second time."""
    if not volumes.may_have_more or OwnFiles.is_empty():
        return False
    with unrecorded(), native_reads.unseen():
        mounts = disks.mounts().items()
        kept = {it: disk if _is_private(it, disk) and not volumes.is_rebuilt(disk) else () for it, disk in mounts}
        return any(disks.disk_among(kept, path) for path, _ in OwnFiles.paths())


def save() -> Saved | None:
    global _chain, _mounts, _inodes, _stay
    with unrecorded(), native_reads.unseen():
        _inodes, _stay = {}, None
        if OwnFiles.is_empty() and not owned.folders and logs.is_empty() and not lost_folders.stocked:
            _chain = None
            return None
        owned.note_use()
        appended = _disown_shared_logs()
        _mounts, temporary = disks.mounts(), disks.temporary_folders()
        chain, _chain = _chain, None  # If this fails, the next begins another.
        if chain is None or chain.work_item != owned.work_item_name() or chain.is_wasteful():
            chain = _Chain()
        private = {point: disk if _is_private(point, disk) else () for point, disk in _mounts.items()}
        at_risk = {point: bool(disk) for point, disk in private.items()} | dict.fromkeys(disks.working_copies(), True)
        OwnFiles.look(at_risk, temporary)
        _extend(chain)
        lines = logs.save(lambda path: bool(disks.disk_among(private, disks.place_of(path))))
        _mark(chain.work_item, (carried := set(OwnFiles.carried())) - chain.marked - appended.keys())

        def is_at_risk(folder: str) -> bool:
            return bool(disks.disk_among(private, os.path.join(folder, "*")))

        folders_at_risk = tuple(filter(is_at_risk, map(os.path.realpath, list(owned.folders))))
        stocked = {it: stock for it, stock in lost_folders.stocked.copy().items() if is_at_risk(it)}
        if volumes.take_news():  # A replay syncs nothing that it makes again, and may have moved it since.
            made.note_open(carried)
        _stay = volumes.save(_mounts, folders_at_risk)
        if not (carried or lines or folders_at_risk or stocked):
            return None
        chain.marked, owned.life = carried, owned.life or os.urandom(4).hex()
        _chain, links = chain, [link.ref._id for link in chain.links]
        paths = {path: is_tree for path, is_tree in OwnFiles.paths() if path in carried}
        _inodes = former_inodes.told_of(carried)
        return Saved(
            work_item=chain.work_item,
            links=links,
            tail=chain.tail,
            paths=paths,
            unique=owned.unique & carried,
            mounts=_mounts,
            temporary=temporary,
            displaced=dict(owned.displaced) if owned.has_displaced() else {},
            appended=appended,
            former=list(_former),
            tracker=segments.tracker(),
            folders=folders_at_risk,
            logs=lines,
            life=owned.life,
            listed={path: it for path, it in twins.listed.copy().items() if path in carried},
            stocked=stocked,
            working_folder=lost_folders.working_folder_within(stocked),
            inodes=_inodes,
            contested=dict(contested_files.known),
            stay=_stay,
            plain_logs=frozenset(owned.plain_logs),
        )


def _mark(work_item: str, paths: set[str]) -> None:
    """Native code's files have had no mark so far. That changes their dates, which must keep their order."""
    unmarked = []
    for path in paths:
        owned.note_folder_of(path)
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.lstat(path)).st_mode) and not (
                owned.is_adopted(path) or owned.is_marked(path, work_item)
            ):
                unmarked.append((status.st_ctime_ns, path))
    for path in dates.a_tick_apart(unmarked, _DISTINCT_MARKS):
        owned.mark(path, work_item)


def _extend(chain: _Chain) -> None:
    """What did not fit is not soon tried again, since it would fill the disks each time."""
    global _refused
    size_bytes = OwnFiles.listed_bytes()
    try:
        if _refused and size_bytes > _refused[0] // 2 and time.monotonic() < _refused[1]:
            raise _NoRoomError
        chain.extend()
    except _NoRoomError:
        if not _refused or time.monotonic() >= _refused[1] or size_bytes <= _refused[0] // 2:
            _refused = size_bytes, time.monotonic() + _NO_ROOM_REST_S
        chain.links.clear()
        raise _NoRoomError(f"the disks have no room for the {size_bytes >> 20} MB of files that it has made") from None


def not_carried(saved: Saved | None, paths: list[str]) -> list[str]:
    """Of these, for the checkpoint that has just been saved."""
    carried = {*OwnFiles.carried(), *saved.displaced, *map(disks.place_of, saved.logs or ())} if saved else ()
    return [path for path in paths if not carried or disks.place_of(path) not in carried]


def _disown_shared_logs() -> dict[str, int]:
    """Returns what is known of the other logs."""
    child_changes.note_logs()
    for path, size_bytes in _sizes_of_logs():
        child_changes.note_logs()  # A child may have added more since.
        if path in owned.appended and size_bytes > owned.appended[path] + handles.appended_bytes(path):
            del owned.appended[path]
            owned.plain_logs.discard(path)
            OwnFiles.remove(path)
            owned.unmark(path)
    return dict(owned.appended)


def _sizes_of_logs() -> Iterator[tuple[str, int]]:
    for path in list(owned.appended):
        with contextlib.suppress(OSError):
            yield path, os.stat(path).st_size


def _is_private(point: str, disk: disks.Disk) -> bool:
    """Whether other nodes lack it. Those of one host have one root, which could be lost only with all of their logs."""
    global _is_alone
    if not disk or point != os.sep:
        return bool(disk)
    if _is_alone is None or (_is_alone[0] and time.monotonic() > _is_alone[1]):
        hosts = {node["host"] for node in contents.apart(contents.session.describe)}
        _is_alone = len(hosts) == 1, time.monotonic() + _MEMBERS_TRUSTED_S
    return not _is_alone[0]


def put_back(saved: Saved) -> Outcome:
    """Before anything of the work item's runs, or has a file opened for it."""
    global _stay

    def links() -> Iterator[bytes]:
        yield from (contents.fetch(adopt(link)) for link in saved.links)
        yield saved.tail

    with unrecorded():
        if saved.tracker:
            segments.end_tracker(*saved.tracker)
        owned.displaced.clear()
        _stay = saved.stay or volumes.Stay(saved.mounts, saved.folders)
        listing = {path: entry for link in links() for path, entry in OwnFiles.entries(link)}
        restore = _Restore(saved, _stay, {path: entry for path, entry in sorted(listing.items()) if entry})
        try:
            restore.set_aside_stale()
            restore.make_places()
            for link in links() if restore.drafts else ():
                OwnFiles.apply(link, restore.drafts)
            outcome = restore.finish()
            logs.load(saved.logs or {})
            lost_folders.load(saved.stocked or {}, saved.working_folder)
            owned.life = saved.life
            owned.plain_logs.update(restore.plain_logs)
            _inodes.update(saved.inodes or {})
            contested_files.known.update(saved.contested or {})
            twins.listed.update(saved.listed or {})
            owned.folders.update(dict.fromkeys(saved.folders))
            return outcome
        finally:
            for draft in restore.drafts.values():
                with contextlib.suppress(FileNotFoundError):
                    os.remove(draft)


class _Restore:
    def __init__(self, saved: Saved, stay: volumes.Stay, listing: dict[str, FileEntry]) -> None:
        self._saved, self._listing = saved, listing
        self._appended = frozenset(map(disks.real_path, saved.appended))
        """Until format 39 their paths might lead through links, and an image of then must be given them so."""
        self.plain_logs = self._appended if saved.plain_logs is None else saved.plain_logs
        self._stamped = {it for it in saved.mounts.values() if it and stay.is_stamped(it, saved.work_item)}
        if disks.is_debugging():
            self._stamped.clear()
        owned.starts_over |= bool(self._stamped)
        self._made: dict[str, str] = {}
        """By the path that it had, where each is made again."""
        self._in_place: set[str] = set()
        self._newly_displaced: list[str] = []
        self._hidden_in = functools.cache(_hidden_in)
        self.drafts: dict[str, str] = {}
        """A file is given its name only once it is whole, and only if that is still free."""
        self._first_names: dict[tuple[disks.Disk, _Stamp], str] = {}
        self._links: dict[str, str] = {}
        """Each later name of a file that has several, with the first."""
        self._logs: set[str] = set()
        """Those whose paths are taken."""

    def set_aside_stale(self) -> None:
        """What an earlier attempt left on this disk, and the work item has since moved or removed on another."""
        own = (path for path, entry in self._listing.items() if stat.S_ISDIR(entry.mode))
        in_use = {*self._listing, *self._saved.folders, *(self._saved.logs or ())}
        in_use |= {str(folder) for path in in_use for folder in PurePath(path).parents}
        for folder in {*self._saved.folders, *own}:
            within = os.path.join(folder, "*")
            if disks.is_folder(folder) and self._is_on_another_disk(within):
                for path in {os.path.join(folder, name) for name in _names_in(folder)} - in_use:
                    if not owned.is_hidden(path, folder) and self._is_all_its_own(path):
                        owned.set_aside(path, self._saved.work_item, self._listing)

    def _is_on_another_disk(self, path: str) -> bool:
        """Or on one that may as well be, since a replay has been catching up there."""
        return (disk := disks.disk_among(self._saved.mounts, path)) in self._stamped or disks.is_lost(path, disk)

    def _is_all_its_own(self, path: str) -> bool:
        within = (os.path.join(folder, name) for folder, *names in os.walk(path) for name in itertools.chain(*names))
        is_marked = owned.is_marked(path, self._saved.work_item, by_name=True)
        is_marked &= not owned.is_made_after(path, self._saved.life)
        return is_marked and all(owned.maker_of(it) in (None, self._saved.work_item) for it in within)

    def make_places(self) -> None:
        for path, entry in self._listing.items():
            segments.take_back(path, entry.inode, entry.born_ns)
            found = _stamp_of(self._place_for(path))
            is_same = found and found[:2] == (entry.inode, entry.born_ns) and not self._is_in_clone(path, entry, found)
            if is_same and not self._may_be_ahead(path, entry):
                self._in_place.add(path)
            elif self._is_lost(path, entry, is_absent=found is None):
                self._make(path, entry, found)

    def _may_be_ahead(self, path: str, entry: FileEntry) -> bool:
        is_stamped = bool(self._stamped) and disks.disk_among(self._saved.mounts, path) in self._stamped
        is_own_file = is_stamped and stat.S_ISREG(entry.mode) and owned.is_marked(path, self._saved.work_item)
        return is_own_file and not self._is_shared_log(path)

    def _is_shared_log(self, path: str) -> bool:
        """Whether others may have added to what is here, even if it was the work item's own."""
        if path not in self._appended or path in self._saved.unique:
            return False
        is_plain = path in self.plain_logs and (self._saved.plain_logs is None or owned.was_plain_log(path))
        return is_plain or not owned.is_marked(path, self._saved.work_item)

    def _is_in_clone(self, path: str, entry: FileEntry, found: _Stamp) -> bool:
        """Disks that were made from one image have the same inodes."""
        is_older = stat.S_ISREG(entry.mode) and found[3] < entry.modified_ns
        return is_older and disks.is_another(path, disks.disk_among(self._saved.mounts, path))

    def _place_for(self, path: str) -> str:
        """Its folder may have been displaced."""
        folder, name = os.path.split(path)
        return os.path.join(self._made.get(folder, folder), name)

    def _is_lost(self, path: str, entry: FileEntry, *, is_absent: bool) -> bool:
        """If not, it has been removed or replaced since, by the work item or by another, and so it stays."""
        folder = os.path.dirname(path)
        if disks.is_debugging():  # With a private view of the disks, it is given what it would otherwise miss.
            return is_absent and not disks.is_guarded and not segments.is_segment(path)
        if folder in self._made or self._is_on_another_disk(path):
            return True
        if self._was_set_aside(path, entry):
            return True
        if entry.is_mapped:
            return is_absent or segments.is_segment(path)
        if is_absent and disks.is_unpacked_since(path, entry.born_ns):
            return True
        return is_absent and folder in self._saved.temporary and disks.is_emptied(folder, entry.born_ns)

    def _was_set_aside(self, path: str, entry: FileEntry) -> bool:
        """By a replay that had begun to make it again, and was given up for an output snapshot in reserve."""
        prefix = os.path.basename(owned.hidden_name(path, self._saved.work_item)) + "-"
        folders = map(str, PurePath(path).parents)
        places = (os.path.join(it, name) for it in folders for name in self._hidden_in(it) if name.startswith(prefix))
        return any(found and found[:2] == (entry.inode, entry.born_ns) for found in map(_stamp_of, places))

    def _make(self, path: str, entry: FileEntry, found: _Stamp | None) -> None:
        is_folder = stat.S_ISDIR(entry.mode)
        if found and self._is_shared_log(path):
            self._logs.add(path)
        elif found and self._is_left_over(path, found, is_folder=is_folder):
            owned.set_aside(path, self._saved.work_item)
        elif (
            found
            and is_folder
            and (self._saved.listed or {}).get(path)
            and twins.is_anothers(path, self._saved.work_item)
        ):
            os.mkdir(self._displace(path), 0o700)
            return
        elif found and is_folder and os.path.isdir(path):
            self._in_place.add(path)
            return  # It may have the files of others too.
        place = self._made[path] = self._place_for(path)
        lost_folders.make(folder := os.path.dirname(place))
        if place != path:  # An image may have it open.
            self._newly_displaced.append(path)
            owned.displaced[path] = place
        first = self._first_names.setdefault((disks.disk_among(self._saved.mounts, path), _stamp(entry)), path)
        if stat.S_ISREG(entry.mode) and first != path:
            self._links[path] = first
        elif stat.S_ISREG(entry.mode):
            self.drafts[path] = os.path.join(folder, f".upwell-draft-{os.urandom(8).hex()}")
            os.close(os.open(self.drafts[path], os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))
        elif is_folder:
            with contextlib.suppress(FileExistsError):
                os.mkdir(place, 0o700)
        else:
            os.symlink(entry.target or "", self._displace(path) if disks.exists(place) else place)
            owned.mark(self._made[path], self._saved.work_item)

    def _is_left_over(self, path: str, found: _Stamp, *, is_folder: bool) -> bool:
        """Whether what has the path here is the work item's own, from another attempt."""
        if path in self._saved.displaced.values() or path in self._saved.unique:
            return True
        return not is_folder and (found in self._saved.former or owned.is_marked(path, self._saved.work_item))

    def _displace(self, path: str) -> str:
        self._newly_displaced.append(path)
        self._made[path] = owned.displace(path, self._saved.work_item)
        return self._made[path]

    def finish(self) -> Outcome:
        for path, draft in self.drafts.items():
            owned.mark(draft, self._saved.work_item, path)
            if path in self.plain_logs:
                file_marks.put(file_marks.PLAIN_LOG, draft, path)
            disks.flush(draft)
        for path in (*self.drafts, *self._links):
            self._name(path, self.drafts[self._links.get(path, path)])
        for draft in self.drafts.values():
            os.remove(draft)
        self._set_dates()
        places = list(self._made.values())
        OwnFiles.sync([os.path.dirname(place) for place in places])
        left = [_stamp(self._listing[path]) for path in self.drafts]
        former, displaced = [*self._saved.former, *left][-_MAX_FORMER_FILES:], self._saved.displaced | owned.displaced
        in_place = {path: self._saved.paths.get(path, False) for path in (*self._in_place, *places)}
        unique, appended = self._saved.unique, self._saved.appended
        return Outcome(places, displaced, self._newly_displaced, in_place, unique, appended, former, owned.starts_over)

    def _name(self, path: str, draft: str) -> None:
        if path in self._logs:
            with contextlib.suppress(FileNotFoundError):
                os.remove(carried := logs.carried_name(self._made.pop(path), self._saved.work_item))
            os.link(draft, carried)
            return
        self._follow_database(path)
        try:
            os.link(draft, self._made[path])
        except FileExistsError:
            if self._listing[path].is_mapped and not segments.is_segment(path) and _are_equal(draft, path):
                self._in_place.add(path)  # Each machine has a copy of it.
            else:
                os.link(draft, self._displace(path))

    def _follow_database(self, path: str) -> None:
        """A journal lies beside its database, which has been named by now. One that is there already is of no other."""
        database = path.rpartition("-")[0]
        if (suffix := path[len(database) :]) not in owned.JOURNAL_SUFFIXES or database in self._in_place:
            return
        if database in self._made and owned.may_be_database(self._made[database]):
            if self._made[path] != (place := self._made[database] + suffix):
                self._newly_displaced.append(path)
                self._made[path] = owned.displaced[path] = place
            if disks.exists(place):
                owned.set_aside(place, self._saved.work_item)

    def _set_dates(self) -> None:
        entries = {self._made[path]: self._listing[path] for path in self._made.keys() - self._in_place}

        def change(place: str) -> None:
            if stat.S_ISDIR((entry := entries[place]).mode):
                owned.mark(place, self._saved.work_item)
            os.utime(place, ns=(entry.modified_ns, entry.modified_ns), follow_symlinks=False)
            if not stat.S_ISLNK(entry.mode):
                os.chmod(place, stat.S_IMODE(entry.mode))

        dates.change_in_order([(entry.changed_ns, place) for place, entry in entries.items()], change)


def _names_in(folder: str) -> list[str]:
    with contextlib.suppress(OSError):
        return posix.listdir(folder)
    return []


def _hidden_in(folder: str) -> list[str]:
    return list(filter(owned.is_hidden, _names_in(folder)))


def _stamp(entry: FileEntry) -> _Stamp:
    return entry.inode, entry.born_ns, entry.size_bytes, entry.modified_ns


def _stamp_of(path: str) -> _Stamp | None:
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        return status.st_ino, disks.birth_of(path) or 0, status.st_size, status.st_mtime_ns
    return None


def _are_equal(one: str, other: str) -> bool:
    import filecmp

    with contextlib.suppress(OSError):
        return not os.path.islink(other) and filecmp.cmp(one, other, shallow=False)
    return False


def take_back(outcome: Outcome) -> None:
    """The work item cannot be restored here after all."""
    logs.load({})
    with unrecorded():
        for place in reversed(outcome.rebuilt):
            with contextlib.suppress(OSError):
                os.rmdir(place) if disks.is_folder(place) else os.remove(place)


def go_on(outcome: Outcome | None) -> None:
    """In the process that runs the work item from now on."""
    owned.former_life, owned.life = owned.life, ""
    with unrecorded():
        for path, _ in OwnFiles.paths():
            if disks.is_lost(path, disks.disk_among(_mounts, path)):
                OwnFiles.remove(path)
        for noted in owned.rebuilt, owned.displaced, maps.put_back:
            noted.clear()
        owned.begin_recovery()
        if _stay:
            volumes.resume(_stay, owned.work_item_name())
        OwnFiles.set_displaced(outcome.displaced if outcome else {})
        OwnFiles.set_rebuilt(outcome.rebuilt if outcome else [])
        if outcome is None:
            owned.starts_over = False
            return
        for path, is_tree in outcome.in_place.items():
            OwnFiles.add(path, is_tree=is_tree)
        owned.note_use()
        owned.rebuilt.update(outcome.rebuilt)
        owned.displaced.update(outcome.displaced)
        owned.appended.update({disks.real_path(path): size for path, size in outcome.appended.items()})
        for path, told in _inodes.items():
            with contextlib.suppress(OSError):
                if (place := owned.find(path)) in outcome.in_place:
                    former_inodes.keep(told, os.lstat(place))
        logs.go_on()
        for path, size_bytes in _sizes_of_logs():  # Its last attempt may have added more than the checkpoint knows of.
            owned.appended[path] = max(owned.appended.get(path, 0), size_bytes - handles.appended_bytes(path))
        owned.unique.update(outcome.unique)
        maps.put_back.update(outcome.rebuilt)
        _former[:], owned.starts_over = outcome.former, outcome.starts_over
        for path in outcome.newly_displaced:
            is_journal = path.endswith(owned.JOURNAL_SUFFIXES) and path.rpartition("-")[0] in outcome.displaced
            if os.path.dirname(path) not in outcome.displaced and not is_journal:
                owned.warn_of_displacement(path)
        for link in filter(os.path.islink, outcome.rebuilt if outcome.newly_displaced else ()):
            owned.redirect_link(link)
        for path in filter(segments.is_segment, [*outcome.rebuilt, *outcome.in_place]):
            segments.sign(path)
        for path in outcome.rebuilt if _mounts else ():
            if segments.is_segment(path) and disks.is_lost(path, disks.disk_among(_mounts, path)):
                segments.warn_of_move(path)
