"""Sees an image from its capture to the node's word that it is kept, on a thread of its own."""

from __future__ import annotations

import mmap
import os
import pickle
import time
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _errors, _native
from upwell._worker.inputs import made
from upwell._worker.snapshots import references
from upwell._worker.snapshots.machines import Machines, Needs

if TYPE_CHECKING:
    from upwell._native import Capturer, ImageWriter, ObjectRef, Session
    from upwell._worker.checkpoints.own_files import Saved
    from upwell._worker.snapshots.substitutes import Wanted

TAG = 73
"""Of the payload, which tells it from a pickled checkpoint."""
CHAIN_TAG = 74
"""The same for the base of a chain of cuts, and for each of its deltas."""
COPY_COST_S_PER_BYTE = 2e-9
NOT_KEPT = "the node has not kept the last ones, as happens when disks are nearly full"

_OUTCOME_TICK_S = 0.005
_REBASE_RATIO = 0.5
"""A new base is begun once the changes come to this much of the old."""
_SIBLING_PATIENCE_S, _HASTY_PATIENCE_S = 20.0, 2.0
"""How long an image waits for the reference that a sibling is making, and how long if an output waits for it."""


class Header(NamedTuple):
    """What a worker must know before it can restore the image."""

    subject: str
    job: str
    packages: list[tuple[str, bytes]]
    """The digest and the ID of each folder of the `runtime_env`."""
    shelves: list[str]
    """Where it had those, which may not be where another machine would put them."""
    outputs: list[str]
    """The paths that a restore makes if they are gone: the working directory, and the files that it only writes."""
    made: dict[str, tuple[int, ...]]
    """What a task has made, each with its disk. If that is lost, a replay from further back would make them again."""
    needed: list[str]
    """What may be a young step's scratch files. If one has gone since, such a replay would make that again too."""
    wanted: Wanted
    requirements: bytes = b""
    base: bytes = b""
    files: Saved | None = None
    """Those of its own that it carries."""
    reference: bytes = b""
    """The sibling's image from which the base is a difference."""


class Base(NamedTuple):
    """A whole image. The later ones have only the pages that it lacks, so there are never more than two to keep,
    besides the reference that siblings share."""

    ref: ObjectRef[Any]
    contents: bytes
    """Its index."""
    size_bytes: int


class Declined(Exception):
    """Says why there can be no snapshot just now."""


class Writing:
    def __init__(self, session: Session, capturer: Capturer) -> None:
        self.base: Base | None = None
        self.machines = Machines(session)
        self._session = session
        self._capturer = capturer
        self._reference: references.Reference | None = None
        self._is_first = True
        self._tried = b""
        """The requirements of the last image that was tried, here or by a sibling."""

    def earlier(self) -> list[bytes]:
        """The indexes of the images whose pages the next need not repeat."""
        return [self.base.contents, *([self._reference.contents] if self._reference else [])] if self.base else []

    def finish(
        self,
        writer: ImageWriter,
        file: int,
        header: Header,
        refs: list[ObjectRef[Any]],
        needs: Needs,
        unsynced: set[str],
        *,
        is_awaited: bool,
    ) -> tuple[float, bool]:
        """Returns what it has cost, and whether it was whole."""
        base, is_sent = self.base, False
        try:
            made.sync(unsynced)
            name = base.ref if base else self._name_base(writer, header, is_awaited)
            written = writer.wait()
            is_whole = base is None
            with mmap.mmap(file, written.size, prot=mmap.PROT_READ) as image:
                cost_s = writer.pause_s + written.cpu_s + written.size * COPY_COST_S_PER_BYTE
                kept = [*([] if is_whole else [name]), *([self._reference.ref] if self._reference else [])]
                if not written.needs_as_much_as(self._tried):
                    cost_s += _native.try_image([image, *images_of(self._session, kept)])
                    self._tried = written.requirements
                if objection := self.machines.objection(written.requirements, needs):
                    raise Declined(objection)
                base = base or Base(name, written.index, written.size)
                reference = self._reference.ref._id if self._reference else b""
                header = header._replace(requirements=written.requirements, base=name._id, reference=reference)
                state: Any = TAG, [pickle.dumps(header)], [] if is_whole else [image], list({*refs, *kept, name})
                self._capturer.end(state, (name, (0, [b""], [image], [])) if is_whole else None)
                is_sent = True
        finally:
            os.close(file)
            if not is_sent:
                self._capturer.end(None, None)
            is_kept = await_outcome(self._capturer)
        if not is_kept:
            raise RuntimeError(NOT_KEPT)
        whole_bytes = max(base.size_bytes, self._reference.size_bytes if self._reference else 0)
        self.base = base if is_whole or written.size < _REBASE_RATIO * whole_bytes else None
        if self.base is None and base.size_bytes >= _REBASE_RATIO * whole_bytes:
            self._reference = None
        self._is_first = False
        return cost_s, is_whole

    def _name_base(self, writer: ImageWriter, header: Header, is_awaited: bool) -> ObjectRef[Any]:
        """Gives the writer a reference, if there is one."""
        name, found = self._capturer.name_base(), self._reference.ref if self._reference else None
        if not writer.awaits_reference:
            found = None
        elif self._is_first:
            patience_s = _HASTY_PATIENCE_S if is_awaited else _SIBLING_PATIENCE_S
            found = references.find(self._session, header.job, header.subject, name, patience_s)
        self._reference = references.give(self._session, found, writer) if found else None
        self._tried = self._tried or (self._reference.requirements if self._reference else b"")
        return name


def images_of(session: Session, bases: list[ObjectRef[Any]]) -> list[Any]:
    values: list[Any] = session.get(bases, None) if bases else []
    for value in filter(_errors.is_error, values):
        raise _errors.exception_of(value)
    return [image for value in values for image in value[2]]


def await_outcome(capturer: Capturer) -> bool:
    """It looks now and then, since a thread that waited on the socket would have to pass on every other's answers."""
    while capturer.is_under_way():
        time.sleep(_OUTCOME_TICK_S)
    return capturer.was_kept()
