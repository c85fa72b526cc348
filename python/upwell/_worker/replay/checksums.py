"""Has a task raise if its replay writes other bytes to a file than it had, for a cause that nothing has noticed.

The log has the size and the checksum of all that was written, as of each write. A replay's buffer may be flushed at
other times, so it compares each of those once it has got that far.
"""

from __future__ import annotations

import struct
import zlib
from typing import Any

from upwell._core import recording
from upwell._core.process import process, thread
from upwell._native import Races, Recorder
from upwell._worker.replay import children, notices, open_transactions

_ENTRY = struct.Struct("<QI")
_Sum = tuple[int, int]


def are_compared() -> bool:
    """Actors and threads have output snapshots for what is not noticed. A task that takes timings may write those
    down."""
    run = None if process.actor or children.is_child or not Recorder.is_recording() else thread.run
    return bool(run and run.id != recording.step_with_timings and not Races.has_any())


class Checksums:
    """Of one open file."""

    def __init__(self, token: int) -> None:
        self._site, self._compared_bytes = recording.site_of("checksums", token), 0
        self._written: _Sum = 0, 0
        self._ahead: _Sum | None = None

    def add(self, data: Any) -> None:
        self._written = self._with(data)

    def compare(self, data: Any) -> None:
        """Ahead of a write."""
        now = self._with(data)
        while self._compared_bytes < now[0]:
            self._ahead = past = self._ahead or self._recall_or_record(now)
            if past[0] > now[0]:
                return
            if past != now and past[0] > self._written[0] and past != self._with(data[: past[0] - self._written[0]]):
                _refuse()
            self._compared_bytes, self._ahead = past[0], None

    def compare_all(self) -> None:
        """As the file is closed."""
        is_due = self._compared_bytes < self._written[0]
        if self._ahead or (is_due and self._recall_or_record(self._written) != self._written):
            _refuse()

    def _with(self, data: Any) -> _Sum:
        return self._written[0] + len(data), zlib.crc32(data, self._written[1])

    def _recall_or_record(self, now: _Sum) -> _Sum:
        past = Recorder.recall_or_record_for_append(self._site, _ENTRY.pack(*now))
        return _ENTRY.unpack(past) if past else now


def _refuse() -> None:
    open_transactions.refuse_if_afresh()
    notices.refuse("written", "it came to write other bytes to a file than it had written there")
