# Bug U2653: fixed.
"""After a power cut every machine's wall clock is a day slow. Tasks' time.monotonic() went back a day, while a
recovered actor's did not, so it dropped every fresh report as over a minute old. It should keep them."""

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
    for n in 1, 2, 3:
        cluster.set_clock(n, 0 if CONTROL else -86_400)
        cluster.start(n)
    assert cluster.settled()
    return differs(last_line(cluster.script(SCRIPT)), "10 of 10 kept")


run(main)
