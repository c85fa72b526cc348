# Bug R116: fixed.
"""An actor's methods make objects that are in cycles, and whose `__del__` makes a call. The collector ran at other
moments in a replay, and the actor was dead for good. It should go on."""

from tools.tallies import *


@ray.remote(num_cpus=0)
class Licences:
    def give_back(self, number):
        pass


class Episode:
    def __init__(self, licences, number):
        self.licences, self.number, self.on_done = licences, number, self.__del__
        self.steps = [{"reward": [step]} for step in range(150)]

    def __del__(self):
        self.licences.give_back.remote(self.number)


@ray.remote
class Runner:
    def __init__(self, licences):
        self.licences, self.episodes = licences, 0

    def run(self):
        self.episodes += 1
        Episode(self.licences, self.episodes)
        return self.episodes


def main():
    start()
    runner = Runner.remote(Licences.remote())
    for _ in range(40):
        get(runner.run.remote())
    kill(node_of("actors", "Runner"))
    return differs(answer(runner.run.remote()), 41)


run(main)
