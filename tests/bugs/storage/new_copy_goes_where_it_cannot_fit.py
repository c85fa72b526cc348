# Bug S1205: fixed.
# It takes gigabytes of disk.
"""B3, D3, D33. Of five machines, one has a disk of 300 MB, which is empty. A shard with 400 MB loses one of its copies.
The new copy goes to the small disk, fills it and never completes, though an idle machine has gigabytes. The shard stays
at two copies, and tasks with results of 160 kB fail for good with OutOfDiskError. Right: the copy goes to a machine
with room, and the tasks finish. The control kills nothing."""

from tools.spot_machines import *


@ray.remote(scheduling_strategy="SPREAD")
def render():
    return np.ones(20_000)


def main():
    machines = [Machine(1).small_disk(300), Machine(2), Machine(3), Machine(4), Machine(5)]
    address = form(machines)
    connect(address, machines[1])
    refs = rollouts([machines[2]], 100)
    assert len(refs) == 100
    if not CONTROL:
        power_off(machines[4])
    time.sleep(3)
    has_copies = wait_until(lambda: is_whole(address, 4), 40)
    outcomes = [attempt(lambda: len(get(ref)) == 20_000, 20) for ref in [render.remote() for _ in range(8)]]
    print(set(outcomes) - {True}, "MB on the disks:", list(map(disk_mb, machines[:4])))
    print(f"all copies: {has_copies}. Tasks that gave their result: {outcomes.count(True)}, expected 8")
    return not has_copies or outcomes.count(True) != 8


run(main)
