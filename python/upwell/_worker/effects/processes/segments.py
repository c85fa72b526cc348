"""The segments of `multiprocessing.shared_memory` that this process has made. They end with it, and no other machine
has them. So they are among its own files, though their own pickles hold only a name.
"""

from __future__ import annotations

import contextlib
import functools
import importlib
import io
import mmap
import os
import signal
import sys
import time
from collections.abc import Iterable
from typing import Any

from upwell._core import attached_segments, procfs
from upwell._core.process import process, thread
from upwell._core.recording import unrecorded
from upwell._native import Nondeterminism, ProtectedMaps, memory_file
from upwell._worker.effects.files import maps
from upwell._worker.patching.import_hooks import when_imported
from upwell._worker.replay import children, disks, owned

_FOLDER = os.path.realpath("/dev/shm")
_TRACKER_WAIT_S = 1
"""A tracker lives on with a frozen worker, or with a child that has outlived a dead one."""
_ASIDE = os.path.basename(attached_segments.ASIDE)
_TRACKERS_COMMAND = "from multiprocessing.resource_tracker import"
_IN_THE_TRACKER = f"""
import contextlib, fcntl, multiprocessing.resource_tracker, os, signal, time

def is_attached(path):
    with contextlib.suppress(OSError), open(path, "rb") as segment:
        try:
            fcntl.fcntl(segment, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except BlockingIOError:
            return True
    return False

def remove(name):
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    if not is_attached(path := os.path.join({_FOLDER!r}, name.lstrip("/"))):
        return os.remove(path)
    os.rename(path, aside := os.path.join({_FOLDER!r}, {_ASIDE!r} + str(os.stat(path).st_ino)))
    waiting.append(aside)

def remove_once_detached():
    if waiting and not os.fork():
        os.setsid()
        os.closerange(0, 3)
        for aside in waiting:
            while is_attached(aside):
                time.sleep(0.5)
            with contextlib.suppress(FileNotFoundError):
                os.remove(aside)

waiting = []
multiprocessing.resource_tracker._CLEANUP_FUNCS["shared_memory"] = remove
"""
"""A dead maker's segment that others still have is only put aside, so that the maker can come back to that very one.
The kernel grants that lease only while nobody else has the file open or mapped."""
_remade: dict[str, str] = {}
"""Each with its name now. Only these go to the resource tracker. One that has outlived its maker may be meant to."""
renamed: list[str] = []
"""Those whose names were taken when they had to be made again."""
is_trial = False
"""This is a fork that only tries a pickle, while the actor goes on with the segments."""


def install() -> None:
    when_imported("_posixshmem", _note_creations)
    when_imported("multiprocessing.shared_memory", attached_segments.adapt)
    when_imported("multiprocessing.shared_memory", _begin_stretches)
    when_imported("multiprocessing.util", _instruct_tracker)
    when_imported("multiprocessing.resource_tracker", _track_only_own)


def _note_creations(module: Any) -> None:
    real = module.shm_open

    @functools.wraps(real)
    def shm_open(path: str, flags: int, mode: int = 0o777) -> Any:
        if not flags & os.O_EXCL:
            descriptor = real(_name_of(file := owned.find(_path_of(path))), flags, mode)
            maps.note_segment(file, is_afresh=False)
            return descriptor
        with unrecorded():
            file, work_item = _path_of(path), owned.work_item_name()
            if (
                owned.is_marked(file, work_item) and not owned.has(file) and not disks.is_debugging()
            ):  # By a dead attempt.
                os.remove(file)
            descriptor = real(path, flags, mode)
            owned.mark(file, work_item)
        owned.note(file)
        maps.note_segment(file, is_afresh=True)
        if not children.is_child:
            if process.actor:  # No pickle could be made for each store by another process.
                process.actor.allow_output_snapshots()
            ProtectedMaps.carry(file)
            sign(file)
        return descriptor

    module.shm_open = shm_open


def sign(path: str) -> None:
    """So that its users can find this work item, wherever it is recovered."""
    if work_item := process.actor.id if process.actor else thread.run and thread.run.id:
        attached_segments.sign(path, work_item)


def _begin_stretches(module: Any) -> None:
    """A file's begins as that is closed, but a segment stays open."""
    real = module.SharedMemory.__init__

    @functools.wraps(real)
    def attach(*args: Any, **keywords: Any) -> None:
        real(*args, **keywords)
        maps.begin_call()

    module.SharedMemory.__init__ = attach


def _instruct_tracker(module: Any) -> None:
    real = module.spawnv_passfds

    @functools.wraps(real)
    def spawnv_passfds(path: Any, args: list[Any], passfds: Any) -> Any:
        if isinstance(args[-1], str) and args[-1].startswith(_TRACKERS_COMMAND):
            args = [*args[:-1], f"{_IN_THE_TRACKER}try: {args[-1]}\nfinally: remove_once_detached()"]
        return real(path, args, passfds)

    module.spawnv_passfds = spawnv_passfds


def take_back(path: str, inode: int, born_ns: int) -> None:
    """Gives its name again to one that the tracker of the work item's last worker has put aside."""
    aside = os.path.join(_FOLDER, f"{_ASIDE}{inode}")
    if is_segment(path) and not is_trial and not disks.is_debugging() and (disks.birth_of(aside) or 0) == born_ns:
        with contextlib.suppress(FileNotFoundError, FileExistsError):
            os.link(aside, path)
            _remade[path] = _name_of(path)
            os.remove(aside)


def _track_only_own(module: Any) -> None:
    """Python would remove a segment when any process that has attached it dies, though its maker lives on."""
    register, unregister, attached = module.register, module.unregister, set[str]()

    @functools.wraps(register)
    def register_own(name: str, kind: str) -> None:
        if kind == "shared_memory" and not owned.has(_path_of(name)) and name not in registered:
            return attached.add(name)
        attached.discard(name)
        registered.add(name)
        register(name, kind)

    @functools.wraps(unregister)
    def unregister_own(name: str, kind: str) -> None:
        registered.discard(name)
        attached.remove(name) if name in attached else unregister(name, kind)

    registered: set[str] = set()
    module.register, module.unregister = register_own, unregister_own


def _path_of(name: str) -> str:
    return os.path.join(_FOLDER, name.lstrip("/"))


def _name_of(path: str) -> str:
    return f"/{os.path.basename(path)}"


def is_segment(path: str) -> bool:
    return os.path.dirname(path) == _FOLDER


def attached(paths: Iterable[str]) -> dict[str, str]:
    """Those that other work items have made, and will make again wherever they are recovered. Each has its maker."""
    makers = {path: owned.maker_of(path) for path in paths if is_segment(path) and not owned.has(path)}
    return {path: maker for path, maker in makers.items() if maker and _ASIDE not in path}


def warn_of_move(path: str) -> None:
    if process.actor:
        news = f"has been recovered with a new {path}. No process that has stayed on its old machine shares that."
        process.actor.warn("moved segment", news)


def tracker() -> tuple[int, bytes] | None:
    """The process that will remove this one's segments when it ends, and when that began."""
    module = sys.modules.get("multiprocessing.resource_tracker")
    known = module._resource_tracker._pid if module else None
    pid = known and Nondeterminism.present_child(known)  # A restore has given it another.
    return (pid, began) if pid and (began := _beginning_of(pid)) else None


def _beginning_of(pid: int) -> bytes | None:
    try:
        with unrecorded():
            stat = procfs.Stat.of(pid)
    except (OSError, ValueError):
        return None
    return None if stat.state == b"Z" else b"%d" % stat.started_ticks


@functools.cache
def end_tracker(pid: int, began: bytes) -> None:
    """That of the work item's last worker. Until it has ended, a segment that is there may be about to go."""
    with unrecorded(), contextlib.suppress(OSError):
        deadline = time.monotonic() + _TRACKER_WAIT_S
        while not is_trial and not disks.is_debugging() and _beginning_of(pid) == began:
            if time.monotonic() > deadline:
                with open(f"/proc/{pid}/cmdline", "rb") as command:
                    if b"multiprocessing.resource_tracker" not in command.read():
                        return
                os.kill(pid, signal.SIGKILL)
            time.sleep(0.005)


def adopt(path: str, size_bytes: int) -> bool:
    """If it is whole. This and the next are for checkpoints of format 35, which hold a segment's bytes themselves."""
    if is_whole := not is_trial and os.stat(path).st_size == size_bytes:
        owned.note(path)
    return is_whole


def make_again(path: str, data: Any, position: int) -> mmap.mmap:
    """It has its full size only once it has its contents."""
    descriptor = memory_file("trial") if is_trial else _open_own(path)
    with io.BufferedRandom(io.FileIO(descriptor, "r+")) as file:
        file.write(data)
        file.truncate()
        memory = mmap.mmap(file.fileno(), len(data))
    memory.seek(position)
    return memory


def _open_own(path: str) -> Any:
    """One that has the name already may be anybody's, so the actor's then gets another."""
    shm_open, name = importlib.import_module("_posixshmem").shm_open, f"/{os.path.basename(path)}"
    if path in _remade:
        name = _remade[path]
        descriptor = shm_open(name, os.O_RDWR | os.O_CREAT, 0o600)
    else:
        try:
            descriptor = shm_open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        except FileExistsError:
            name = f"/psm_{os.urandom(8).hex()}"
            descriptor = shm_open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
            renamed.append(path)
    _remade[path] = name
    return descriptor


def reduce_own(segment: Any) -> tuple[Any, ...] | None:
    path = _path_of(segment._name)
    if not segment._flags & os.O_EXCL:
        return None
    if os.path.exists(path) and not owned.has(path):
        return None
    return object.__new__, (type(segment),), vars(segment) | {"_buf": None, "_fd": -1}, None, None, _attach


def _attach(segment: Any, attributes: dict[str, Any]) -> None:
    vars(segment).update(attributes)
    if segment._mmap is not None:
        segment._buf = memoryview(segment._mmap)
    path = _path_of(segment._name)
    name = _name_of(owned.find(path)) if owned.is_rebuilt(path) else _remade.get(path)
    if not is_trial and name:
        segment._name = name
        if getattr(segment, "_track", True):
            importlib.import_module("multiprocessing.resource_tracker").register(segment._name, "shared_memory")
