# Bug R1402: fixed.
"""A task splits its work by the number of its cores, and is recovered on a node with more. Half of its items were
applied twice."""

from tools.answers import *


@ray.remote(num_cpus=0)
class Total:
    items = ()

    def add(self, items):
        self.items += tuple(items)

    def read(self):
        return sorted(self.items)


@ray.remote
def spread(total):
    cores = len(os.sched_getaffinity(0))
    for part in range(cores):
        ray.get(total.add.remote(list(range(8))[part::cores]))
    time.sleep(4)
    return ray.get(total.read.remote())


def main():
    import harness

    cores = sorted(os.sched_getaffinity(0))[-4:]
    os.sched_setaffinity(0, cores[:2])
    start()
    total = Total.remote()
    ref = spread.remote(total)
    wait_until(lambda: len(get(total.read.remote())) == 8)
    node = node_of("tasks", "spread")
    for other in harness._pids.keys() - {node}:  # These are larger machines.
        for process in (root := psutil.Process(harness._pids[other])), *root.children(recursive=True):
            process.cpu_affinity(cores)
    kill(node)
    return differs(answer(ref), list(range(8)))


run(main)
