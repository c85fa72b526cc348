# Bug U2: fixed.
"""An actor that is saved by snapshots has a log file open. Power fails, and the machine comes back with its own
disk, where the log has lost its last lines. The actor never answers again, though its snapshot carries that log. It
should go on counting."""

from tools.hosts import *


@ray.remote(checkpoint="snapshot")
class Trainer:
    def __init__(self, path):
        self.log, self.steps = open(path, "w", buffering=1), 0

    def step(self):
        end = time.process_time() + 0.02
        while time.process_time() < end:
            pass
        self.steps += 1
        print("step", self.steps, file=self.log)
        return self.steps


def main():
    host = Host(1).real_disk()
    connect(host.found("--copies", 1), host)
    trainer = Trainer.remote(f"{host.disk}/train.log")
    for _ in range(300):
        get(trainer.step.remote())
    cut_power(host)
    host.start()
    return differs(attempt(lambda: ray.get(trainer.step.remote()), 25), 301)


run(main)
