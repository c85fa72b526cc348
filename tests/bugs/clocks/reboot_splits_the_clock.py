# Bug U3: fixed.
"""On one machine, tasks stamp their reports with `time.monotonic()`, and an actor drops those over a minute old.
After a reboot the actor's clock goes on from the old boot and the tasks' does not, so it drops every new report.
They should be kept, as in plain Python."""

from tools.hosts import *

SCRIPT = """
import time
@ray.remote
class Monitor:
    def is_fresh(self, stamp):
        return time.monotonic() - stamp < 60
@ray.remote
def report():
    return time.monotonic()
monitor = Monitor.options(name="monitor", lifetime="detached", get_if_exists=True).remote()
print(sum(ray.get([monitor.is_fresh.remote(report.remote()) for _ in range(10)])), "of 10 kept")
"""


def main():
    before = Host(1, older_s=0 if CONTROL else 86_400)
    address = before.found("--copies", 1)
    assert ask(address, SCRIPT) == "10 of 10 kept"
    power_off(before)
    Host(1).start(*before.flags)
    return differs(ask(address, SCRIPT), "10 of 10 kept")


run(main)
