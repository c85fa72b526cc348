# Bug M2502: open, now and then.
# Symptom: "no answer in 4 s"
"""A machine dies with a bundle of 3 cores and an actor of 1. Idle machines have 3, 1 and 1 cores. The actor takes a
core of the only one that fits the bundle, so the bundle's actor never comes back."""

from tools.unlike_machines import *


def main():
    machines, _ = cluster_of("--cpus 1", "--cpus 4", "--cpus 3", "--cpus 1")
    get((group := placement_group([{"CPU": 3}])).ready())
    wide = counter(num_cpus=3, scheduling_strategy=Inside(group))
    narrow = counter(num_cpus=1, scheduling_strategy=Near(machines[1].id, True))
    lose(machines[1])
    return differs([answer(narrow.add.remote()), answer(wide.add.remote(), 4)], [2, 2])


run(main)
