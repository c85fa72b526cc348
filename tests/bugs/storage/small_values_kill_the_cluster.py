# Bug M1: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
# It takes a minute or so.
"""A script puts 1.1 GB of frames of 28 kB, on four machines of 1 GB. Values of up to 32 kB stay in the node's heap,
and nothing spills or refuses them. The kernel kills the node, and then each one that takes over its shard. Frames
of 40 kB, the control, go to disk. Right: no node dies, and all that was put can be read. An error that refuses the
rest would do."""

from tools.small_memory import *

FRAME_BYTES = 40_000 if CONTROL else 28_000


def main():
    machines = [Box(number, 1000) for number in (1, 2, 3, 4)]
    ray.init(address=address_of(form(machines), *machines))
    refs = []

    def fill():
        while len(refs) * FRAME_BYTES < 1100 * MB:
            with ray.batch():
                more = [ray.put(np.full(FRAME_BYTES // 8, x)) for x in range(len(refs), len(refs) + 100)]
            refs.extend(more)
        return "all put"

    outcome = attempt(fill, 100)
    right = attempt(lambda: all(ray.get(ref)[-1] == 100 * x for x, ref in enumerate(refs[::100])), 30)
    dead = [machine.number for machine in machines if not machine.is_running()]
    print(f"{outcome} at {len(refs) * FRAME_BYTES // MB} MB; dead nodes: {dead}; read back: {right}")
    return bool(dead) or right is not True


run(main)
