# Bug S1205: fixed.
# It takes gigabytes of disk.
"""B5, B9, D27. Twelve spot machines have an actor each, and 600 MB of results between them. The three steady disks of
600 MB are a third full on average, so they have room for two copies of everything. All spot machines go. Some shards
regain three copies and fill the disks, while others are left with one and can never save. Their actors never answer
again. Right: every shard gets its second copy first, and all twelve answer. The control takes away no machine."""

from tools.spot_machines import *


def main():
    address, steady, spot = spot_cluster(12, 600)
    counters = [Counter.options(scheduling_strategy=near(machine)).remote() for machine in spot]
    get([counter.add.remote() for counter in counters])
    refs = rollouts(spot, 150)
    print(f"{len(refs)} results. MB on the steady disks: {list(map(disk_mb, steady))}")
    if not CONTROL:
        power_off(*spot)
    answered, _ = ray.wait([counter.add.remote() for counter in counters], num_returns=12, timeout=40)
    print(f"MB: {list(map(disk_mb, steady))}. Backups: {[len(it['backups']) for it in status(address)['shards']]}")
    print(f"actors that answer in 40 s: {get(answered).count(2)}, expected 12")
    return get(answered).count(2) != 12


run(main)
