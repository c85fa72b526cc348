# Bug C2457: fixed.
"""A script stores one `Config()` for each rate, and then has an actor train on each. All use the last rate, if the
actor's method has a type hint. The control has none."""

from harness import *


class Config:
    lr = 0


@ray.remote
class Trainer:
    def train(self, config: object if CONTROL else Config):
        return config.lr


def main():
    start(1)
    configs = [ray.put(Config()) for Config.lr in (1, 2, 3)]
    trainer = Trainer.remote()
    return differs(get([trainer.train.remote(it) for it in configs]), [1, 2, 3])


run(main)
