"""What a restore uses for a large file that has lost its path since the image, often by the work item's own doing.

A writable map's file is looked for nearby, as is any that an output snapshot has open for writing.
A work item goes on without an input until it reads what the log lacks.
"""

from __future__ import annotations

import contextlib
import functools
import io
import os
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from upwell._core import procfs
from upwell._core.attached_segments import Maker, machine_of
from upwell._core.process import attached, process, thread
from upwell._core.recording import unrecorded
from upwell._native import Session, memory_file, open_descriptors
from upwell._worker.checkpoint.image.locked_files import MAX_CARRIED_BYTES, Identity
from upwell._worker.checkpoint.image.pace import sleep_while
from upwell._worker.effects.files import handles
from upwell._worker.effects.processes import segments
from upwell._worker.replay import disks, native_reads, owned
from upwell._worker.replay.identities import FileIdentity

_MISSING = "missing input"
_RECHECK_S = 1.0
_MAKER_TIMEOUT_S, _RESTORE_TIMEOUT_S = 10.0, 60.0
_MAX_SPARED_BYTES = 768 << 20
"""As in `crates/snapshot`. No machine keeps spares of inputs that come to more."""


class Wanted(NamedTuple):
    maps: dict[str, Identity | None]
    inputs: dict[str, tuple[Identity | None, tuple[int, ...]]]
    """Each with its disk. If this machine has another there, the file may still be in place elsewhere."""
    segments: tuple[tuple[str, str], ...] = ()
    """Of shared memory that other work items have made, each with its maker."""
    is_in_bundle: bool = False
    """The work item has no choice of node."""
    leftovers: tuple[tuple[str, disks.Disk], ...] = ()
    """The files that earlier tasks have left open for writing, each with its disk."""
    makers: tuple[tuple[str, Maker], ...] = ()
    """Of those segments that are signed."""
    their_disks: dict[str, disks.Disk] | None = None
    """Of the `maps`, from format 39 on."""

    def await_segments(self, session: Session, warn: Callable[[str], object]) -> tuple[list[str], str | None]:
        """Their makers may be on their way here. Returns those that have not come, and a node to which one has gone."""

        def absent() -> list[str]:
            return [path for path, maker in self.segments if owned.maker_of(path) != maker]

        waited_s = beside_s = 0.0
        while (paths := absent()) and (maker := dict(self.makers).get(paths[0])) and not self.is_in_bundle:
            if (found := maker.find()) is False:
                return paths, None
            if found is None:
                break
            if found is not True and found[1] == machine_of(session):
                # It may be waiting for the very room that this work item has, or have removed the segment.
                if not found[2] or (beside_s := beside_s + _RECHECK_S) > _RESTORE_TIMEOUT_S:
                    break
            elif found is not True and found[2]:
                return paths, found[0]
            sleep_while(absent, _RECHECK_S)
            if (waited_s := waited_s + _RECHECK_S) > _MAKER_TIMEOUT_S:
                warn(paths[0])
        sleep_while(absent, _MAKER_TIMEOUT_S)
        if self.is_in_bundle and (paths := absent()):
            warn(paths[0])
            sleep_while(absent)
        return absent(), None

    def moved(self, rebuilt: list[str]) -> list[tuple[str, str]]:
        """Another file may have taken the old path, as when a full buffer is put aside."""
        lost = {path: it for path, it in self.maps.items() if it and Identity.of(path) != it and path not in rebuilt}
        return [(path, found) for path, it in lost.items() if (found := self._find_near(path, it))]

    def _find_near(self, path: str, identity: Identity) -> str | None:
        """Another disk has the same inodes. And with no birth to go by, so may a later file here."""
        disk = self.their_disks[path] if self.their_disks else disks.disk_of(path)
        file = FileIdentity(identity.inode, identity.born_ns or 0, disk)

        def is_own(found: str) -> bool:
            return not disk or owned.maker_of(found) is not None

        return None if disks.is_another(path, disk) else file.find_near(path, is_own)

    def removed(self) -> list[tuple[str, str]]:
        """Those are not this task's to make again."""
        return [
            (it, _empty_file(it)) for it, disk in self.leftovers if not (disks.exists(it) or disks.is_lost(it, disk))
        ]

    def missing(self) -> list[tuple[str, str]]:
        gone = [it for it, (old, disk) in self.inputs.items() if Identity.of(it) != old and not disks.is_lost(it, disk)]
        return [(path, _empty_file()) for path in gone]


@functools.cache
def _empty_file(_path: str = "") -> str:
    return procfs.link_to(memory_file(_MISSING))


class _Input(NamedTuple):
    handle: handles.Handle
    path: str
    position: int
    fingerprint: tuple[int, bytes]

    def wait(self) -> None:
        """For a read that the log lacks."""
        with unrecorded(), native_reads.unseen():
            while not (path := next(filter(self._is_at, filter(None, [self.handle.path, self.path])), None)):
                if thread.run:
                    subject = f"actor {process.actor.cls.__name__}" if process.actor else f"task {thread.label}"
                    warning = f"The {subject} has been recovered, and waits for {self.path} to be put back."
                    attached().session.warn_once(thread.run.driver, f"missing:{self.path}", warning)
                time.sleep(_RECHECK_S)
        self.handle.path = path

    def _is_at(self, path: str) -> bool:
        with contextlib.suppress(OSError), io.FileIO(path) as file:
            return handles.fingerprint(file.fileno()) == self.fingerprint
        return False


class LargeInputs:
    def __init__(self) -> None:
        self.are_dispensable = False
        """So they are for a savepoint ahead of an output, which is soon replaced. Another would sooner seek a spare."""
        self.paths: list[str] = []
        self._inputs: list[_Input] = []

    def before_snapshot(self) -> list[int]:
        inputs = list(_large_inputs())
        has_no_spares = sum(it.fingerprint[0] for it in inputs) > _MAX_SPARED_BYTES
        self._inputs = inputs if self.are_dispensable or has_no_spares else []
        self.paths = [it.path for it in self._inputs]
        return []

    def after_snapshot(self, *, is_restored: bool) -> None:
        inputs, self._inputs = self._inputs, []
        for it in inputs if is_restored else ():
            if os.readlink(f"/proc/self/fd/{(descriptor := it.handle.descriptor)}").startswith(f"/memfd:{_MISSING}"):
                with io.FileIO(handles.placeholder(it.fingerprint[0])) as placeholder:
                    placeholder.seek(it.position)
                    os.dup2(placeholder.fileno(), descriptor, inheritable=os.get_inheritable(descriptor))
                it.handle.note_reopening(is_gone=True)
                it.handle.await_file = it.wait


def _large_inputs() -> Iterator[_Input]:
    """Those that the process reads by one `Handle` alone."""
    paths = {it.number: it.path for it in open_descriptors()}
    for descriptor, path in paths.items():
        if (handle := handles.find(descriptor)) and handle.has_only_recorded_reads():
            status = os.fstat(descriptor)
            is_large = status.st_nlink and status.st_size > MAX_CARRIED_BYTES
            if is_large and list(paths.values()).count(path) == 1 and os.fsencode(path) not in procfs.read("maps"):
                yield _Input(handle, path, handle.tell(), handles.fingerprint(descriptor))


def wanted(maps: dict[str, Identity | None], inputs: list[str], mapped: Iterable[str]) -> Wanted:
    others, program = tuple(segments.attached(mapped).items()), attached().program
    is_in_bundle = bool(others and (program.group or program.is_pinned))
    opened = [] if process.actor else [it for it in list(handles.by_descriptor.values()) if it.path in maps]
    left = {it.path for it in opened if it.path} - {it.path for it in opened if not it.is_earlier_steps_output()}
    leftovers = tuple((path, disks.disk_of(path)) for path in sorted(left))
    makers = tuple((path, maker) for path, _ in others if (maker := Maker.of(path)))
    places = {it: (Identity.of(it), disks.disk_of(it)) for it in inputs}
    return Wanted(maps, places, others, is_in_bundle, leftovers, makers, {it: disks.disk_of(it) for it in maps})
