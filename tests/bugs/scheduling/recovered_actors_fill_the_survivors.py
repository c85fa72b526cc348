# Bug M7303: fixed.
# It needs cgroup v1.
"""A large machine with 40 actors dies, and the small ones that are left took them all. Their nodes rank with their
workers for the kernel's killer, as in a pod with no requests. Memory ran out, and processes were killed. Right: those
that do not fit wait, nothing is killed, and all go on once the machine is back."""

from tools.small_memory import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near


@ray.remote(num_cpus=0)
class Simulator:
    def __init__(self):
        self.world, self.steps = np.ones(60 * MB, np.uint8), 0

    def step(self):
        self.steps += 1
        return self.steps


def main():
    Path("/proc/self/oom_score_adj").write_text("1000")
    *small, large = boxes = [Box(1, 1000), Box(2, 1000), Box(3, 6000)]
    connect(form(boxes), boxes[0])
    actors = [Simulator.options(scheduling_strategy=Near(large.id, True)).remote() for _ in range(40)]
    get([it.step.remote() for it in actors], 90)
    CONTROL or kill_nodes(large)
    calls = [it.step.remote() for it in actors]
    early, _ = ray.wait(calls, num_returns=40, timeout=30)
    print(f"{len(early)} have been recovered")
    CONTROL or large.start()
    answers = answer(calls, 90)
    kills = [box.kills() + Path(box.log).read_text().count("is killed at") for box in small]
    return differs((len(early) >= 8, kills, answers), (True, [0, 0], [2] * 40))


run(main)
