"""Tells whether a `multiprocessing.Process` may have heard from another, and so may be given other work in a replay.

That goes by what it uses, and not by what it has. To wait for a lock or an event tells it nothing, nor does sending.
"""

from __future__ import annotations

import _socket
import contextlib
import functools
import re
import stat
import sys
from collections.abc import Callable
from os import fstat, readlink
from typing import Any

from upwell._core import procfs
from upwell._core.recording import unrecorded
from upwell._native import Nondeterminism
from upwell._worker.effects.files import handles, questions, raw_files
from upwell._worker.patching.import_hooks import when_imported

_QUESTIONS = {
    "multiprocessing.connection:Connection": "_recv_bytes _poll",
    "multiprocessing.queues:Queue": "qsize full",
    "multiprocessing.shared_memory:SharedMemory": "__init__",
    "multiprocessing.synchronize:Semaphore": "get_value",
    "multiprocessing.synchronize:SemLock": "locked",
}
"""Pipes, queues and managers are all read by the first."""
_OF_DESCRIPTORS = {
    "os": "read readv eventfd_read",
    "select": "select",
    "socket:socket": "accept recv recv_into recvfrom recvfrom_into recvmsg recvmsg_into",
}
_SHARED_REGION = re.compile(rb"^(\w+)-\w+ rw-s \S+ \S+ (\d+) +(?!\S*/sem\.|/memfd:upwell)(\S.*)$", re.MULTILINE)
"""Other than a semaphore's, or the engine's own."""
_PAGES_IN_USE = re.compile(rb"^(?:Rss|Swap): +(\d+)", re.MULTILINE)

_has_heard = False
_descriptors: dict[int, tuple[int, int]] = {}
"""Those that it began with, each with its device and inode."""
_regions: set[tuple[bytes, ...]] = set()
"""Likewise its shared memory, by address and inode."""


def begin() -> None:
    """In a child, ahead of its own code."""
    global _has_heard
    _watch()
    _descriptors.clear()
    _regions.clear()
    pipes = set()
    with unrecorded():
        for descriptor in procfs.descriptors():
            with contextlib.suppress(OSError):
                _descriptors[descriptor] = (status := fstat(descriptor)).st_dev, status.st_ino
                if stat.S_ISFIFO(status.st_mode) or stat.S_ISSOCK(status.st_mode):
                    pipes.add(status.st_ino)
        _regions.update(region.groups()[:2] for region in _SHARED_REGION.finditer(procfs.read("maps")))
    Nondeterminism.watch_pipes(list(pipes))
    _has_heard = False


def may_have_heard() -> bool:
    return _has_heard or Nondeterminism.has_read_pipe() or _has_used_memory()


def _hear() -> None:
    global _has_heard
    _has_heard = True


@functools.cache
def _watch() -> None:
    questions.replace_all(_QUESTIONS, _asking)
    questions.replace_all(_OF_DESCRIPTORS, _reading)
    questions.replace_all({"selectors:_BaseSelectorImpl": "register"}, _registering)
    questions.replace_all({"multiprocessing.synchronize:Event": "is_set wait"}, _looking)
    when_imported("multiprocessing.synchronize", _watch_semaphores)
    raw_files.before_read(lambda raw: None if raw.closed else _note_read(handles.real_fileno(raw)))


def _asking(real: Any, _name: str) -> Any:
    def ask(*args: Any, **keywords: Any) -> Any:
        _hear()
        return real(*args, **keywords)

    return ask


def _reading(real: Any, _name: str) -> Any:
    def read(*args: Any, **keywords: Any) -> Any:
        for source in (args[0] if type(args[0]) in (list, tuple, set) else args[:1]) if args else ():
            _note_read(source)
        return real(*args, **keywords)

    return read


def _registering(real: Any, _name: str) -> Any:
    def register(*args: Any, **keywords: Any) -> Any:
        key = real(*args, **keywords)
        if key.events & sys.modules["selectors"].EVENT_READ:
            _note_read(key.fd)
        return key

    return register


def _note_read(source: Any) -> None:
    """Of a descriptor that others may have too, even if just for its position, or of a named pipe."""
    with contextlib.suppress(AttributeError, OSError, OverflowError, TypeError, ValueError):
        if isinstance(source, _socket.socket):  # Its own `fileno` would end the recording of its conversation.
            source = _socket.socket.fileno(source)
        status = fstat(descriptor := source if isinstance(source, int) else source.fileno())
        identity, is_pipe = (status.st_dev, status.st_ino), stat.S_ISFIFO(status.st_mode)
        is_copy = (is_pipe or stat.S_ISSOCK(status.st_mode)) and identity in _descriptors.values()
        is_named = is_pipe and not readlink(procfs.link_to(descriptor)).startswith("pipe:")
        if _descriptors.get(descriptor) == identity or is_copy or is_named:
            _hear()


def _looking(real: Any, name: str) -> Any:
    """An event that is not set is as it was made."""

    def look(self: Any, *args: Any, **keywords: Any) -> Any:
        is_set = real(self, *args, **keywords)
        if is_set and (name == "is_set" or any(it is not None for it in (*args, *keywords.values()))):
            _hear()
        return is_set

    return look


def _watch_semaphores(module: Any) -> None:
    """Each has kept its native method as an attribute, which only a property comes ahead of."""
    for cls in module.SemLock, module.Condition:
        cls.acquire = property(
            lambda it: functools.partial(_acquire, vars(it)["acquire"]), lambda it, real: vars(it).update(acquire=real)
        )


def _acquire(real: Callable[..., bool], block: bool = True, timeout: float | None = None) -> bool:
    caller, is_taken = sys._getframe(1).f_globals.get("__name__"), real(block, timeout)
    is_for_put = caller == "multiprocessing.queues" and is_taken
    if (not block or timeout is not None) and caller != "multiprocessing.synchronize" and not is_for_put:
        _hear()
    return is_taken


def _has_used_memory() -> bool:
    """A child begins with none of those pages in place. A file's may be evicted again, so any such map counts."""
    regions = list(_SHARED_REGION.finditer(procfs.read("maps")))
    if {region.groups()[:2] for region in regions} != _regions:
        return True
    if not all(region[3].startswith((b"/dev/shm/", b"/dev/zero", b"/memfd:")) for region in regions):
        return True
    table = procfs.read("smaps") if regions else b""
    entries = (table[region.end() : table.index(b"VmFlags", region.end())] for region in _SHARED_REGION.finditer(table))
    return any(int(size_kb) for entry in entries for size_kb in _PAGES_IN_USE.findall(entry))
