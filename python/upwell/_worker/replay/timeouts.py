"""The clock by which a replay decides that it has waited long enough."""

import time

# How long a replay waits for what an earlier run found ready, beyond twice the time that that waited for it.
TIMEOUT_S = 5.0
# Whoever waits looks much more often than this.
_LONGEST_GAP_S = 0.5


class WakingClock:
    """Leaves out the time in which its process stood still, frozen or in an image, since nothing could happen then."""

    def __init__(self) -> None:
        self._read_at = time.monotonic()
        self._elapsed_s = 0.0

    def elapsed_s(self) -> float:
        last, self._read_at = self._read_at, time.monotonic()
        self._elapsed_s += min(max(self._read_at - last, 0.0), _LONGEST_GAP_S)
        return self._elapsed_s

    def reading_at(self, moment: float) -> float:
        """What it said at that time by `time.monotonic`, which must not be long before its last reading."""
        return self._elapsed_s - min(self._read_at - moment, _LONGEST_GAP_S)
