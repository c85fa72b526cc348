"""What an image or an output snapshot must say of the process, and leave out of it."""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Collection
from typing import Any

from upwell._core.process import attached, process
from upwell._native import OpenDescriptor, open_descriptors
from upwell._worker.checkpoint import own_files
from upwell._worker.checkpoint.image import substitutes
from upwell._worker.checkpoint.image.writing import Header
from upwell._worker.effects.processes import leftovers
from upwell._worker.replay import disks, made

_STORE_MAPPINGS = ["/memfd:upwell"]
_CACHE_MAPPINGS = ["/mesa_shader_cache/index", "/hsperfdata_"]
"""Mesa's hints of which shaders it has compiled, and a JVM's counters. No result rests on sharing them."""
_GAUGES = re.compile(r"/proc/(loadavg|\d+/task/\d+/schedstat)")
"""What the session reads for its own sake, and opens again. It marks its descriptors by `O_NOFOLLOW`."""

_inherited = [0, 1, 2]
"""The standard streams that the last snapshot has left to the worker which restores it."""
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
    cache_folders = unpacker.cache_folders() if (unpacker := sys.modules.get("upwell._worker.startup.packages")) else []
    own = (
        {path: disks.disk_of(path) for path in own_files.not_carried(files, made.by_this_work_item())}
        if lists_made
        else {}
    )
    header = Header(subject, program.job, archives, cache_folders, _outputs(), own, needed, wanted, files=files)
    return header._replace(interpreter=_interpreters().held.wanted) if _interpreters() else header


def installed_files() -> list[str]:
    return _interpreters().installed_files() if _interpreters() else []


def _interpreters() -> Any:
    """Only a worker that runs in a `runtime_env`'s Python has imported that."""
    module = sys.modules.get("upwell._worker.startup.interpreters")
    return module if module and module.held else None


def is_task_or_script() -> bool:
    return process.actor is None or process.is_script


def _outputs() -> list[str]:
    written = [it.path for it in open_descriptors() if it.flags & os.O_ACCMODE == os.O_WRONLY]
    return [path for path in (os.readlink("/proc/self/cwd"), *written) if os.path.isabs(path)]


def _standard_streams(descriptors: list[OpenDescriptor]) -> dict[int, Any]:
    return {it.number: it.identity for it in descriptors if it.number <= 2}


def note_streams() -> None:
    """The standard ones are those that a node has just given this process."""
    global _streams
    _streams = {number: it for number, it in _standard_streams(open_descriptors()).items() if number in _inherited}


def exclusions(left: Collection[int]) -> dict[str, Any]:
    """The options of a capture that leaves these descriptors, and the engine's own things, to the restored process."""
    streams = _standard_streams(descriptors := open_descriptors())
    gauges = [it.number for it in descriptors if it.flags & os.O_NOFOLLOW and _GAUGES.fullmatch(it.path)]
    _inherited[:] = [it for it in streams if it in left or streams[it] == _streams.get(it)]
    return {
        "inherit_fds": _inherited[:],
        "leave_fds": [it for it in (*left, *gauges) if it not in streams],
        "leave_mappings": _STORE_MAPPINGS,
        "cache_mappings": _CACHE_MAPPINGS,
        "carries_children": leftovers.may_carry_children,
    }
