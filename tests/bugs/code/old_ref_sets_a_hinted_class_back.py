# Bug C2457: fixed.
"""An actor was given `Config()` at rate 2 by a hinted method. Another method is passed an older stored one, and ignores
it. The kept config silently goes back to rate 1. The control leaves that call out."""

from harness import *


class Config:
    rate = 1


@ray.remote
class Trainer:
    def configure(self, config: Config):
        self.config = config

    def compare(self, other):
        pass

    def rate(self):
        return self.config.rate


def main():
    start(1)
    old = ray.put(Config())
    Config.rate = 2
    trainer = Trainer.remote()
    trainer.configure.remote(Config())
    if not CONTROL:
        trainer.compare.remote(old)
    return differs(get(trainer.rate.remote()), 2)


run(main)
