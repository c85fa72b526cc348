# Bug M2502: open.
# Symptom: "no answer in 4 s"
"""Simulators fill three machines, and a learner's tasks use the GPU machine's two cores. A simulators' machine
restarts. Its actors move onto the GPU machine for good, and no learner's task ever runs again, though the cluster is
whole and one machine is idle. (No real GPU is used.)"""

from tools.unlike_machines import *


def main():
    machines, address = cluster_of("--cpus 2", "--cpus 2", "--cpus 2")
    simulators = [counter(num_cpus=1) for _ in range(6)]
    Sized(4, "--cpus 2 --gpus 1").join(address)
    get((learn := one(num_cpus=2, num_gpus=1)).remote())
    assert wait_until(lambda: is_whole(address, 4), 30)
    lose(machines[2])
    assert get([it.add.remote() for it in simulators]) == [2] * 6
    if not CONTROL:
        machines[2].start()
    assert wait_until(lambda: is_whole(address, 4), 30)
    got = answer(learn.remote(), 4)
    print(get([it.node.remote() for it in simulators]))
    return differs(got, 1)


run(main)
