# Bug C2457: fixed.
"""In 0.2.0 a script changes `Config.lr`, and gives a `Config()` to a constructor and to calls, which 0.2.0 has ignore
that. After the upgrade the replay took each one's rate, so the actor's acknowledged state changed."""

from tools.operating import *

BEFORE = """
class Config:
    lr = 0

@ray.remote
class Trainer:
    def __init__(self, config):
        self.rates = [config.lr]
    def train(self, config: Config):
        self.rates.append(config.lr)
    def tried(self):
        return self.rates

first = Trainer.remote(Config())
Config.lr = 9
trainer = Trainer.options(name="trainer", lifetime="detached").remote(Config())
ray.get([trainer.train.remote(Config()) for Config.lr in (1, 2, 3)])
print(ray.get(trainer.tried.remote()))
"""
AFTER = "print(ray.get(ray.get_actor('trainer').tried.remote()))"


def main():
    cluster = FromThirdRelease().up("--nodes", 1, "--cpus", 2)
    before = cluster.script(BEFORE)
    cluster.upgrade()
    return differs(last_line(cluster.script(AFTER, 90)), before)


run(main)
