# Bug S2461: open, now and then.
# Symptom: "OutOfDiskError"
"""A driver's node has a disk of 160 MB, and three others have gigabytes. Small values that come to 80 MB are refused.
Right: the three keep them, as they do large ones."""

from tools.spot_machines import *


def main():
    machines = [Machine(1).small_disk(160), Machine(2), Machine(3), Machine(4)]
    connect(form(machines), machines[CONTROL])
    print(got := attempt(lambda: sum(len(get(it)) for it in [ray.put(np.full(2000, n)) for n in range(5000)]), 150))
    return got != 2000 * 5000


run(main)
