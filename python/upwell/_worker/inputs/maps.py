"""Files that are written through a memory map. Nothing can see those writes, so a re-run would find its own there.

What a map holds is saved when it is made, as an actor's call begins, and after each wait for the engine. A re-run works
on a *view* of that, at the map's own address. When it comes to something new, the words that it has changed go to the
file, and the map is the file's again. The file is not simply restored, since others may write to it too.
"""

from __future__ import annotations

import ctypes
import functools
import io
import mmap
import os
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from upwell._native import Performer, Recorder, Session
from upwell._process import process, thread
from upwell._recording import recall, record, site_of, unrecorded
from upwell._worker.inputs import clocks, outside

MAX_BYTES = 8 << 20
"""Of a map. It is copied for every call."""
_MAX_TASK_BYTES = 128 << 10
"""A task has no checkpoint with each reply, so its copies add up."""
_WORD_BYTES = 8
_FIXED, _SYNCHRONOUSLY = 0x10, 0x4
_MAX_SLEEPS = 100
"""A re-run that sleeps this often may be waiting for another's write, which its view would never show."""

paths: set[str] = set()
"""Of the files that may be mapped."""

_views: list[_View] = []
_call: tuple[int, bool] | None = None
"""The thread of the running call, and whether an earlier attempt had finished that."""
_sleeps = 0


class _Region(NamedTuple):
    address: int
    size_bytes: int
    offset: int
    inode: int
    path: str


class _View:
    def __init__(self, region: _Region, content: bytes) -> None:
        self._region, self._content = region, content
        self._memory = io.FileIO(os.memfd_create("view"), "r+")
        self._memory.truncate(region.size_bytes)
        self._memory.write(content)
        self._file = io.FileIO(region.path, "r+")
        _map(region.address, region.size_bytes, self._memory, 0)

    def beneath(self, region: _Region) -> _Region:
        """What the region would be without this view."""
        is_own = region.path.startswith("/memfd:view") and region.inode == os.fstat(self._memory.fileno()).st_ino
        return region._replace(path=self._region.path, offset=self._region.offset + region.offset) if is_own else region

    def settle(self) -> None:
        """The lost attempt got further than this, so what has been written so far has reached the file."""
        self._content = os.pread(self._memory.fileno(), len(self._content), 0)

    def end(self, *, is_news: bool) -> None:
        """The code may have closed the map meanwhile."""
        with self._file, self._memory:
            now = os.pread(self._memory.fileno(), len(self._content), 0) if is_news else self._content
            for start, end in _differences(self._content, now):
                self._file.seek(self._region.offset + start)
                self._file.write(now[start:end])
            for region in _regions():
                if (it := self.beneath(region)) is not region:
                    _map(it.address, it.size_bytes, self._file, it.offset)


def _differences(old: bytes, new: bytes) -> Iterator[tuple[int, int]]:
    for page in range(0, len(old), mmap.PAGESIZE):
        if old[page : page + mmap.PAGESIZE] != new[page : page + mmap.PAGESIZE]:
            start = None
            for at in range(page, page + mmap.PAGESIZE + 1, _WORD_BYTES):
                differs = at < page + mmap.PAGESIZE and old[at : at + _WORD_BYTES] != new[at : at + _WORD_BYTES]
                if start is not None and not differs:
                    yield start, at
                start = (at if start is None else start) if differs else None


@functools.cache
def _libc() -> ctypes.CDLL:
    return ctypes.CDLL(None, use_errno=True)


def _map(address: int, size_bytes: int, file: io.FileIO, offset: int) -> None:
    function = _libc().mmap
    function.restype = ctypes.c_void_p
    function.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _FIXED
    if function(address, size_bytes, protection, flags, file.fileno(), offset) != address:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _regions() -> list[_Region]:
    with io.FileIO("/proc/self/maps") as table:
        text = table.readall()
    outside.touch(len(text))
    regions = []
    for line in text.splitlines():
        if b" rw-s " in line:
            span, _, offset, _, inode, *path = os.fsdecode(line).split(maxsplit=5)
            start, end = (int(bound, 16) for bound in span.split("-"))
            regions.append(_Region(start, end - start, int(offset, 16), int(inode), "".join(path)))
    return regions


def _mapped() -> dict[tuple[str, int], _Region]:
    """Two views of one file would not show each other's writes, so a file that is mapped twice has none."""
    regions = [functools.reduce(lambda it, view: view.beneath(it), _views, it) for it in (_regions() if paths else ())]
    regions = [it for it in regions if it.path in paths]
    if paths and not regions and not _is_any_open():
        paths.clear()
    names, limit_bytes = [it.path for it in regions], MAX_BYTES if process.actor else _MAX_TASK_BYTES
    return {(it.path, it.offset): it for it in regions if it.size_bytes <= limit_bytes and names.count(it.path) == 1}


def _is_any_open() -> bool:
    with unrecorded():
        return any(os.path.realpath(f"/proc/self/fd/{number}") in paths for number in os.listdir("/proc/self/fd"))


def begin_call() -> None:
    """Or goes on with it, if it has just made a map."""
    global _call, _sleeps
    if thread.run and Recorder.is_recording() and not (process.actor and process.actor.background):
        _intercept()
        _call, _sleeps = (threading.get_ident(), thread.run.finished), 0
        _begin_stretch(*_end_stretch())


def end_call() -> None:
    global _call
    if _call:
        _end_views(is_news=not _call[1])
        _call = None


def _end_stretch() -> tuple[int, tuple[Any] | None]:
    """Returns the site of the next, and what the maps held as that began, if an earlier attempt came so far."""
    site = site_of("maps", sorted(_mapped()))
    past = recall(site)
    _end_views(is_news=not past and not Recorder.is_replaying())
    return site, past


def _begin_stretch(site: int, past: tuple[Any] | None) -> None:
    mapped = _mapped()
    if past:
        contents = {key: outside.fetch(entry) for key, entry in past[0].items() if key in mapped}
        _views.extend(_View(mapped[key], content) for key, content in contents.items() if content is not None)
    elif mapped:
        _sync(mapped)
        record(site, {key: outside.keep(_content_of(region)) for key, region in mapped.items()})
        outside.save()


def _sync(mapped: dict[tuple[str, int], _Region]) -> None:
    """A replay will not write again what has been written so far, so that must outlive this machine."""
    for region in mapped.values() if Recorder.is_durable() else ():
        _libc().msync(ctypes.c_void_p(region.address), ctypes.c_size_t(region.size_bytes), _SYNCHRONOUSLY)


def _content_of(region: _Region) -> bytes:
    with unrecorded():
        size_bytes = os.stat(region.path).st_size
    return ctypes.string_at(region.address, max(min(region.size_bytes, size_bytes - region.offset), 0))


def _end_views(*, is_news: bool) -> None:
    while _views:
        _views.pop().end(is_news=is_news)


def _is_in_call() -> bool:
    return _call is not None and _call[0] == threading.get_ident() and Recorder.is_recording()


def _catch_up() -> None:
    """What comes next may show another process the file."""
    if _views and _is_in_call():
        if not Recorder.is_replaying():
            _end_views(is_news=True)
        for view in _views:
            view.settle()


@functools.cache
def _intercept() -> None:
    def showing(request: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
        _catch_up()
        if not _views and _is_in_call():
            _sync(_mapped())
        return request(*args, **keywords)

    def waiting(request: Callable[..., Any], *args: Any, **keywords: Any) -> Any:
        if not _is_in_call():
            return request(*args, **keywords)
        site, past = _end_stretch()
        try:
            return request(*args, **keywords)
        finally:
            _begin_stretch(site, past)

    def sleeping(seconds: float, otherwise: Any = clocks.sleep_instead) -> bool:
        global _sleeps
        _sleeps += 1
        if _sleeps > _MAX_SLEEPS:
            _catch_up()
        return bool(otherwise and otherwise(seconds))

    def wrap(owner: Any, name: str, around: Callable[..., Any]) -> None:
        request = getattr(owner, name)
        setattr(owner, name, lambda *args, **keywords: around(request, *args, **keywords))

    for name in "get", "get_one", "wait":
        wrap(Session, name, waiting)
    for owner, name in (Session, "submit"), (Performer, "yield_item"), (outside.Request, "carry_out"):
        wrap(owner, name, showing)
    clocks.sleep_instead = sleeping
