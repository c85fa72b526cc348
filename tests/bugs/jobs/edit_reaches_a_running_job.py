# Bug G450: fixed.
"""While a job runs, its author edits the reward for the next experiment, in the same checkout. Nothing changes until
a node dies. Then an actor with a GPU goes on under the new reward, and nothing is said. One with no image yet dies
for good, with a message that does not name the file. Both should finish with the code that the job began with. The
GPUs here are only counted."""

from harness import *

from pathlib import Path


class Simulator:
    def __init__(self):
        self.total = 0

    def step(self):
        import reward

        self.total += reward.bonus()
        return self.total


def main():
    address = up(3, 2, "--gpus", 1)
    source = Path(tempfile.mkdtemp(dir=DIR), "reward.py")
    source.write_text("def bonus():\n    return 1\n")
    sys.path.insert(0, str(source.parent))
    ray.init(address=address)
    node = ray.nodes()[-1]["NodeID"]
    there = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(node, soft=True)
    simulators = [ray.remote(Simulator).options(num_gpus=gpus, scheduling_strategy=there).remote() for gpus in (1, 0)]
    get([simulator.step.remote() for simulator in simulators for _ in range(5)])
    source.write_text("def bonus():\n    return 100\n")
    kill(node)
    totals = []
    for simulator in simulators:
        try:
            totals.append(get([simulator.step.remote() for _ in range(5)])[-1])
        except ray.exceptions.RayActorError as error:
            totals.append(type(error).__name__)
    print(f"got {totals}, expected [10, 10]")
    return totals != [10, 10]


run(main)
