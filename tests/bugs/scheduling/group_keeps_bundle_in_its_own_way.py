# Bug G9: fixed.
"""A STRICT_SPREAD group has a sampler and a GPU learner, each on a GPU node. The learner's node dies, and its call
waits for ever. The sampler fits any node that is left, so the group should be placed anew, and the learner should
answer."""

from tools.placement import *


@ray.remote(num_cpus=1)
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


def main():
    address = up(3, 2)
    ray.init(address=address)
    with_gpus = {join(address, "--cpus", 8, "--gpus", 1) for _ in range(2)}
    # The small nodes are busy while the group is placed, and idle afterwards.
    busy = [
        Counter.options(num_cpus=2, scheduling_strategy=on(node)).remote() for node in harness._pids.keys() - with_gpus
    ]
    get([actor.add.remote() for actor in busy])
    group = placement_group([{"CPU": 1}, {"CPU": 1, "GPU": 1}], strategy="STRICT_SPREAD")
    sampler = Counter.options(scheduling_strategy=seat(group, 0)).remote()
    learner = Counter.options(scheduling_strategy=seat(group, 1), num_gpus=1).remote()
    get([sampler.add.remote(), learner.add.remote()])
    for actor in busy:
        ray.kill(actor)
    kill(placement_group_table(group)["bundles_to_node_id"][1])
    return differs(answer([sampler.add.remote(), learner.add.remote()], 50), [2, 2])


run(main)
