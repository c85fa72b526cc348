# Bug R273: fixed.
"""A task has taken a lease, which its `finally` gives back. Its node dies as it is cancelled. It is never run again,
so the lease is kept."""

from tools.placement import *


@ray.remote(num_cpus=0)
class Leases:
    count = 0

    def add(self, step):
        self.count += step
        return self.count


@ray.remote(num_cpus=0)
def work(leases):
    ray.get(leases.add.remote(1))
    try:
        time.sleep(60)
    finally:
        ray.get(leases.add.remote(-1))


def main():
    start(3, 2)
    node = another_node()
    leases = Leases.options(scheduling_strategy=on(here())).remote()
    task = work.options(scheduling_strategy=on(node)).remote(leases)
    assert until(lambda: get(leases.add.remote(0)))
    time.sleep(0.2)
    with paused(node):  # So that it cannot begin again before the cancel.
        ray.cancel(task)
        kill(node)
    return differs((answer(task), answer(leases.add.remote(0))), ("RayTaskError(TaskCancelledError)", 0))


run(main)
