# Bug M3: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
# It takes a minute or so.
"""An actor has 70% of its machine's memory, and each call changes all of it. There is no room for an image beside it,
so it has no checkpoint, or is killed by one. Right: it has one, nothing is killed for lack of memory, and it comes back
from that on a machine of the same size."""

from tools.small_memory import *

MEMORY_MB, STATE_MB = 800, 100 if CONTROL else 560


@ray.remote
class Learner:
    def __init__(self):
        self.weights = np.random.default_rng(0).integers(2**62, size=STATE_MB * MB // 8)
        self.first = int(self.weights[-1])
        with ray.unrecorded(saves=False), open(f"{DIR}/constructed", "a") as file:
            file.write(".")

    def update(self):
        self.weights += 1
        return int(self.weights[-1]) - self.first


def has_image(machine):
    with contextlib.suppress(FileNotFoundError):
        blobs = Path(machine.dir, "blobs").iterdir()
        return any(not it.suffix and it.stat().st_size > STATE_MB * MB // 2 for it in blobs)


def main():
    machines = [Box(number, MEMORY_MB) for number in (1, 2, 3)]
    connect(form(machines), machines[0])
    place = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(machines[2].id, soft=True)
    learner, calls, end = Learner.options(scheduling_strategy=place).remote(), 0, time.time() + 150
    while not all(map(has_image, machines)) and time.time() < end:
        calls = get(learner.update.remote(), 150)
    for _ in range(20):
        calls = get(learner.update.remote(), 150)
    kill_nodes(machines[2])
    got = get(learner.update.remote(), 100), Path(DIR, "constructed").read_text(), [it.kills() for it in machines]
    return differs(got, (calls + 1, ".", [0, 0, 0]))


run(main)
