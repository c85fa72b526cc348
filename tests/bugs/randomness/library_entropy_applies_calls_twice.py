# Bug R2: fixed.
"""A task logs 60 steps to an actor, each with a 1 MB sample that nothing records. After a node kill the actor has
the early steps twice. It should have each step once, with either attempt's sample."""

from tools import unseen
from tools.tallies import *


@ray.remote
class Metrics:
    def __init__(self):
        self.steps = []

    def log(self, step, value):
        self.steps.append(step)

    def logged(self):
        return self.steps


@ray.remote
def train(metrics):
    for step in range(60):
        time.sleep(0.04)
        ray.get(metrics.log.remote(step, np.frombuffer(unseen.noise(1 << 20), "uint8")))
    return "done"


def main():
    start()
    metrics = Metrics.remote()
    ref = train.remote(metrics)
    node = node_of("tasks", "train")
    wait_until(lambda: len(get(metrics.logged.remote())) >= 30)
    kill(node)
    return differs((answer(ref), tally(answer(metrics.logged.remote()))), ("done", tally(range(60))))


run(main)
