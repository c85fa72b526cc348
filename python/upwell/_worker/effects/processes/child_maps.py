"""Writable maps in a worker's forks, where no store is seen: see `crates/recorder/src/files/children/maps`."""

from __future__ import annotations

import mmap
import os
import sys
from typing import Any

from upwell._core.process import process
from upwell._core.recording import unrecorded
from upwell._native import ChildMaps, ProtectedMaps
from upwell._worker.effects.files import maps
from upwell._worker.replay import disks, owned

_is_workers = _has_maps = _inherits_maps = _is_listening = False


def install() -> None:
    os.register_at_fork(before=_before_fork, after_in_child=_in_child)
    ProtectedMaps.call_before_native_forks(lambda: maps.prepare_fork(is_native=True))


def _before_fork() -> None:
    global _is_workers, _has_maps, _inherits_maps
    _inherits_maps = False
    if process.is_worker:
        paths = maps.prepare_fork()
        _is_workers, _has_maps = True, any(map(_may_be_shared, paths))
        _inherits_maps = bool(paths or ProtectedMaps.all())
        if ProtectedMaps.all():
            ProtectedMaps.expect_pythons_fork()


def _in_child() -> None:
    global _is_listening
    if _inherits_maps:
        maps.begin_fork()
        ChildMaps.announce_fork()
    if _has_maps:
        ProtectedMaps.fence_fork()
    elif _is_workers and not _is_listening:
        _is_listening = True
        sys.addaudithook(_look_for_map)


def go_on() -> None:
    """In a restored process, whose children stand still until this has looked at their files."""
    ChildMaps.go_on(list(owned.rebuilt))


def _may_be_shared(path: str) -> bool:
    """With other machines, to which any disk may be exported."""
    return not path.startswith("/dev/") and disks.exists(path)


def _look_for_map(event: str, args: tuple[Any, ...]) -> None:
    global _has_maps
    if event == "mmap.__new__" and args[2] in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE) and not _has_maps:
        with unrecorded():
            _has_maps = _may_be_shared(os.path.realpath(f"/proc/self/fd/{args[0]}"))
        if _has_maps:
            ProtectedMaps.fence_fork()
