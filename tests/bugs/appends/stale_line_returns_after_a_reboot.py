# Bug M7104: fixed.
"""ERROR, in other tasks than the one that was recovered. It takes one ordinary fault: a machine reboots, which
empties /dev/shm. The control has no reboot.
"""

import fcntl

from tools.booting_nodes import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
def sample():
    with open("/dev/shm/samples", "ab") as samples:
        samples.write(bytes(100))


@ray.remote(num_cpus=0)
def take(ticket, seconds=0):
    with open("/dev/shm/samples", "a+b") as samples, open("/dev/shm/taken", "a+") as taken:
        fcntl.flock(taken, fcntl.LOCK_EX)
        taken.seek(0)
        start, end = max((int(line.split()[1]) for line in taken), default=0), samples.seek(0, os.SEEK_END)
        print(ticket, end, file=taken)
        size = len(os.pread(samples.fileno(), end - start, start))
    time.sleep(seconds)
    return size


def main():
    nodes = cluster(4)
    ray.init(address=f"{nodes[0].ip}:7733")
    there = dict(scheduling_strategy=NodeAffinitySchedulingStrategy(nodes[3].id, soft=False))
    get(sample.options(**there).remote())
    ref = take.options(**there).remote("first", 6)
    time.sleep(3)
    if not CONTROL:
        nodes[3].kill()
        nodes[3].start()
    assert get(ref, 60) == 100
    try:
        found = get(take.options(**there).remote("second"))
    except Exception as error:
        found = str(error).splitlines()[-2]
    print("a later task gave", found)
    return found != 0


run(main)
