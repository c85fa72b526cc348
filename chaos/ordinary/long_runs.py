"""What the programs share that must work for long enough to be snapshotted before they are struck."""

import time

import upwell as ray
from chaos.ordinary.cluster import Fault
from chaos.ordinary.trial import Trial

STEP_S = 0.04
STEPS_BEFORE_FAULTS = 300  # Twelve seconds of work, where the first savepoint is promised after ten.
STEPS_BETWEEN_FAULTS = 50


def compute(seconds: float = STEP_S) -> None:
    """Stands for the costly part of a step, which the driver's twin may leave out."""
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        sum(range(5000))


@ray.remote(num_cpus=0)
class Monitor:
    """Keeps what a loop reports, and tells it whether to go on."""

    def __init__(self):
        self.entries, self.is_running = [], True

    def report(self, entry):
        self.entries.append(entry)
        return self.is_running

    def size(self):
        return len(self.entries)

    def stop(self):
        self.is_running = False

    def read(self):
        return self.entries


def outlast(trial: Trial, loop, monitor, *faults: Fault):
    """Strikes a loop once it is old, and then stops it. Gives its result and all that it reported."""

    def advance(steps: int) -> None:
        goal = trial.get(monitor.size.remote()) + steps
        trial.wait_until(lambda: ray.wait([loop], timeout=0.2)[0] or trial.get(monitor.size.remote()) >= goal)
        if ray.wait([loop], timeout=0)[0]:
            trial.get(loop)

    for _ in range(STEPS_BEFORE_FAULTS // STEPS_BETWEEN_FAULTS):
        advance(STEPS_BETWEEN_FAULTS)
    for fault in faults:
        print(trial.cluster.command("list", "actors" if fault.victim[0].isupper() else "tasks"))
        trial.strike(fault)
        advance(STEPS_BETWEEN_FAULTS)
    monitor.stop.remote()
    return trial.get(loop), trial.get(monitor.read.remote())
