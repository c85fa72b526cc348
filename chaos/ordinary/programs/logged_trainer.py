"""A trainer sets up the logging module in its constructor, with a file in a run folder that is named by the time."""

import logging
import logging.handlers
import random
from datetime import datetime

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

log = logging.getLogger("trainer")


@ray.remote
class Trainer:
    def __init__(self, root):
        self.folder = root / datetime.now().strftime("run-%H%M%S-%f")
        self.folder.mkdir()
        handler = logging.FileHandler(self.folder / "train.log")
        handler.setFormatter(logging.Formatter("%(asctime)s %(process)d %(message)s"))
        log.addHandler(handler)
        log.setLevel(logging.INFO)
        self.steps, self.loss = 0, 10.0

    def step(self):
        self.steps += 1
        before, self.loss = self.loss, self.loss * random.uniform(0.98, 1.01)
        log.info("step %d", self.steps)
        return self.steps, before, self.loss


def main(trial):
    trainer = Trainer.remote(trial.folder)
    replies = trial.drive(lambda _: trainer.step.remote(), node_of("Trainer"), worker_of("Trainer"), gap=200)
    steps, before, after = zip(*replies, strict=True)
    same("steps", steps, range(1, len(steps) + 1))
    same("losses", before[1:], after[:-1])
    (file,) = trial.folder.glob("*/train.log")
    # A call that was cut short may have written its line already, so only a missing line is wrong.
    same("lines", sorted({int(line.split()[-1]) for line in file.read_text().splitlines()}), steps)


if __name__ == "__main__":
    run(main)
