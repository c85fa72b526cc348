# Bug R116: open.
# Symptom: "got ActorDiedError"
"""An actor's methods make objects that are in cycles, and whose `__del__` makes a call. The collector first runs in
its replay, and the actor is dead for good. It should go on."""

import gc

from _tools import *

IS_LATER = f"{DIR}/later"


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


@ray.remote(checkpoint="pickle")
class Runner:
    def __init__(self, licences):
        self.licences, self.episodes = licences, 0
        gc.disable()

    def __upwell_save__(self):
        raise NotImplementedError

    def __upwell_restore__(self, _state):
        pass

    def run(self):
        self.episodes += 1
        Episode(self.licences, self.episodes)
        with ray.unrecorded():
            is_collecting = os.path.exists(IS_LATER)
        if is_collecting:  # As the collector may by itself.
            gc.collect()
        return self.episodes


def main():
    start()
    runner = Runner.remote(Licences.remote())
    for _ in range(8):
        get(runner.run.remote())
    node = node_of("actors", "Runner")
    Path(IS_LATER).touch()
    kill(node)
    return differs(answer(runner.run.remote()), 9)


run(main)
