# Bug G156: fixed.
"""Functions were defined apart, each with its own captured object. A worker gave them one, as those were equal."""

from tools.placement import *


class Model:
    def __init__(self):
        self.weight = 0


def trial(steps, tag):
    model = Model()
    model.tag = tag

    @ray.remote
    def train(steps):
        for _ in range(steps):
            model.weight += 1
        return model.weight

    return get(train.remote(steps))


def trials():
    return [trial(steps, steps if CONTROL else 0) for steps in (1, 2, 3)]


def main():
    ray.init(num_cpus=1)
    return differs([trials(), get(ray.remote(trials).remote())], [[1, 2, 3]] * 2)


run(main)
