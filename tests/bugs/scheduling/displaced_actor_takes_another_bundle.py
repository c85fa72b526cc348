# Bug M2502: open.
# Symptom: "no answer in 4 s"
"""A group has two equal bundles. An actor lives in one, and tasks run in the other. The actor's machine dies, and its
bundle is reserved anew, but the actor comes back in the tasks' bundle. They never run again."""

from tools.unlike_machines import *


def main():
    machines, _ = cluster_of("--cpus 0", "--cpus 2", "--cpus 2", "--cpus 2")
    get((group := placement_group([{"CPU": 2}] * 2)).ready())
    actor = counter(num_cpus=2, scheduling_strategy=Inside(group))
    node = get(actor.node.remote())
    [other] = [index for index, it in placement_group_table(group)["bundles_to_node_id"].items() if it != node]
    get((task := one(scheduling_strategy=Inside(group, other))).remote())
    lose(machines[int(node, 16) - 1])
    return differs([answer(actor.add.remote()), answer(task.remote(), 4)], [2, 1])


run(main)
