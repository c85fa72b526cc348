# Bug M2800: open.
# Symptom: "got ['GetTimeoutError', 'GetTimeoutError']"
# It needs cgroup v1.
"""One call asks for more memory than any machine has. It should raise, and its actor go on, as they do while every
machine is up. But if a machine is down and a modest actor lives nearby, the call is retried until that machine is back
or forgotten, and all later calls wait."""

from tools.small_memory import *


@ray.remote(num_cpus=0)
class Model:
    def __init__(self, mb):
        self.weights = np.ones(mb * MB, np.uint8)

    def step(self, mb):
        return len(np.ones(mb * MB, np.uint8)) // MB


def main():
    boxes = [Box(number, 700) for number in (1, 2, 3)]
    address = form(boxes)
    connect(address, boxes[0])
    neighbours = [Model.options(resources={f"m{n}": 1}).remote(100) for n in (1, 2)]
    get([it.step.remote(1) for it in neighbours])
    if not CONTROL:
        kill_nodes(boxes[2])
    get((model := Model.remote(1)).step.remote(1))
    began, huge, small = time.time(), model.step.remote(2000), model.step.remote(1)
    got = [answer(huge, 15), answer(small, 1)]
    print(f"{time.time() - began:.0f} s, kills", [box.kills() for box in boxes])
    return differs(got, ["CallCrashedError", 1])


run(main)
