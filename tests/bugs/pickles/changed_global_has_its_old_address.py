# Bug S7013: fixed.
"""ERROR, with one ordinary fault: a task fails after its node dies, since a global that earlier tasks had changed
passed for unchanged. A module has `rate = np.exp(0.0)`. Each task decays it ten times, and sends it to an actor. The
node dies during the fourth task, which raises `NondeterminismError`. Right: it returns the rate that it had sent, as
it does when the rate is a Python float (the control).
"""

from tools.small_disks import *

Affinity = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy
MODULE = f"""
import time
import numpy as np
import upwell as ray

rate = {"1.0" if CONTROL else "np.exp(0.0)"}

def epoch(ledger, seconds):
    global rate
    for _ in range(10):
        rate = rate * 0.99
    ray.get(ledger.add.remote(float(rate)))
    time.sleep(seconds)
    return float(rate)
"""


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.rates = []

    def add(self, rate):
        self.rates.append(rate)

    def all(self):
        return self.rates


def main():
    open(f"{SIDE}/schedule.py", "w").write(MODULE)
    sys.path.insert(0, SIDE)
    import schedule

    start(3, 1)
    here = ray.get_runtime_context().get_node_id()
    there = [node["NodeID"] for node in ray.nodes() if node["NodeID"] != here][-1]
    ledger = Ledger.options(scheduling_strategy=Affinity(here, soft=True)).remote()
    epoch = ray.remote(schedule.epoch).options(scheduling_strategy=Affinity(there, soft=True))
    for _ in range(3):
        get(epoch.remote(ledger, 0))
    last = epoch.remote(ledger, 4)
    for _ in range(400):
        if len(get(ledger.all.remote())) == 4:
            break
        time.sleep(0.05)
    time.sleep(0.5)
    node = psutil.Process(harness._pids[node_of("tasks", "epoch")])
    harness._kill_all([node, *node.children(recursive=True)])
    got, sent = attempt(lambda: ray.get(last), 60), get(ledger.all.remote())
    print(f"got {got!r}; the actor was sent {sent}")
    return len(sent) != 4 or got != sent[3]


run(main)
