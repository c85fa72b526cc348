# Bug S1205: fixed.
# It takes gigabytes of disk.
"""B3, D25. No fault. Five spot machines join three steady ones, with IDs in the order of their joining. Most of their
steady copies go to one machine. So tasks fail for good with OutOfDiskError while the other steady disks are all but
empty. Right: each has its share, and all fits. The control asks for 40 results."""

from tools.spot_machines import *


def main():
    address, steady, spot = spot_cluster(5, 400)
    wanted = 40 if CONTROL else 100
    refs = rollouts(spot, wanted)
    print(f"results of 4 MB: {len(refs)}, expected {wanted}. MB on the steady disks: {list(map(disk_mb, steady))}")
    return len(refs) < wanted


run(main)
