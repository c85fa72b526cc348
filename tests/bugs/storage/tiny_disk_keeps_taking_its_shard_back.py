# Bug S2804: open, now and then.
# Symptom: "OutOfDiskError"
"""A driver's node has a disk of 60 MB, which is less than its reserve, and three others have gigabytes. Its shard goes
to those and comes back every few seconds, and small values are refused while it is home. Right: the three keep them."""

from tools.spot_machines import *


def main():
    machines = [Machine(1).small_disk(60), Machine(2), Machine(3), Machine(4)]
    connect(form(machines), machines[CONTROL])
    print(got := attempt(lambda: sum(len(get(it)) for it in [ray.put(np.full(2000, n)) for n in range(5000)]), 150))
    return got != 2000 * 5000


run(main)
