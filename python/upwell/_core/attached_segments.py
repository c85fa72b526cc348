"""Segments of `multiprocessing.shared_memory` that this process has attached, and that a task or an actor has made.

Two machines share no memory. So once the maker has been recovered on another, with a new segment, the old one raises.
"""

from __future__ import annotations

import contextlib
import functools
import os
import sys
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from upwell._core import procfs
from upwell._core.process import address_for_child, attached, process
from upwell._core.recording import unrecorded
from upwell._native import Nondeterminism, Recorder, Session, locate
from upwell.exceptions import RaySystemError

ASIDE = "/dev/shm/.upwell-attached-"
"""With its inode, this is the name of one whose maker's worker has died, until that takes it back."""
_SIGNATURE = "user.upwell.signature"

watched: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
"""Each with a driver's machine, since that may have another's node later."""
_parted: weakref.WeakSet[Any] = weakref.WeakSet()


class Maker(NamedTuple):
    id: bytes

    @classmethod
    def of(cls, segment: str | int) -> Maker | None:
        with contextlib.suppress(OSError):
            return cls(bytes.fromhex(os.getxattr(segment, _SIGNATURE).split()[1].decode()))
        return None

    def find(self) -> tuple[str, str, bool] | bool | None:
        """As `locate`, or None if the cluster cannot be asked."""
        with contextlib.suppress(ConnectionError):
            if process.address:
                return locate(self.id, address_for_child(), None)
            return locate(self.id, os.environ["UPWELL_NODE_ADDRESS"], os.environ["UPWELL_NODE_KEY_FILE"] or None)
        return None


def machine_of(session: Session) -> str:
    return next((node["machine"] for node in session.members() if node["id"] == session.node_id), "")


def sign(path: str, work_item: bytes) -> None:
    with unrecorded(), contextlib.suppress(OSError):
        os.setxattr(path, _SIGNATURE, f"{os.getpid()} {work_item.hex()}".encode())


def adapt(module: Any) -> None:
    real = module.SharedMemory.__init__

    @functools.wraps(real)
    def attach(self: Any, *args: Any, **keywords: Any) -> None:
        real(self, *args, **keywords)
        with unrecorded():
            if not self._flags & os.O_EXCL and process.attachment and Maker.of(self._fd):
                watched[self] = "" if process.is_worker else machine_of(attached().session)
                _look_after_results()

    def buf(self: Any) -> Any:
        if watched and self in watched:
            _look_at(self)
        if self in _parted:
            raise _error(self)
        return self._buf

    module.SharedMemory.__init__, module.SharedMemory.buf = attach, property(buf, doc=module.SharedMemory.buf.__doc__)
    os.register_at_fork(after_in_child=watched.clear)


def look() -> None:
    """This process has been given a result or a call, and may go on to read what another has stored."""
    for segment in list(watched):
        # An array keeps the map itself, and nothing can make that raise.
        if _look_at(segment) and sys.getrefcount(segment._mmap) > 2:
            raise _error(segment)


def _look_at(segment: Any) -> bool:
    """Returns whether it has just been found to be parted."""
    with unrecorded():
        if segment._fd < 0 or not (maker := Maker.of(aside := f"{ASIDE}{os.fstat(segment._fd).st_ino}")):
            return False
        if (found := maker.find()) is False:
            watched.pop(segment, None)
            if process.is_worker:
                _keep_if_alone(aside)
        if not isinstance(found, tuple) or not found[2]:
            return False
        if found[1] == (watched.get(segment) or machine_of(attached().session)):
            return False
    watched.pop(segment, None)
    _parted.add(segment)
    Nondeterminism.note()
    with contextlib.suppress(BufferError):
        segment._buf.release()
    return True


def _keep_if_alone(aside: str) -> None:
    """Its maker has ended. If nobody else can store there, it is this worker's own, and with no name it is carried."""
    for pid in procfs.processes():
        with contextlib.suppress(OSError):
            if pid != os.getpid() and os.fsencode(aside) + b"\n" in procfs.read("maps", pid):
                return
    with contextlib.suppress(FileNotFoundError):
        os.remove(aside)


def _error(segment: Any) -> Exception:
    return RaySystemError(
        f"The maker of the shared memory {segment.name} has moved to another machine, so this process no longer shares "
        "that. Put all its users in one bundle of a placement group, so that they move together."
    )


@functools.cache
def _look_after_results() -> None:
    def wrap(request: Callable[..., Any]) -> Callable[..., Any]:
        def wait(*args: Any, **keywords: Any) -> Any:
            answer = request(*args, **keywords)
            if watched and (Recorder.is_recording() or not process.is_worker):  # Or else it is the engine's own.
                look()
            return answer

        return wait

    for name in "get", "get_one", "wait":
        setattr(Session, name, wrap(getattr(Session, name)))
