# Bug M2801: fixed.
# It needs cgroup v1.
"""A machine with 24 actors of 100 MB dies. Left are a small machine and a large one with room for all. Those that land
on the small one are killed for memory, and each waits twice as long as the one before, up to five minutes. Right: each
soon tries the large one."""

from tools.small_memory import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near


@ray.remote(num_cpus=0)
class Simulator:
    def __init__(self):
        self.world, self.steps = np.ones(100 * MB, np.uint8), 0

    def step(self):
        self.steps += 1
        return self.steps


def main():
    boxes = [Box(1, 6000), Box(2, 600), Box(3, 6000)]
    connect(form(boxes), boxes[0])
    actors = [Simulator.options(scheduling_strategy=Near(boxes[2].id, True)).remote() for _ in range(24)]
    get([it.step.remote() for it in actors], 60)
    if not CONTROL:
        kill_nodes(boxes[2])
    began = time.time()
    for step in range(2, 6):
        calls = [it.step.remote() for it in actors]
        _, late = ray.wait(calls, num_returns=24, timeout=60)
        if late:
            break
        assert get(calls) == [step] * 24
        time.sleep(0.3)
    print(f"step {step} at {time.time() - began:.0f} s, kills", [box.kills() for box in boxes])
    return differs(f"{len(late)} actors silent", "0 actors silent")


run(main)
