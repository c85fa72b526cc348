# Bug C11: fixed.
"""An actor starts a simulator with `subprocess.Popen`, and its handle is dropped. No fault. The node never answers
again. Later tasks should run."""

from tools.outcomes import *


@ray.remote
class Simulator:
    def __init__(self):
        self.server = None if CONTROL else subprocess.Popen(["sleep", "1000"])

    def step(self):
        return 1


@ray.remote
def double(x):
    return 2 * x


def main():
    ray.init(num_cpus=2)
    simulator = Simulator.remote()
    get(simulator.step.remote())
    del simulator
    time.sleep(3)
    return differs(outcome(lambda: ray.get(double.remote(21)), 15), 42)


run(main)
