# Bug M1204: fixed.
"""B3, D16. With no fault, 300 deterministic rollouts of 1 MB share one `put` of 4 MB of weights, which the script still
holds. All are copied to three disks of 300 MB, and about the 180th raises OutOfDiskError. Right: they are left to
lineage, as at the release, whose disks hold 5 MB. The control has weights of 1 MB."""

from tools.spot_machines import *


@ray.remote(deterministic=True, scheduling_strategy="SPREAD")
def rollout(weights, i):
    return weights[:125_000] + i


def main():
    machines = [Machine(number).small_disk(300) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    weights, refs = ray.put(np.zeros(125_000 if CONTROL else 500_000)), []

    def collect():
        for i in range(300):
            refs.append(rollout.remote(weights, i))
            ray.wait(refs[-1:], fetch_local=False) if i % 10 else get(refs[-1])

    error = attempt(collect, 60)
    print(error, "after", len(refs), "rollouts; MB on the disks:", [disk_mb(it) for it in machines])
    return bool(error)


run(main)
