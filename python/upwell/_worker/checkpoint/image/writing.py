"""Sees an image from its capture to the node's word that it is kept, on a thread of its own."""

from __future__ import annotations

import contextlib
import mmap
import os
import pickle
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from upwell import _native
from upwell._core import errors
from upwell._worker.checkpoint.image import memory, references, sealing
from upwell._worker.checkpoint.image.deltas import Deltas, Taken, end_of
from upwell._worker.checkpoint.image.machines import Machines, Needs
from upwell._worker.checkpoint.image.pace import sleep_while
from upwell._worker.checkpoint.image.references import Stored
from upwell._worker.effects.processes.leftovers import Forks
from upwell._worker.replay import made
from upwell._worker.replay.contents import apart

if TYPE_CHECKING:
    from upwell._native import Capturer, ImageWriter, ObjectRef, OutputSnapshotter, Resumed, Session
    from upwell._worker.checkpoint.image.held_files import Expected
    from upwell._worker.checkpoint.image.substitutes import Wanted
    from upwell._worker.checkpoint.own_files import Saved
    from upwell._worker.startup import interpreters

TAG = 73
"""Of the payload, which tells it from a pickled checkpoint."""
CHAIN_TAG = 74
"""The same for the base of a chain of output snapshots, and for each of its deltas."""
COPY_COST_S_PER_BYTE = 2e-9
NOT_KEPT = "the node has not kept the last ones, as happens when disks are nearly full"

_REBASE_RATIO = 0.5
"""A new base is begun once the changes come to this much of the old."""
_MAX_OWN_REFERENCE_BYTES = 64 << 20
"""Much of a smaller image is the interpreter and the engine, which do not change."""
_MAX_SIBLING_BYTES = 128 << 20
"""A process stands still while it is compared with a base, so a larger one leaves that to a writer."""
_SIBLING_TIMEOUT_S, _HASTY_TIMEOUT_S = 20.0, 2.0
"""How long an image waits for the reference that a sibling is making, and how long if an output waits for it."""
_UNFORKED_TIMEOUT_S = 120.0
"""The same before it has forked, which holds nothing up. On a slow machine, to give up makes every image slower."""


class Header(NamedTuple):
    """What a worker must know before it can restore the image."""

    subject: str
    job: str
    packages: list[tuple[str, bytes]]
    """The digest and the ID of each folder of the `runtime_env`."""
    cache_folders: list[str]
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
    deltas: list[bytes] | None = None
    """Those that follow the base. An image of format 35 knows of none."""
    held: Expected | None = None
    """Of the files that an output snapshot holds in place."""
    interpreter: interpreters.Wanted | None = None


class Forked(NamedTuple):
    """An image that is being written."""

    writer: ImageWriter
    file: int
    written: _native.Written | None = None
    """If it has been waited for."""


class Origin(NamedTuple):
    """What a process has been restored from. Its later snapshots can rest on the same."""

    indexes: dict[bytes, bytes]
    """Of the base and of its reference, by their IDs."""
    deltas: list[bytes]
    requirements: bytes


class Declined(Exception):
    """Says why there can be no snapshot just now."""


class Writing:
    def __init__(self, session: Session, capturer: Capturer) -> None:
        self.base: Stored | None = None
        """A whole image. Deltas follow it, or else one image that has only the pages that it lacks."""
        self.machines = Machines(session)
        self._session = session
        self._capturer = capturer
        self._reference: Stored | None = None
        self._deltas, self._forks = Deltas([]), Forks()
        self._is_first = True
        self._is_base_foreign = False
        """It is an image of another class, which may yet prove too unlike this one."""
        self._awaits_sibling_since_s: float | None = None
        self._is_sent = False
        self._tip = b"", b""
        """The ID and the digest of the last delta."""
        self._tried = b""
        """The requirements of the last image that was tried, here or by a sibling."""

    def go_on_from(self, origin: Origin) -> None:
        stored = (Stored(_native.adopt(name), _native.image_index(index)) for name, index in origin.indexes.items())
        self.base, self._reference = next(stored), next(stored, None)
        self._deltas, self._is_first = Deltas([_native.adopt(name) for name in origin.deltas]), False
        self._tried = origin.requirements

    def awaits_sibling(self, job: str, code: str, *, is_awaited: bool) -> bool:
        """Ahead of a first snapshot, which then is only a delta from a sibling's image. That may be in the making."""
        if self.base or not self._is_first or memory.own_bytes() > _MAX_SIBLING_BYTES:
            return False
        self._awaits_sibling_since_s = since_s = self._awaits_sibling_since_s or time.monotonic()
        sibling = apart(lambda: references.find_base(self._session, job, code, _HASTY_TIMEOUT_S * is_awaited))
        if sibling.ref and sibling.image is not None:
            written = _native.image_index(sibling.image)  # What another thread had freed would stay in the delta.
            if not written.needs and written.memory_bytes <= _MAX_SIBLING_BYTES:
                self.base, self._is_base_foreign = Stored(sibling.ref, written), sibling.is_foreign
                self._trust_trial_of(self.base)
        return sibling.ref is None and time.monotonic() - since_s < _UNFORKED_TIMEOUT_S

    def begin_chain(self, output_snapshotter: OutputSnapshotter) -> None:
        """If the next delta is a chain's first. A long chain begins again at a base from which it has not strayed."""
        if not (base := self.base) or base.image.needs or base.image.memory_bytes > _MAX_SIBLING_BYTES:
            return
        is_first = self._deltas.is_time_to_begin(output_snapshotter, base.image)
        if is_first and (image := apart(lambda: references.image_at(self._session, base.ref))) is not None:
            self._deltas.begin(output_snapshotter, image)

    def capture(
        self, output_snapshotter: OutputSnapshotter | None, options: Any, *, may_await_reference: bool, is_on_disk: bool
    ) -> Forked | Taken | Resumed:
        """Takes a delta if it can. `options` are those of `capture_image`."""
        has_forked = self._forks.call_for_base()
        if output_snapshotter is None:  # Output snapshots have it, so it will not go on from these.
            self._deltas.forget()
        if (
            output_snapshotter
            and self.base
            and (has_forked or self._deltas.have_outgrown(output_snapshotter, self.base.image))
        ):
            output_snapshotter.end()
            self._give_up_base(self.base)
        earlier = [it.image for it in (self.base, self._reference) if it] if self.base else []
        if (
            output_snapshotter
            and earlier
            and (delta := self._deltas.take(output_snapshotter, earlier, self._tried, options))
        ):
            if not isinstance(delta, Taken) or not self._is_base_foreign or self._deltas.began_near(earlier[0]):
                return delta
            os.close(delta.file)
            output_snapshotter.end()
        if self._is_first:  # Its base is a sibling's, if it has any.
            self.base, self._is_base_foreign, earlier = None, False, []
        if is_on_disk:  # There would be no room to read another image, either to lean on or for its trial.
            self.base = self._reference = None
            earlier, may_await_reference = [], False
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, file := _native.disk_file() if is_on_disk else _native.memory_file("snapshot"))
            indexes, awaits_reference = [it.index for it in earlier], may_await_reference and not earlier
            writer = _native.capture_image(file, earlier=indexes, awaits_reference=awaits_reference, **options)
            if isinstance(writer, _native.Resumed):
                return writer
            stack.pop_all()
            return Forked(writer, file)

    def await_on_disk(self, forked: Forked) -> Forked:
        """Until it has been written and tried, each page that the process changed would take another."""
        written = forked.writer.wait()
        if not _native.have_same_needs(written.requirements, self._tried):
            with mmap.mmap(forked.file, written.size, prot=mmap.PROT_READ) as image:
                _native.try_image([image], is_on_disk=True)
            self._tried = written.requirements
        return forked._replace(written=written)

    def finish(
        self,
        captured: Forked | Taken,
        header: Header,
        refs: list[ObjectRef[Any]],
        needs: Needs,
        unsynced: set[str],
        *,
        is_awaited: bool,
    ) -> tuple[float, bool]:
        """Returns what it has cost beyond this process's own time, and whether it was whole."""
        if isinstance(captured, Taken):
            is_first, cost_s = self._is_first, self._finish_delta(captured, header, refs, needs, unsynced, is_awaited)
            self._is_first = self._is_base_foreign = False
            return cost_s, is_first
        (writer, file, written), base = captured, self.base
        with self._until_kept(file, unsynced, is_awaited):
            name = base.ref if base else self._name_base(writer, header, is_awaited)
            written = written or writer.wait()
            is_whole, base = base is None, base or Stored(name, written)
            with mmap.mmap(file, written.size, prot=mmap.PROT_READ) as image:
                cost_s = written.cpu_s + written.size * COPY_COST_S_PER_BYTE
                if not _native.have_same_needs(written.requirements, self._tried):
                    earlier = [it.ref for it in (self.base, self._reference) if it]
                    cost_s += _native.try_image([image, *images_of(self._session, earlier)])
                    self._tried = written.requirements
                header = header._replace(requirements=written.requirements)
                self._send(header, refs, needs, [name], image, name if is_whole else None)
        self.base, self._is_first = base, False
        if not is_whole and written.size >= _REBASE_RATIO * self._whole_bytes(base):
            self._give_up_base(base)
        return cost_s, is_whole

    def _finish_delta(
        self,
        delta: Taken,
        header: Header,
        refs: list[ObjectRef[Any]],
        needs: Needs,
        unsynced: set[str],
        is_awaited: bool,
    ) -> float:
        with self._until_kept(delta.file, unsynced, is_awaited):
            assert self.base
            name, header = self._capturer.name_base(), header._replace(requirements=delta.requirements)
            with mmap.mmap(delta.file, delta.size_bytes, prot=mmap.PROT_READ) as changes:
                # Once it is kept, the history that it stands for is dropped.
                if not (tip := end_of(self._digest_before(delta), [changes])):
                    raise RuntimeError("its changes do not follow its last snapshot")
                self._tip = name._id, tip
                self._send(header, refs, needs, [self.base.ref, *delta.earlier, name], changes, name)
        self._deltas.kept = [*delta.earlier, name]
        return delta.size_bytes * COPY_COST_S_PER_BYTE

    def _digest_before(self, delta: Taken) -> bytes:
        assert self.base
        if not delta.earlier:
            return self.base.image.id
        if delta.earlier[-1]._id == self._tip[0]:
            return self._tip[1]
        links = _native.links_of(images_of(self._session, delta.earlier[-1:])[0])
        return links[1] if links else b""

    @contextlib.contextmanager
    def _until_kept(self, file: int, unsynced: set[str], is_awaited: bool) -> Iterator[None]:
        """The node is told if nothing has been sent."""
        self._is_sent = False
        try:
            made.sync(unsynced)
            yield
        finally:
            os.close(file)
            if not self._is_sent:
                self._capturer.end(None, None)
            # A thread that waited on the socket would have to pass on every other's answers.
            sleep_while(self._capturer.is_under_way, is_urgent=is_awaited)
        if not self._capturer.was_kept():
            raise RuntimeError(NOT_KEPT)

    def _send(
        self,
        header: Header,
        refs: list[ObjectRef[Any]],
        needs: Needs,
        chain: list[ObjectRef[Any]],
        contents: mmap.mmap,
        name: ObjectRef[Any] | None,
    ) -> None:
        """`chain` is the base and its deltas. Contents with a `name` become an object, on which later ones can rest."""
        if objection := self.machines.objection(header.requirements, needs):
            raise Declined(objection)
        reference = [self._reference.ref] if self._reference else []
        base, *deltas = (ref._id for ref in chain)
        header = header._replace(base=base, deltas=deltas, reference=b"".join(ref._id for ref in reference))
        state: Any = TAG, [pickle.dumps(header)], [] if name else [contents], list({*refs, *reference, *chain})
        self._capturer.end(state, (name, (0, [b""], [contents], [])) if name else None)
        self._is_sent = True

    def _whole_bytes(self, base: Stored) -> int:
        return max(base.image.size, self._reference.image.size if self._reference else 0)

    def _give_up_base(self, base: Stored) -> None:
        """The next may be a difference from it, as the siblings' are, until that spares too little."""
        if not self._reference:
            self._reference = base if base.image.size <= _MAX_OWN_REFERENCE_BYTES else None
        elif base.image.size >= _REBASE_RATIO * self._whole_bytes(base):
            self._reference = None
        self.base = None
        self._deltas.forget()

    def _name_base(self, writer: ImageWriter, header: Header, is_awaited: bool) -> ObjectRef[Any]:
        """Gives the writer a reference, if there is one."""
        name, found = self._capturer.name_base(), self._reference.ref if self._reference else None
        if not writer.awaits_reference:
            found = None
        elif self._is_first:
            waited_s = time.monotonic() - (self._awaits_sibling_since_s or time.monotonic())
            max_wait_s = (_HASTY_TIMEOUT_S if is_awaited else _SIBLING_TIMEOUT_S) - waited_s
            found = references.find(self._session, header.job, header.subject, name, max_wait_s)
            if not found and memory.own_bytes() <= _MAX_SIBLING_BYTES:
                references.ask(self._session, header.job, references.ANY_CODE, name)
        self._reference = references.give(self._session, found, writer) if found else None
        if self._reference:
            self._trust_trial_of(self._reference)
        return name

    def _trust_trial_of(self, sibling: Stored) -> None:
        if not self._tried:
            self._tried = sibling.image.requirements
            self.machines.note_agreement(self._tried, set())


def images_of(session: Session, bases: list[ObjectRef[Any]]) -> list[Any]:
    values: list[Any] = session.get(bases, None) if bases else []
    for value in filter(errors.is_error, values):
        raise errors.exception_of(value)
    images = [sealing.unsealed(value[2]) for value in values]
    if None in images:
        raise OSError(f"this node lacks {sealing.LACK}")
    return [image for each in images for image in each or ()]
