"""Says when the output snapshots of an actor with recorded turns may end, and when its replay is too long to do without
them."""

from __future__ import annotations

import time

from upwell._core.recording import unrecorded
from upwell._worker.checkpoint.image.pace import first_image_after_s

_LEAST_CALM_S, _MAX_CALM_S = 0.25, 60.0
"""Output snapshots end once they have had no cause for so long. That doubles each time, since to begin again takes an
image."""
_EASING = 4
"""It is divided by this if the actor has then done without them for so many times as long."""
_LEAST_SLOW_REPLAY_S, _MISSED_IMAGES = 5.0, 3
"""A replay is slow if it takes so much processor time, and more than would have paid for so many images."""


class Calm:
    def __init__(self) -> None:
        self.causes = 0
        """How many there have been."""
        self._needed_s = _LEAST_CALM_S
        self._since_s, self._imaged_at_cpu_s = _clocks()

    def note_cause(self, *, has_output_snapshots: bool) -> None:
        now_s, _ = _clocks()
        if not has_output_snapshots and now_s - self._since_s > _EASING * self._needed_s:
            self._needed_s = max(self._needed_s / _EASING, _LEAST_CALM_S)
        self.causes, self._since_s = self.causes + 1, now_s

    def has_lasted(self) -> bool:
        """A process that has been restored on another machine may find the clock far behind."""
        return abs(_clocks()[0] - self._since_s) > self._needed_s

    def note_end(self) -> None:
        self._needed_s, self._since_s = min(2 * self._needed_s, _MAX_CALM_S), _clocks()[0]

    def note_image(self) -> None:
        self._imaged_at_cpu_s = _clocks()[1]

    def is_replay_slow(self) -> bool:
        work_s = _clocks()[1] - self._imaged_at_cpu_s
        with unrecorded():
            return work_s > _LEAST_SLOW_REPLAY_S and work_s > _MISSED_IMAGES * first_image_after_s()


@unrecorded()
def _clocks() -> tuple[float, float]:
    return time.monotonic(), time.process_time()
