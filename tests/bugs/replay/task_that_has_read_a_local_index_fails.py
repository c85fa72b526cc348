# Bug M7314: open.
# Symptom: "the task gave FileNotFoundError"
"""ERROR in place of a result. A task has read a local file that it keeps open for updates, and its machine dies. It
raises on a machine that lacks the file. Right: it returns. The control has no death.
"""

from tools.booting_nodes import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
def square(number):
    return number * number


@ray.remote(num_cpus=0)
def register(number, seconds):
    with open("/dev/shm/index", "a+") as index:
        index.seek(0)
        known = index.readlines()
        value = ray.get(square.remote(number))
        time.sleep(seconds)
        if f"{number}\n" not in known:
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
