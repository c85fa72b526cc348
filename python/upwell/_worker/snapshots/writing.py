"""Sees an image from its capture to the node's word that it is kept, on a thread of its own."""

from __future__ import annotations

import mmap
import os
import pickle
import time
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _native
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


class Base(NamedTuple):
    """A whole image. The later ones have only the pages that it lacks, so there are never more than two to keep."""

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
        self._tried = b""
        """The requirements of the last image that was tried."""

    def finish(
        self, writer: ImageWriter, file: int, header: Header, refs: list[ObjectRef[Any]], needs: Needs
    ) -> tuple[float, bool]:
        """Returns what it has cost, and whether it was whole."""
        base, is_sent = self.base, False
        try:
            written = writer.wait()
            is_whole = base is None or not written.needs
            with mmap.mmap(file, written.size, prot=mmap.PROT_READ) as image:
                cost_s = writer.pause_s + written.cpu_s + written.size * COPY_COST_S_PER_BYTE
                if is_whole or written.requirements != self._tried:
                    cost_s += _native.try_image([image] if is_whole else [image, *self._bytes_of_base()])
                    self._tried = written.requirements
                if objection := self.machines.objection(written.requirements, needs):
                    raise Declined(objection)
                if base is None or is_whole:
                    base = Base(self._capturer.name_base(), written.index, written.size)
                stream = pickle.dumps(header._replace(requirements=written.requirements, base=base.ref._id))
                state: Any = TAG, [stream], [] if is_whole else [image], [*refs, base.ref]
                self._capturer.end(state, (base.ref, (0, [b""], [image], [])) if is_whole else None)
                is_sent = True
        finally:
            os.close(file)
            if not is_sent:
                self._capturer.end(None, None)
            is_kept = await_outcome(self._capturer)
        if not is_kept:
            raise RuntimeError(NOT_KEPT)
        self.base = base if is_whole or written.size < _REBASE_RATIO * base.size_bytes else None
        return cost_s, is_whole

    def _bytes_of_base(self) -> list[Any]:
        assert self.base is not None
        payload: Any = self._session.get([self.base.ref], None)[0]
        return list(payload[2])


def await_outcome(capturer: Capturer) -> bool:
    """It looks now and then, since a thread that waited on the socket would have to pass on every other's answers."""
    while capturer.is_under_way():
        time.sleep(_OUTCOME_TICK_S)
    return capturer.was_kept()
