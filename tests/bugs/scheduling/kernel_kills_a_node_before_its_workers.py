# Bug M7304: fixed.
# It needs cgroup v1.
"""A node has inherited the highest score for the kernel's killer, as in a pod with no requests, so its workers cannot
offer to die first. Many small actors fill its machine, and the node was the largest process. Right: it lives."""

from tools.small_memory import *


@ray.remote(num_cpus=0, max_restarts=0)
class Hoarder:
    def __init__(self):
        self.hoard = []

    def add(self):
        self.hoard.append(np.ones(MB, np.uint8))


def main():
    Path("/proc/self/oom_score_adj").write_text("0" if CONTROL else "1000")
    boxes = [Box(1, 6000), Box(2, 1000, in_container=False), Box(3, 6000)]
    connect(form(boxes), boxes[0])
    there = {"resources": {"m2": 1}}
    actors = [Hoarder.options(**there).remote() for _ in range(20)]
    kept = get(
        ray.remote(num_cpus=0, **there)(lambda: [ray.put(np.ones(40 * MB, np.uint8)) for _ in range(4)]).remote()
    )
    holder = ray.remote(num_cpus=0, **there)(lambda refs: [ray.get(refs), time.sleep(600)]).remote(kept)
    for _ in range(100):
        if answer([it.add.remote() for it in actors], 10) != [None] * len(actors):
            break
    ray.cancel(holder, force=True)
    return differs(boxes[1].is_running(), True)


run(main)
