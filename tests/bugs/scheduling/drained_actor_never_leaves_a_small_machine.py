# Bug M1215: fixed.
# It needs cgroup v1.
"""B3, B7. An actor needs 400 MB. It may run on machine 2 (2 GB) or 3 (350 MB). Early in its life, while it is small,
both are restarted twice by SIGTERM, as in two rolling updates. Later it grows on the small one. `next_machine` counts
all the moves of an actor's life, drains too, against "twice round", so it is never offered the large machine, and its
call fails. Right: it moves, as it does under `--control` (no updates)."""

from tools.far_drivers import *


@ray.remote
class Buffer:
    def fill(self, megabytes):
        self.block = np.ones(megabytes << 20, np.uint8)
        return len(self.block) >> 20


def restart(n):
    nodes[n].terminate()
    assert nodes[n].wait(60) == 0
    boot(n)
    ready(4)


def main():
    small_machines(2000, 2000, 350, 2000)
    buffer = Buffer.options(**on(3)).remote()
    get(buffer.fill.remote(0))
    for n in () if CONTROL else (3, 2, 3, 2):
        restart(n)
        get(buffer.fill.remote(0))
    print(result := outcome(buffer.fill.remote(400), 90), "kills for memory:", kills())
    print(ask("list", "actors"))
    return result != 400


run(main)
