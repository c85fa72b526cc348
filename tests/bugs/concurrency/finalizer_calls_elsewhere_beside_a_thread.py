# Bug R116: fixed.
"""An actor has a thread. Its methods make objects that are in cycles, and whose `__del__` makes a call. The collector
runs in other methods in each of two replays. It should go on, and each call be made once."""

import gc
import threading

from tools.tallies import *

PERIOD = f"{DIR}/period"


@ray.remote(num_cpus=0)
class Licences:
    returned = ()

    def give_back(self, number):
        self.returned = sorted([*self.returned, number])

    def tell(self):
        return self.returned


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
        threading.Thread(target=threading.Event().wait, daemon=True).start()

    def __upwell_save__(self):
        raise NotImplementedError

    def __upwell_restore__(self, _state):
        pass

    def run(self):
        self.episodes += 1
        Episode(self.licences, self.episodes)
        with ray.unrecorded():
            is_collecting = self.episodes % int(Path(PERIOD).read_text()) == 0
        if is_collecting:  # As the collector may by itself.
            gc.collect()
        return self.episodes


def main():
    start()
    Path(PERIOD).write_text("3")
    runner = Runner.remote(licences := Licences.remote())
    for period in "2", "5":
        get([runner.run.remote() for _ in range(7)])
        Path(PERIOD).write_text(period)
        ray.kill(runner, no_restart=False)
    episodes = answer(runner.run.remote())
    until(lambda: len(get(licences.tell.remote())) >= 15, 5)
    return differs((episodes, get(licences.tell.remote())), (15, [*range(1, 16)]))


run(main)
