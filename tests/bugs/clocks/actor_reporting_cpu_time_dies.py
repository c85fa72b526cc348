# Bug R8: fixed.
"""An actor's reply includes the CPU time that the call took. After a node kill the actor is dead for good. It should
come back with its 20 acknowledged steps."""

from tools.tallies import *


@ray.remote
class Trainer:
    def __init__(self):
        self.steps = 0

    def step(self):
        began = time.process_time()
        self.steps += 1
        return {"step": self.steps, "cpu_s": time.process_time() - began}

    def count(self):
        return self.steps


def main():
    start()
    trainer = Trainer.remote()
    node = node_of("actors", "Trainer")
    for _ in range(20):
        get(trainer.step.remote())
    kill(node)
    return differs(answer(trainer.count.remote()), 20)


run(main)
