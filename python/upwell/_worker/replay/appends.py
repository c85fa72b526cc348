"""Appends by a library's thread that has outlived the step which started it, as TensorBoard's writer has.

It has no input log, so its appends wait for output snapshots. If the actor must be replayed all the same, its calls
hand the thread the same again. So what that appends to a file is one stream of bytes, and the file says how far the
actor's attempts have come in that. A recovered actor leaves out what is there.
"""

from __future__ import annotations

import contextlib
import dataclasses
import io
import mmap
import os
import struct
from collections.abc import Callable
from os import fstat, lseek, write
from typing import TYPE_CHECKING, Any

from upwell._core import procfs
from upwell._core.process import process
from upwell._core.recording import Exemption, unrecorded
from upwell._native import CoveredChanges, Nondeterminism, Recorder
from upwell._worker.replay import entropy, owned

if TYPE_CHECKING:
    from upwell._native import InputStream

_COUNT = struct.Struct("<Q")
_MAX_STREAMS = 4096

has_threads = False
"""A step of this actor has started one."""
_steps: dict[bytes, InputStream] = {}
"""Those that may be running."""
_stream_name: str | None = None


@dataclasses.dataclass
class _Stream:
    total_bytes: int = 0
    position: int = 0
    """Where in the file its last bytes end. Others may append there too."""


_streams: dict[str, _Stream] = {}


def note_thread() -> None:
    global has_threads
    if process.actor:
        has_threads = True
        _keep_input_stream()


def note_step() -> None:
    """As it begins."""
    if process.actor and not process.actor.overlap:
        _steps.clear()
    _keep_input_stream()


def end_step(step: bytes) -> None:
    """For an actor whose calls overlap."""
    _steps.pop(step, None)


def _keep_input_stream() -> None:
    if input_stream := Recorder.input_stream():
        _steps[input_stream.step] = input_stream


def begin_afresh() -> None:
    """For an actor that comes back from a pickle, which does not say how far its threads had come."""
    global _stream_name
    _stream_name = entropy.real_urandom(8).hex()


def append(descriptor: int, path: str, data: Any) -> int:
    """As `os.write`."""
    actor = process.actor
    if actor is None or actor.keeps_no_history() or (path not in _streams and len(_streams) >= _MAX_STREAMS):
        return write(descriptor, data)
    # The bytes may rest on what they have read, such as the time. An output snapshot ahead of them will save what has
    # been sent.
    _each_running(Recorder.send if CoveredChanges.was_covered() else Recorder.save)
    with unrecorded():
        name = f"user.upwell.appended.{_stream_name or owned.work_item_name()}"
        stream = _streams.get(path) or _streams.setdefault(path, _Stream())
        ahead_bytes = _count_in(descriptor, name) - stream.total_bytes if actor.recovered else 0
        size_bytes = min(ahead_bytes, len(data))
        start = _find(descriptor, data[:size_bytes], stream.position) if size_bytes > 0 else -1
        # A buffer may be flushed later than the first time. But the mere beginning of a line may be found anywhere.
        if start >= 0 and (size_bytes == len(data) or start + size_bytes == fstat(descriptor).st_size):
            stream.position = lseek(descriptor, start + size_bytes, os.SEEK_SET)
            stream.total_bytes += size_bytes
            return size_bytes
        if len(data) > ahead_bytes:
            with contextlib.suppress(OSError):
                os.setxattr(descriptor, name, _COUNT.pack(stream.total_bytes + len(data)))
    size_bytes = _write_behind_output_snapshot(descriptor, data)
    stream.position = lseek(descriptor, 0, os.SEEK_CUR) if ahead_bytes <= 0 else stream.position
    stream.total_bytes += size_bytes
    return size_bytes


def _write_behind_output_snapshot(descriptor: int, data: Any) -> int:
    exemption = Nondeterminism.set_exemption(Exemption.NONE)
    try:
        return write(descriptor, data)
    finally:
        Nondeterminism.set_exemption(exemption)


def _each_running(act: Callable[[], None]) -> None:
    """Acts as an input stream of each step that is running, and forgets the others."""
    for step, input_stream in _steps.copy().items():
        outer = Recorder.enter(input_stream)
        try:
            act() if Recorder.is_recording() else _steps.pop(step, None)
        finally:
            Recorder.enter(outer)


def _count_in(descriptor: int, name: str) -> int:
    """It is written ahead of the bytes, so the last of them may be missing."""
    with contextlib.suppress(OSError, struct.error):
        return int(_COUNT.unpack(os.getxattr(descriptor, name))[0])
    return 0


def _find(descriptor: int, data: Any, position: int) -> int:
    with (
        contextlib.suppress(OSError, ValueError),
        io.FileIO(procfs.link_to(descriptor)) as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as contents,
    ):
        return contents.find(data, position)
    return -1
