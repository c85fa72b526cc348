# Bug M2803: fixed.
# It needs cgroup v1.
"""Two machines of 700 MB have an actor of 300 MB each. The third is drained, as for a reboot. A task of 450 MB is then
killed beside each actor in turn, and fails for good. Right: it waits, and runs once the third is back."""

from tools.small_memory import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy as Near


@ray.remote(num_cpus=1)
class Model:
    def __init__(self):
        self.weights, self.steps = np.ones(300 * MB, np.uint8), 0

    def step(self):
        self.steps += 1
        return self.steps


@ray.remote
def crunch():
    data = np.ones(450 * MB, np.uint8)
    return len(data) // MB


def main():
    boxes = [Box(number, 700) for number in (1, 2, 3)]
    connect(form(boxes), boxes[0])
    models = [Model.options(scheduling_strategy=Near(box.id, True)).remote() for box in boxes[:2]]
    get([model.step.remote() for model in models], 60)
    if not CONTROL:
        boxes[2].process.terminate()
        boxes[2].process.wait(60)
    result = crunch.remote()
    if not CONTROL:
        wait_until(lambda: sum(box.kills() for box in boxes) >= 7 or ray.wait([result], timeout=0)[0], 60)
        boxes[2].start()
    got = [answer(result, 60), *(answer(model.step.remote(), 40) for model in models)]
    print("kills", [box.kills() for box in boxes])
    return differs(got, [450, 2, 2])


run(main)
