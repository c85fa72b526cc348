"""Two actors of one machine may take turns at a local file, each reading it and then writing it anew.

Each takes it for its own, and would make its own last version again once that disk is lost. Neither knows whose was
the later. So one that has seen the other take a turn may not read the file after that, unless it has written it since.
"""

from __future__ import annotations

import errno

from upwell._core.process import process
from upwell._core.recording import recall, record, site_of
from upwell._native import OwnFiles
from upwell._worker.replay import disks, owned

known: dict[str, disks.Disk] = {}
"""Each with the disk on which this actor last wrote it."""
_read: set[str] = set()
"""Its own files that it has last read as another had left them."""


def note_reading(path: str) -> None:
    """Ahead of a new opening, with nothing recorded."""
    if not process.actor or OwnFiles.is_empty():
        return
    if known and (disk := known.get(disks.place_of(path))) and disks.is_another(path, disk):
        raise OSError(errno.ESTALE, "Another also rewrote it, on a disk that is lost. Write it afresh", path)
    if OwnFiles.has(path) and owned.maker_of(owned.find(path)) not in (None, owned.work_item_name()):
        _read.add(disks.place_of(path))


def note_rewrite(path: str, *, is_logged: bool) -> None:
    if not process.actor or not (is_logged or _read or known):
        return
    site = site_of("contested", path)
    if is_logged:
        known.update((disks.place_of(path), disk) for disk in recall(site) or ())
    elif (place := disks.place_of(path)) in _read or place in known:
        _read.discard(place)
        if known.get(place) != (disk := disks.disk_of(path)):
            known[place] = record(site, disk)
