"""Says how much of a work item's time goes on the snapshots that its outputs wait for, and tells its driver why."""

from __future__ import annotations

import time
from typing import TYPE_CHECKING

from upwell._core.recording import unrecorded
from upwell._native import JobNotes, Nondeterminism

if TYPE_CHECKING:
    from upwell._native import Session

METRIC = "upwell_snapshot_share"
"""`upwell top` knows it by this name."""
_HELP = "The share of an actor's or a task's time that goes on snapshots for its outputs"
_WINDOW_S = 10.0
_NOTABLE_SHARE, _DOMINANT_SHARE = 0.05, 0.5
_DOMINANT_WINDOWS, _LEAST_SNAPSHOTS = 3, 20
"""The driver is told after so many windows in a row, with so many snapshots in each. A few slow ones say little."""


class Overhead:
    def __init__(self, session: Session) -> None:
        self.cause: str | None = None
        """Why there are any, unless it is an unrecorded operation."""
        self._session = session
        self._since_s = self._spent_s = 0.0
        self._snapshots = self._dominant_windows = 0

    @unrecorded()
    def add(self, began_s: float, subject: str, driver: str, work_item: bytes) -> None:
        """For one that has just been kept. A restored process may have another machine's clock."""
        now_s = time.monotonic()
        if not self._since_s <= began_s <= now_s <= self._since_s + 2 * _WINDOW_S:
            self._since_s, self._spent_s, self._snapshots, self._dominant_windows = now_s, 0.0, 0, 0
            return
        self._spent_s, self._snapshots = self._spent_s + now_s - began_s, self._snapshots + 1
        if now_s - self._since_s < _WINDOW_S:
            return
        share = self._spent_s / (now_s - self._since_s)
        is_dominant = share >= _DOMINANT_SHARE and self._snapshots >= _LEAST_SNAPSHOTS
        self._dominant_windows = self._dominant_windows + 1 if is_dominant else 0
        self._since_s, self._spent_s, self._snapshots = now_s, 0.0, 0
        if share >= _NOTABLE_SHARE:
            series = METRIC, "gauge", "", (("id", work_item.hex()), ("work", subject))
            JobNotes(self._session).measured(driver, None, None, [(series, _HELP, 0.0, share)], False)
        if self._dominant_windows == _DOMINANT_WINDOWS:
            text = f"{subject} spends {share:.0%} of its time on snapshots, since {self._why()}."
            self._session.warn_once(driver, f"overhead:{subject}", text)

    def _why(self) -> str:
        noted = Nondeterminism.cause()
        return self.cause or f"it does what cannot be recorded{f' ({noted})' if noted else ''}"
