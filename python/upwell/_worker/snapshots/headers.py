"""What an image or a cut must say of the process, and leave out of it."""

from __future__ import annotations

import contextlib
import fcntl
import os
import re
import sys
from collections.abc import Collection
from typing import Any

from upwell._process import attached, process
from upwell._worker import leftovers
from upwell._worker.checkpoints import own_files
from upwell._worker.inputs import disks, made
from upwell._worker.snapshots import substitutes
from upwell._worker.snapshots.writing import Header

_STORE_MAPPINGS = ["/memfd:upwell"]
_CACHE_MAPPINGS = ["/mesa_shader_cache/index", "/hsperfdata_"]
"""Mesa's hints of which shaders it has compiled, and a JVM's counters. No result rests on sharing them."""
_GAUGES = re.compile(r"/proc/(loadavg|\d+/task/\d+/schedstat)")
"""What the session reads for its own sake, and opens again."""

_streams: dict[int, Any] = {}


def header_of(
    subject: str,
    needed: list[str],
    wanted: substitutes.Wanted,
    *,
    lists_made: bool,
    files: own_files.Saved | None = None,
) -> Header:
    program = attached().program
    packages = filter(None, [program.environment.working_dir, *program.environment.modules])
    archives = [(package.digest, package.archive._id) for package in packages]
    shelves = unpacker.shelves() if (unpacker := sys.modules.get("upwell._worker.packages")) else []
    own = {path: disks.disk_of(path) for path in own_files.not_carried(files, made.by_this_job())} if lists_made else {}
    return Header(subject, program.job, archives, shelves, _outputs(), own, needed, wanted, files=files)


def is_task_or_script() -> bool:
    return process.actor is None or process.is_script


def _outputs() -> list[str]:
    paths = [os.readlink("/proc/self/cwd")]
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY:
                paths.append(os.readlink(f"/proc/self/fd/{descriptor}"))
    return [path for path in paths if os.path.isabs(path)]


def _standard_streams() -> dict[int, Any]:
    streams = {}
    for descriptor in 0, 1, 2:
        with contextlib.suppress(OSError):
            status = os.fstat(descriptor)
            streams[descriptor] = status.st_dev, status.st_ino
    return streams


def _gauges() -> list[int]:
    found = []
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if _GAUGES.fullmatch(os.readlink(f"/proc/self/fd/{name}")):
                found.append(int(name))
    return found


def note_streams() -> None:
    """The standard ones are those that a node has just given this process."""
    global _streams
    _streams = _standard_streams()


def exclusions(left: Collection[int]) -> dict[str, Any]:
    """The options of a capture that leaves these descriptors, and the engine's own things, to the restored process."""
    streams = _standard_streams()
    return {
        "inherit_fds": [it for it in streams if it in left or streams[it] == _streams.get(it)],
        "leave_fds": [it for it in (*left, *_gauges()) if it not in streams],
        "leave_mappings": _STORE_MAPPINGS,
        "cache_mappings": _CACHE_MAPPINGS,
        "carries_children": leftovers.may_carry_children,
    }
