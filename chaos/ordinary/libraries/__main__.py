"""The driver of one case, which `python -m chaos.ordinary --libraries` starts."""

import random
import sys
import time
from functools import partial

from chaos.ordinary.cluster import freeze_of, node_of, twice, worker_of
from chaos.ordinary.libraries import workloads
from chaos.ordinary.libraries.hosts import DRIVERS, Plan
from chaos.ordinary.libraries.workload import Unrepeatable
from chaos.ordinary.machines import OWN_DISK, Machines
from chaos.ordinary.trial import Trial, run, same

STEPS_BETWEEN_FAULTS = range(6, 30)
FAULTS: dict[str, Plan] = {
    "worker": lambda host: [worker_of(host)] * 3,
    "node": lambda host: [node_of(host)] * 3,
    "freeze": lambda host: [freeze_of(host), worker_of(host), freeze_of(host)],
    "storm": lambda host: [twice(worker_of(host)), twice(node_of(host)), worker_of(host), node_of(host)],
    "siege": lambda host: random.sample([worker_of(host), node_of(host), freeze_of(host)], 20, counts=[12, 6, 2]),
}


def main(trial: Trial) -> None:
    name, host, plan = sys.argv[2].split("-")
    workload = workloads()[name]
    shared, twins = trial.folder / "shared", trial.folder / "twin"
    shared.mkdir()
    twins.mkdir()
    began = time.monotonic()
    try:
        make = partial(workload, OWN_DISK / "job", shared)
        told, kept = DRIVERS[host](trial, make, FAULTS[plan], random.choice(STEPS_BETWEEN_FAULTS))
    except (AssertionError, TimeoutError):
        for words in ["status"], ["list", "actors"], ["list", "tasks"], ["stack"]:
            print(trial.cluster.command(*words))
        raise
    print(f"{len(told)} steps took {time.monotonic() - began:.1f} s")
    if issubclass(workload, Unrepeatable):
        same("what was kept", kept, told)
        return
    twin = workload(trial.folder / "twin-local", twins)
    same("replies", told, map(twin.step, range(len(told))))
    expected = twin.finish()
    same("the end", *(end if isinstance(end, list) else [end] for end in (kept, expected)))


if __name__ == "__main__":
    run(main, cpus=2, cluster=Machines)
