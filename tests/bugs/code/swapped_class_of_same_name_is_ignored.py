# Bug C2457: fixed.
"""A sweep sets `Config.model` to a class that a factory makes, and passes a `Config()` to an actor. The actor goes on
with the first model, since the classes have one name. The control gives each a name of its own."""

from harness import *


def make_model(width):
    class Model:
        def size(self):
            return width

    if CONTROL:
        Model.__name__ = f"Model{width}"
    return Model


class Config:
    model = make_model(8)


@ray.remote
class Trainer:
    def train(self, config: Config):
        return config.model().size()


def main():
    start(1)
    trainer, sizes = Trainer.remote(), []
    for width in 16, 32, 64:
        Config.model = make_model(width)
        sizes.append(get(trainer.train.remote(Config())))
    return differs(sizes, [16, 32, 64])


run(main)
