"""The machine's own clocks. An engine that replays a task may give it old times, which would make old timings."""

import time

monotonic = getattr(time.monotonic, "__wrapped__", time.monotonic)
wall = getattr(time.time, "__wrapped__", time.time)
