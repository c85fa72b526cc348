# Bug K4: fixed.
"""An actor has a writable map, so it is saved by pickles. After its node's death a signal's handler that it had set is
gone, and nothing is said. It should be there."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Trainer:
    def __init__(self, path):
        self.weights = np.memmap(path, mode="w+", shape=8)
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)

    def is_deaf(self):
        return signal.getsignal(signal.SIGUSR1) == signal.SIG_IGN


def main():
    start()
    trainer = Trainer.remote(f"{DIR}/weights")
    get(trainer.is_deaf.remote())
    lose("Trainer")
    return differs(answer(trainer.is_deaf.remote()), True)


run(main)
