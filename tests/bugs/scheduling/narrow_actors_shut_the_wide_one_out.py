# Bug M2501: fixed.
"""A machine with actors of 2, 1 and 1 GPUs dies. Two idle machines have 2 GPUs each, which is enough. But the narrow
actors take one on each, so the wide one never comes back. (No real GPU is used.)"""

from tools.unlike_machines import *


def main():
    machines, _ = cluster_of("--cpus 1", "--cpus 4 --gpus 4", "--cpus 4 --gpus 2", "--cpus 4 --gpus 2")
    actors = [counter(num_cpus=1, num_gpus=gpus, scheduling_strategy=Near(machines[1].id, True)) for gpus in (1, 1, 2)]
    lose(machines[1])
    return differs([answer(actor.add.remote()) for actor in actors], [2, 2, 2])


run(main)
