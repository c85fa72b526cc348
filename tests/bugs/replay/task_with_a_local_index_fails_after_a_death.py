# Bug M7103: fixed.
"""ERROR in place of a result. It takes one ordinary fault: a machine dies or reboots. Right: the retry makes the
file, as a plain re-run would, and returns. The control has no death. **The main job's `trace.take` is such a task,
and its error ends the whole run with no verdict.** That happened in a run of six blackouts on a hundred nodes.
"""

import fcntl

from tools.booting_nodes import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
def square(number):
    return number * number


@ray.remote(num_cpus=0)
def register(number, seconds):
    with open("/dev/shm/index", "a+") as index:
        value = ray.get(square.remote(number))
        time.sleep(seconds)
        fcntl.flock(index, fcntl.LOCK_EX)
        index.seek(0)
        if f"{number}\n" not in index.readlines():
            print(number, file=index)
    return value


def main():
    nodes = cluster(4)
    ray.init(address=f"{nodes[0].ip}:7733")
    there = register.options(scheduling_strategy=NodeAffinitySchedulingStrategy(nodes[3].id, soft=True))
    assert get(there.remote(2, 0)) == 4
    ref = there.remote(3, 6)
    time.sleep(3)
    if not CONTROL:
        nodes[3].kill()
    try:
        found = get(ref)
    except Exception as error:
        found = str(error).splitlines()[-2]
    print("the task gave", found)
    return found != 9


run(main)
