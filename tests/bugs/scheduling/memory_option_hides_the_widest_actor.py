# Bug M2501: fixed.
"""A machine with actors of 1, 1 and 2 GPUs dies, beside two idle ones of 2. The narrow actors also reserve 100 MB of
`memory`, so they count as the widest, take one machine each, and the wide one never comes back. `--control` leaves out
`memory`, and still kills. (No real GPU is used.)"""

from tools.unlike_machines import *


def main():
    machines, _ = cluster_of("--cpus 1", "--cpus 4 --gpus 4", "--cpus 4 --gpus 2", "--cpus 4 --gpus 2")
    near, memory = Near(machines[1].id, True), {} if CONTROL else {"memory": 100 << 20}
    actors = [counter(num_cpus=1, num_gpus=1, scheduling_strategy=near, **memory) for _ in range(2)]
    actors.append(counter(num_cpus=1, num_gpus=2, scheduling_strategy=near))
    kill_nodes(machines[1])
    got = [answer(actor.add.remote()) for actor in actors[:2]]
    return differs([*got, answer(actors[2].add.remote())], [2, 2, 2])


run(main)
