# Bug U2653: fixed.
"""The founder starts with a wall clock that is an hour fast, which NTP then corrects. Later power fails, and every
machine comes back with a right clock. Tasks' time.monotonic() goes back an hour, while a recovered actor's does not, so
it drops every fresh report as over a minute old. It should keep them."""

from tools.stepped_clocks import *

SCRIPT = """
import time
@ray.remote
class Monitor:
    def is_fresh(self, stamp):
        return time.monotonic() - stamp < 60
@ray.remote(resources={"n3": 1})
def report():
    return time.monotonic()
monitor = Monitor.options(name="monitor", lifetime="detached", get_if_exists=True, resources={"n3": 1}).remote()
print(sum(ray.get([monitor.is_fresh.remote(report.remote()) for _ in range(10)])), "of 10 kept")
"""


class Machines(Clocked):
    def start(self, n, *flags):
        self.set_clock(n, 3600 if "--found" in flags and not CONTROL else 0)
        super().start(n, *flags)


def main():
    cluster = Machines(3)
    cluster.set_clock(1, 0)
    assert cluster.script(SCRIPT) == "10 of 10 kept"
    cluster.power_cut()
    cluster.uptimes = {1: 1, 2: 2, 3: 3}
    [cluster.start(n) for n in (1, 2, 3)]
    assert cluster.settled()
    return differs(last_line(cluster.script(SCRIPT)), "10 of 10 kept")


run(main)
