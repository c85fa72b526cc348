# Bug U2654: fixed.
"""The founder's machine is suspended for six seconds, as a virtual machine is. Its monotonic clock stands still
meanwhile, and its wall clock is right afterwards. From then on its tasks' time.monotonic() is behind that of the other
machines' tasks. They should agree."""

from tools import stepped_clocks
from tools.stepped_clocks import *

PAUSE_S = 6
SCRIPT = """
import statistics, time
@ray.remote
def origin():
    return statistics.median(time.time() - time.monotonic() for _ in range(9))
first, third = ray.get([origin.options(resources={name: 1}).remote() for name in ("n1", "n3")])
print("together" if abs(first - third) < 4 else "apart")
"""


def main():
    walls, monotonics = "CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE", "CLOCK_MONOTONIC"
    (WORK / "clock.c").write_text(SOURCE.read_text().replace(walls, monotonics))
    stepped_clocks.SOURCE = WORK / "clock.c"
    cluster = Clocked(3)
    root = psutil.Process(cluster.processes[1].pid)
    family = [root, *root.children(recursive=True)]
    [process.suspend() for process in family]
    time.sleep(PAUSE_S + 0.1)
    cluster.set_clock(1, 0 if CONTROL else -PAUSE_S)
    [process.resume() for process in family if process.is_running()]
    assert cluster.settled()
    return differs(last_line(cluster.script(SCRIPT)), "together")


run(main)
