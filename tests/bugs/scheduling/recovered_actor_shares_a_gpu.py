# Bug G5: fixed.
"""Each actor asks once which GPU is its own. One is recovered after its node's death, and is given another index
than the one that it uses, so two actors compute on one device. Each should have a device to itself."""

from tools.placement import *


@ray.remote(num_gpus=1, num_cpus=0, runtime_env={"env_vars": {"RAY_EXPERIMENTAL_NOSET_CUDA_VISIBLE_DEVICES": "1"}})
class Learner:
    steps = 0

    def __init__(self):
        self.device = f"cuda:{ray.get_gpu_ids()[0]}"

    def step(self):
        time.sleep(0.2)
        self.steps += 1

    def place(self):
        return here(), self.device


def main():
    start(4, 2, "--gpus", 2)
    node = another_node()
    first = Learner.options(scheduling_strategy=on(node)).remote()
    get(first.step.remote())
    learners = [Learner.options(scheduling_strategy=on(node)).remote()]
    get([learners[0].step.remote() for _ in range(25)])
    ray.kill(first)
    kill(node)
    get(learners[0].step.remote())
    learners += [Learner.remote() for _ in range(5)]
    places = answer([learner.place.remote() for learner in learners])
    print(places)
    return differs(f"{len(set(places))} devices", "6 devices")


run(main)
