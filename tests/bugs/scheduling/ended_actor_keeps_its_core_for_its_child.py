# Bug F2704: fixed.
"""An actor has written and closed a file, and keeps a Pipe to a helper process. Its handle is dropped, and
a task waits 30 s for its core. Right: the actor ends without waiting for its helper."""

import multiprocessing

from harness import *
from tools.pauses import differs, outcome


@ray.remote(num_cpus=1)
class Simulator:
    def __init__(self, path):
        CONTROL or Path(path).write_text("settings")
        self.pipe, _ = multiprocessing.Pipe()
        self.helper = multiprocessing.Process(target=time.sleep, args=(999,))
        self.helper.start()

    def step(self):
        return 1


@ray.remote(num_cpus=1)
def later():
    return 1


def main():
    start(1, 1)
    actor = Simulator.remote(f"{DIR}/settings")
    get(actor.step.remote())
    del actor
    return differs("the next task", outcome(later.remote(), 25), 1)


run(main)
