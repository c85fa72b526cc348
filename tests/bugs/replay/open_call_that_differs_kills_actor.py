# Bug R9: fixed.
"""An actor that is checkpointed at every call is in a method that logs each step, with its CPU time, to another.
After a node kill it is dead for good. The method should finish, with each of its 60 steps logged once."""

from tools.tallies import *


@ray.remote(num_cpus=0)
class Metrics:
    def __init__(self):
        self.steps = []

    def log(self, step, value):
        self.steps.append(step)

    def logged(self):
        return self.steps


@ray.remote(checkpoint="pickle_every_call")
class Trainer:
    def train(self, metrics):
        for step in range(60):
            time.sleep(0.04)
            ray.get(metrics.log.remote(step, time.process_time()))
        return "done"


def main():
    start()
    metrics, trainer = Metrics.remote(), Trainer.remote()
    node = node_of("actors", "Trainer")
    ref = trainer.train.remote(metrics)
    wait_until(lambda: len(get(metrics.logged.remote())) >= 30)
    kill(node)
    return differs((answer(ref), tally(answer(metrics.logged.remote()))), ("done", tally(range(60))))


run(main)
