# Bug O7611: fixed.
"""WRONG counter, in silence, with no fault. A job counts 100 samples at its start, and runs short-lived actors, as a
sweep does, that each set one gauge with 50 labels. It has 51 series by its own count. Each actor's now count apart
against the shard's 10,000, and stay for good, so the counter is forgotten and begins again. Right: 101. The control
has 20 actors.
"""

from tools.job_listings import *

SCRIPT = """
import sys, time, upwell
from upwell.util.metrics import Counter, Gauge

@upwell.remote
class Trial:
    def run(self):
        gauge = Gauge("norm", tag_keys=("layer",))
        for layer in range(50):
            gauge.set(1, {"layer": str(layer)})

Counter("samples").inc(100)
time.sleep(1)
for number in range(int(sys.argv[1])):
    upwell.get((trial := Trial.remote()).run.remote())
    if number % 2:
        upwell.kill(trial)
Counter("samples").inc()
"""


def main():
    up(1, 2)
    submit("sweep", SCRIPT, arguments=[20 if CONTROL else 210])
    assert command("wait", "sweep").returncode == 0
    time.sleep(2)
    return differs((counter("samples"), counter("norm")), (101, 50 * (20 if CONTROL else 210)))


run(main)
