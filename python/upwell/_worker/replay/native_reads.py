"""Notices that an actor's call has read a file by way of C, as SQLite, HDF5 and image decoders do.

Nothing can record what such code reads, but the kernel counts the bytes that each thread has read. That serves where
there is no interception. It misses a map and a library's own threads, so to open a file is noticed too.
"""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Iterator

from upwell._core.high_descriptors import out_of_the_way
from upwell._core.process import process
from upwell._core.recording import Exemption, exempted
from upwell._native import Nondeterminism, Recorder

_WAKE_UP_BYTES = 8
"""The engine itself reads this much at a time, from event counters."""


class NativeReads:
    """Made and used by the thread that runs the calls."""

    def __init__(self) -> None:
        self.counters = _open_counters()
        self._counted_bytes = 0
        self.take_bytes()
        Nondeterminism.replace_has_read(False)
        process.snapshot_hooks.append(self)

    def before_snapshot(self) -> list[int]:
        return [] if self.counters is None else [self.counters]

    def after_snapshot(self, *, is_restored: bool) -> None:
        if is_restored and self.counters is not None:
            os.close(self.counters)
            self.counters = _open_counters()

    @contextlib.contextmanager
    def ignored(self) -> Iterator[None]:
        """Leaves out what is read meanwhile."""
        earlier_bytes = self.take_bytes()
        try:
            with openings_ignored():
                yield
        finally:
            self.take_bytes()
            self._counted_bytes -= earlier_bytes

    @exempted
    def take_bytes(self) -> int:
        """Since last time."""
        if self.counters is None:
            return 0
        try:
            text = os.pread(self.counters, 256, 0)
            _, total_bytes, _, _, _, reads, *_ = text.split()
            own_bytes, own_reads = Recorder.engines_reads()
            counted_bytes = int(total_bytes) - own_bytes - _WAKE_UP_BYTES * (int(reads) - own_reads)
        except (OSError, ValueError):  # User code has closed it.
            self.counters = None
            return 0
        read_bytes = counted_bytes - self._counted_bytes
        self._counted_bytes = counted_bytes + len(text) - _WAKE_UP_BYTES
        return max(read_bytes, 0)


@contextlib.contextmanager
def openings_ignored() -> Iterator[None]:
    had_read, exemption = Nondeterminism.replace_has_read(False), Nondeterminism.set_exemption(Exemption.ALL)
    try:
        yield
    finally:
        Nondeterminism.replace_has_read(had_read)
        Nondeterminism.set_exemption(exemption)


def unseen() -> contextlib.AbstractContextManager[None]:
    """For reads that are no input of the actor's, or whose outcome is recorded."""
    actor = process.actor
    is_counted = threading.current_thread() is threading.main_thread()
    return actor.inputs.native_reads.ignored() if actor and is_counted else contextlib.nullcontext()


def _open_counters() -> int | None:
    if Nondeterminism.has_interception():  # That sees each read, and can tell the engine's own from the work item's.
        return None
    try:
        with out_of_the_way():
            return os.open("/proc/thread-self/io", os.O_RDONLY)
    except OSError:  # This kernel keeps none.
        return None
