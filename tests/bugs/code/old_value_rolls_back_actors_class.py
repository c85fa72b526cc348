# Bug C1611: fixed.
"""A driver puts its data, configures the data's class, and gives the ref to an actor and a task. The actor's class went
back to the old settings, and both lost an attribute that had been added. Neither should happen."""

from tools.projects import *


class Sample:
    scale = 1


def settings(data=None):
    return Sample.scale, getattr(Sample, "unit", "no such attribute")


@ray.remote
class Learner:
    def settings(self, data=None):
        return settings()


def main():
    ray.init(num_cpus=2)
    data = ray.put(0 if CONTROL else Sample())
    Sample.scale, Sample.unit = 10, "m"
    learner = Learner.remote()
    got = get([learner.settings.remote(), learner.settings.remote(data), learner.settings.remote()])
    got.append(get(ray.remote(settings).remote(data))[1])
    return differs(got, [(10, "m")] * 3 + ["m"])


run(main)
