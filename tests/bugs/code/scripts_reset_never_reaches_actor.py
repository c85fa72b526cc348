# Bug C1611: open.
# Symptom: "got [64, 16, 1],"
"""Before each trial the script sets `Config.lr` and `Config.decay`, and passes a `Config()` to an actor, which decays
the rate. The second trial begins with the first one's decayed rate. The control gives each trial another first rate."""

from harness import *


class Config:
    lr, decay = 64, 2


@ray.remote
class Trainer:
    def train(self, config: Config):
        first = config.lr
        for _ in range(2):
            Config.lr //= config.decay
        return first


def main():
    start(1)
    trainer, firsts, rates = Trainer.remote(), [], [64, 128, 256] if CONTROL else [64] * 3
    for Config.lr, Config.decay in zip(rates, (2, 4, 8), strict=True):
        firsts.append(get(trainer.train.remote(Config())))
    return differs(firsts, rates)


run(main)
