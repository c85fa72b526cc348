# Bug M2502: open.
# Symptom: "no answer in 4 s"
"""No failure. Six one-core actors would fit the three machines that have no GPU, but some are put on the one that has.
A task that needs its GPU and cores then waits for ever, with no warning. `--control` makes no actors."""

from tools.unlike_machines import *


def main():
    cluster_of("--cpus 2", "--cpus 2", "--cpus 2", "--cpus 2 --gpus 1")
    simulators = [counter(num_cpus=1) for _ in range(0 if CONTROL else 6)]
    print(get([it.node.remote() for it in simulators]))
    return differs(answer(one(num_cpus=2, num_gpus=1).remote(), 4), 1)


run(main)
