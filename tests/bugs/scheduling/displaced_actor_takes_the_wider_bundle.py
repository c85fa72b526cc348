# Bug M2501: fixed.
"""A group has bundles of 1 and 2 cores, with an actor of each size in them. Their machine dies, and both bundles
are reserved anew. The small actor comes back in the large bundle, so the large actor never does."""

from tools.unlike_machines import *


def main():
    machines, _ = cluster_of("--cpus 0", "--cpus 3", "--cpus 2", "--cpus 1")
    get((group := placement_group([{"CPU": 1}, {"CPU": 2}])).ready())
    actors = [counter(num_cpus=cores, scheduling_strategy=Inside(group)) for cores in (1, 2)]
    lose(machines[1])
    return differs([answer(actor.add.remote()) for actor in actors], [2, 2])


run(main)
