# Bug K1309: fixed.
"""An actor with a thread keeps a file open whose name is not UTF-8, and its node dies. Every snapshot had failed, so it
was dead for good. Right: it has what it had told."""

import threading

import harness
from tools.answers import *


@ray.remote
class Sampler:
    def __init__(self):
        self.ticks, self.told = 0, []
        threading.Thread(target=self.tick, daemon=True).start()

    def tick(self):
        while True:
            self.ticks += 1
            time.sleep(0.005)

    def open_log(self, path):
        self.log = open(path, "w")

    def read(self):
        with ray.unrecorded():
            self.told.append(os.urandom(2).hex())
        return self.told[-1]

    def all(self):
        return self.told


def main():
    start()
    sampler = Sampler.remote()
    get(sampler.open_log.remote(os.fsencode(DIR) + (b"/cafe.txt" if CONTROL else b"/caf\xe9.txt")))
    told = [get(sampler.read.remote()) for _ in range(3)]
    harness.CONTROL = False
    kill(node_of("actors", "Sampler"))
    return differs(answer(sampler.all.remote()), told)


run(main)
