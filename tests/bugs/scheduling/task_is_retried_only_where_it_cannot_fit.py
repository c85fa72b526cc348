# Bug M1215: fixed.
# It needs cgroup v1.
"""B3, E19: only "a task that cannot fit" raises OutOfMemoryError. No fault. Three machines have 700 MB each. The
script's has two actors of 200 MB that ask for no cores, and the others are empty. A task needs 400 MB. Seen: every
retry is on the full machine, and the result is OutOfMemoryError, which says to ask for a larger machine. Seed 46017 had
such errors. Right: it runs on an empty one, at least after a kill. Nothing uses the option `memory`. It needs cgroup
v1. The control's actors are empty."""

from tools.far_drivers import *


@ray.remote(num_cpus=0)
class Buffer:
    def fill(self, megabytes):
        self.block = np.ones(megabytes << 20, np.uint8)


def main():
    small_machines(700, 700, 700)
    buffers = [Buffer.options(**on(1)).remote() for _ in range(2)]
    get([buffer.fill.remote(0 if CONTROL else 200) for buffer in buffers])
    result = outcome(ray.remote(lambda: int(np.ones(400 << 20, np.uint8).max())).remote())
    print(f"kills for memory: {kills()}. The result: {result}")
    return result != 1


run(main)
