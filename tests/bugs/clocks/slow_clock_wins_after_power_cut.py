# Bug U2553: fixed.
"""After a power cut, the machine that boots first has a wall clock that is a day slow. The other two, whose clocks are
right, adopt it, so tasks' time.monotonic() goes back a day, while a recovered actor's does not. That actor then drops
every fresh report as over a minute old. It should keep them."""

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


def main():
    cluster = Clocked(3)
    assert cluster.script(SCRIPT) == "10 of 10 kept"
    cluster.power_cut()
    cluster.uptimes = {1: 1, 2: 2, 3: 3}
    cluster.set_clock(2, 0 if CONTROL else -86_400)
    cluster.start(2)
    time.sleep(2)
    cluster.start(1), cluster.start(3)
    assert cluster.settled()
    return differs(last_line(cluster.script(SCRIPT)), "10 of 10 kept")


run(main)
