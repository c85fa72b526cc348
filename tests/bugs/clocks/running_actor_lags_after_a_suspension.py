# Bug U2654: fixed.
"""A machine's monotonic clock stands still for six seconds, as in a suspension, but its node and its actor live on.
That actor's time.monotonic() stayed behind the other machines'. It should catch up."""

from tools import stepped_clocks
from tools.stepped_clocks import *

PAUSE_S = 6
SCRIPT = """
import time
@ray.remote(max_restarts=0)
class Watch:
    def origin(self):
        return sorted(time.time() - time.monotonic() for _ in range(9))[4]
watches = [Watch.options(name=it, lifetime="detached", get_if_exists=True, resources={it: 1}) for it in ("n2", "n3")]
second, third = ray.get([it.remote().origin.remote() for it in watches])
print("together" if abs(second - third) < 4 else "apart")
"""


class Patient(Clocked):
    def start(self, n, *flags):
        super().start(n, "--failure-timeout-s", 60, "--longest-timeout-s", 60, *flags)


def main():
    walls, monotonics = "CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE", "CLOCK_MONOTONIC"
    (WORK / "clock.c").write_text(SOURCE.read_text().replace(walls, monotonics))
    stepped_clocks.SOURCE = WORK / "clock.c"
    cluster = Patient(3)
    assert last_line(cluster.script(SCRIPT)) == "together"
    root = psutil.Process(cluster.processes[2].pid)
    family = [root, *root.children(recursive=True)]
    [process.suspend() for process in family]
    time.sleep(PAUSE_S + 0.1)
    cluster.set_clock(2, 0 if CONTROL else -PAUSE_S)
    [process.resume() for process in family if process.is_running()]
    until(lambda: last_line(cluster.script(SCRIPT)) == "together")
    return differs(last_line(cluster.script(SCRIPT)), "together")


run(main)
