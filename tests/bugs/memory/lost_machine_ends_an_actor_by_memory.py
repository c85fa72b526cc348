# Bug M2500: fixed.
# It needs cgroup v1.
"""Three machines of 700 MB each have an actor of 400 MB, and one machine is down for a while. Its actor is put beside
another, and they kill each other until one is dead for good. Right: all answer once the machine is back."""

from tools.small_memory import *


@ray.remote(num_cpus=2, max_restarts=1)
class Model:
    def __init__(self):
        self.weights, self.steps = np.ones(400 * MB, np.uint8), 0

    def step(self):
        self.steps += 1
        return self.steps


def main():
    boxes = [Box(number, 700) for number in (1, 2, 3)]
    connect(form(boxes), boxes[0])
    models = [Model.remote() for _ in boxes]
    get([model.step.remote() for model in models], 60)
    if not CONTROL:
        kill_nodes(boxes[2])
        assert wait_until(lambda: sum(box.kills() for box in boxes) >= 4, 90)
        boxes[2].start()
    return differs([answer(model.step.remote(), 60) for model in models], [2] * 3)


run(main)
