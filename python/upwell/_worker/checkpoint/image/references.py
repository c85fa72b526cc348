"""Finds the image that sibling processes share, so that a whole image of this one is only what differs from that."""

from __future__ import annotations

import _thread
import contextlib
import hashlib
import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from upwell import _native
from upwell._core import errors
from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._worker.checkpoint.image import sealing
from upwell._worker.checkpoint.image.pace import sleep_while
from upwell._worker.replay.contents import NO_STEP
from upwell.exceptions import RayError

if TYPE_CHECKING:
    from upwell._native import ImageWriter, ObjectRef, Session, Written

_MAX_BYTES = 256 << 20
"""A larger one is mostly its own process's data."""
_READ_TIMEOUT_S = 1.0
_CHAIN_TIMEOUT_S = 1.0
ANY_CODE = ""
"""For a class that has no reference, another's often does as well."""

_T = TypeVar("_T")


class Stored(NamedTuple):
    """An image that is an object."""

    ref: ObjectRef[Any]
    image: Written


def find(session: Session, job: str, subject: str, own: ObjectRef[Any], max_wait_s: float) -> ObjectRef[Any] | None:
    """If there is none, later siblings are given `own`. It waits for one that a sibling is making."""
    found, code = None, process.actor.cls.__name__ if process.actor else subject

    def is_being_made() -> bool:
        nonlocal found
        return (found := ask(session, job, code, own)) is None

    sleep_while(is_being_made, max_wait_s)
    return None if found == own else found


class Sibling(NamedTuple):
    ref: ObjectRef[Any] | None
    """None while it is being made."""
    image: Any
    """None if this process is to make it."""
    is_foreign: bool
    """It is of another class."""


def find_base(session: Session, job: str, code: str, max_wait_s: float) -> Sibling:
    own, found, is_foreign = _native.Capturer(session).name_base(), None, False

    def is_being_made() -> bool:
        nonlocal found, is_foreign
        if is_foreign := (found := ask(session, job, code, own)) is None or found == own:
            found = ask(session, job, ANY_CODE, own)
        return found is None

    sleep_while(is_being_made, max_wait_s)
    return Sibling(found, image_at(session, found) if found and found != own else None, is_foreign)


def ask(session: Session, job: str, code: str, own: ObjectRef[Any]) -> ObjectRef[Any] | None:
    """`own` if there is none, and None while a sibling is making it."""
    # Only forks of one template have their objects at the same addresses. No program is given another's memory.
    kind = hashlib.blake2b(repr((id(sys.modules), job, code)).encode(), digest_size=16).digest()
    return _native.Capturer(session).find_reference(kind, own)


def give(session: Session, ref: ObjectRef[Any], writer: ImageWriter) -> Stored | None:
    """None if it has gone since it was found. Otherwise it is held for as long as the result is."""
    if (image := image_at(session, ref)) is None:
        return None
    written = _native.image_index(image)
    if written.needs or written.size > _MAX_BYTES:
        return None
    writer.give_reference(image)
    return Stored(ref, written)


def image_at(session: Session, ref: ObjectRef[Any]) -> Any:
    values: Any = session.get([ref], _READ_TIMEOUT_S)
    buffers = None if values is None or errors.is_error(values[0]) else sealing.unsealed(values[0][2])
    return buffers[0] if buffers else None


class ChainBases:
    """Does the same for the bases of chains, which need be no objects. The first is put, to be the reference."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._held: ObjectRef[Any] | None = None
        """The last reference. To let go of it is an output, which would take another output snapshot."""
        self.own: dict[tuple[str, bool], list[Stored]] = {}
        """This process's last base and its reference, by the job and by whether they are sealed."""

    def lend(self, writer: ImageWriter, job: str, subject: str) -> Stored | None:
        def look() -> Stored | None:
            found = find(self._session, job, subject, _native.Capturer(self._session).name_base(), _CHAIN_TIMEOUT_S)
            return give(self._session, found, writer) if found else None

        reference = self._aside(look)
        self._held = reference.ref if reference else None
        return reference

    def store(self, image: Any, siblings: tuple[str, str] | None, *, is_secret: bool) -> ObjectRef[Any] | None:
        """None if that was refused. A whole image is offered to the `siblings` of that job and subject."""

        def put() -> ObjectRef[Any] | None:
            with sealing.sealed([image], is_secret=is_secret) as buffers:
                ref = self._session.put((0, [b""], buffers, []))
            if image_at(self._session, ref) is None:
                return None
            if siblings:
                find(self._session, *siblings, ref, 0)
            return ref

        return self._aside(put) if len(image) <= _MAX_BYTES else None

    def _aside(self, work: Callable[[], _T]) -> _T | None:
        """On a thread whose requests pass the gate, which is closed until the output snapshot has been sent."""
        outcome: list[_T] = []
        (done := _thread.allocate_lock()).acquire()

        def run() -> None:
            try:
                _native.TaskContext(self._session).act_for(NO_STEP)
                with unrecorded(), contextlib.suppress(_native.SessionLost, RayError):
                    outcome.append(work())
            finally:
                done.release()

        _thread.start_new_thread(run, ())
        done.acquire()
        return outcome[0] if outcome else None
