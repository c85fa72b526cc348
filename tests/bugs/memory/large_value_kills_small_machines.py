# Bug M4: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
# It takes a minute or so.
"""A script on a machine of 4 GB puts 700 MB, which only it reads. The three other machines have 500 MB. A copy must
hold the whole value in memory before it writes any to disk, so the kernel kills each node that is asked for one.
The control puts the same bytes in seven values. Right: no node dies, and the script goes on. An error that refuses
the value would do."""

from tools.small_memory import *

PARTS = 7 if CONTROL else 1


def main():
    machines = [Box(1, 4000), Box(2, 500), Box(3, 500), Box(4, 500)]
    connect(form(machines), machines[0])
    parts = np.split(np.arange(700 * MB // 8), PARTS)
    outcome = attempt(
        lambda: all(np.array_equal(ray.get(ref), part) for ref, part in zip(list(map(ray.put, parts)), parts)), 60
    )
    goes_on = attempt(lambda: ray.get(ray.put(True)), 20)
    dead = [machine.number for machine in machines if not machine.is_running()]
    print(f"put and read: {outcome}; dead nodes: {dead}; a later put: {goes_on}")
    return bool(dead) or goes_on is not True


run(main)
