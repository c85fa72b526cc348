"""What a recovery finds on each local volume, and so what it does with the changes that the log has.

- The work item was here at its checkpoint, or for its first change since. Its changes here are passed over. If later
  ones were made on another disk, the replay *catches up* with those, from the files as they were left.
- It was elsewhere. All is then *rebuilt*: whatever an earlier attempt has left here is set aside, and made again.

Nothing says how far a replay that was catching up had come. So it first leaves a *stamp*, which has the next rebuild.
See journal/a-change-of-disk.md.
"""

from __future__ import annotations

import contextlib
import dataclasses
import io
import itertools
import os
from collections.abc import Iterable
from pathlib import PurePath
from typing import NamedTuple

from upwell._core.process import process, thread
from upwell._native import OwnFiles
from upwell._worker.replay import disks, entropy, rebuilding

_MAX_STAMPS = 4
"""On one volume. The work item may go on to remove a folder that has one."""


@dataclasses.dataclass
class _Volume:
    is_rebuilt: bool
    folders: list[str] = dataclasses.field(default_factory=list)
    """Where a stamp is due, ahead of the next change that is made again."""


class Stay(NamedTuple):
    """What a checkpoint knows of the volumes."""

    mounts: dict[str, disks.Disk]
    folders: tuple[str, ...]
    """Those of others, in which the work item has made anything."""
    stamps: frozenset[bytes] = frozenset()
    """It has all that followed these."""
    unfinished: tuple[disks.Disk, ...] = ()
    """A replay was still making changes again on these."""

    def is_stamped(self, disk: disks.Disk, work_item: str) -> bool:
        """Whether the files there may be neither as it has them, nor as the log goes on to say."""
        return disk in self.unfinished or bool(_stamps_in(self.folders_on(disk), work_item) - self.stamps)

    def folders_on(self, disk: disks.Disk) -> list[str]:
        folders = (it for it in self.folders if disks.disk_among(self.mounts, os.path.join(it, "*")) == disk)
        return list(itertools.islice(folders, _MAX_STAMPS))


may_have_more = False
"""The actor has had no new call since its recovery, so the next may have logged changes."""
_volumes: dict[disks.Disk, _Volume] = {}
_known: set[bytes] = set()
_written: set[disks.Disk] = set()
"""Those on which this recovery has made changes again."""
_has_news = False


def reset() -> None:
    for noted in _volumes, _known, _written:
        noted.clear()


def has_rebuilt() -> bool:
    return any(it.is_rebuilt for it in list(_volumes.values()))


def is_rebuilt(disk: disks.Disk) -> bool:
    return disk in _volumes and _volumes[disk].is_rebuilt


def meet(path: str, disk: disks.Disk, work_item: str, *, is_foreign: bool) -> bool:
    """A replay has come to a change on this volume. Returns whether it has just found a stamp."""
    if disk in _volumes and (_volumes[disk].is_rebuilt or _volumes[disk].folders or disk in _written):
        return False
    above = [str(it) for it in PurePath(disks.place_of(path)).parents]
    if is_foreign:
        _volumes.setdefault(disk, _Volume(is_rebuilt=True))
        return False
    stamps = _stamps_in(above, work_item) - _known
    _known.update(stamps)
    others = (it for it in above if not OwnFiles.has(it) and disks.disk_of(os.path.join(it, "*")) == disk)
    _volumes[disk] = _Volume(bool(stamps), [] if stamps else list(itertools.islice(filter(disks.is_folder, others), 1)))
    return bool(stamps)


def prepare_change(disk: disks.Disk, work_item: str) -> None:
    """Ahead of one that is made again."""

    def stamp(path: str) -> None:
        with io.FileIO(path, "w") as file:
            file.write(token)
            disks.flush(file.fileno())
        disks.flush(os.path.dirname(path))

    global _has_news
    _has_news = True
    _written.add(disk)
    if (volume := _volumes.get(disk)) and volume.folders:
        _known.add(token := entropy.real_urandom(8))
        for path in (_stamp_in(folder, work_item) for folder in volume.folders):
            with contextlib.suppress(OSError):
                rebuilding.persist(path, lambda: stamp(path))  # noqa: B023
        volume.folders = []


def take_news() -> bool:
    """Whether any has been made again since this was last asked."""
    global _has_news
    has_news, _has_news = _has_news, False
    return has_news


def save(mounts: dict[str, disks.Disk], folders: tuple[str, ...]) -> Stay:
    is_amid_replay = may_have_more and (thread.run is None or thread.run.finished)
    return Stay(mounts, folders, frozenset(_known), tuple(_written) if is_amid_replay else ())


def resume(stay: Stay, work_item: str) -> None:
    """In a process that has been restored."""
    global may_have_more
    may_have_more = process.actor is not None
    reset()
    _known.update(stay.stamps)
    for point, here in disks.mounts().items():
        if here and not disks.is_debugging():
            then = disks.disk_among(stay.mounts, within := os.path.join(point, "*"))
            is_foreign = disks.is_another(within, then) or stay.is_stamped(then, work_item)
            _volumes[here] = _Volume(is_foreign, [] if is_foreign else stay.folders_on(then))
            _known.update(_stamps_in(stay.folders_on(then), work_item))


def _stamp_in(folder: str, work_item: str) -> str:
    return os.path.join(folder, f".returned.upwell-{work_item}")


def _stamps_in(folders: Iterable[str], work_item: str) -> set[bytes]:
    found = set()
    for folder in folders:
        with contextlib.suppress(OSError), io.FileIO(_stamp_in(folder, work_item)) as file:
            found.add(file.readall())
    return found
