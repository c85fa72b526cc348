# Bug C1611: fixed.
"""An actor is made with a `Config()`, and is then sent another. It did not see an attribute that a task had changed in
between, nor a global that a method reads. It should see both."""

from tools.projects import *

SCALE = 1


class Config:
    rate = 1

    def values(self):
        return self.rate, SCALE


@ray.remote(num_cpus=0)
class Learner:
    def __init__(self, config):
        pass

    def step(self, config):
        return config.values()


@ray.remote
def train():
    learner = Learner.remote(None if CONTROL else Config())
    Config.rate = 2
    return ray.get(learner.step.remote(Config()))


def main():
    global SCALE
    ray.init(num_cpus=2)
    got, learner = [get(train.remote())], Learner.remote(None if CONTROL else Config())
    SCALE = 2
    return differs([*got, get(learner.step.remote(Config()))], [(2, 1), (1, 2)])


run(main)
