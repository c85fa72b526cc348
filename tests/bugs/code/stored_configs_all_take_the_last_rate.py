# Bug C2457: fixed.
"""A script stores one `Config()` for each rate, and then has an actor train on each. Its code has the class by a
type hint, so no older value may set that back: all use the last rate, as in plain Python. With no hint, each has its
own."""

from harness import *


class Config:
    lr = 0


@ray.remote
class Trainer:
    def train(self, config: Config):
        return config.lr


@ray.remote
class Unhinted:
    def train(self, config):
        return config.lr


def main():
    start(1)
    configs = [ray.put(Config()) for Config.lr in (1, 2, 3)]
    got = [get([trainer.train.remote(it) for it in configs]) for trainer in (Trainer.remote(), Unhinted.remote())]
    return differs(got, [[3, 3, 3], [1, 2, 3]])


run(main)
