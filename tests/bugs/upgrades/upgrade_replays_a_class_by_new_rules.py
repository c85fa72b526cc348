# Bug C2457: open.
# Symptom: "got ['[3, 3, 3]',"
"""In the second release a script stores three `Config()`, each with another class-level rate, and gives them to an
actor, the newest first. After the upgrade the replay ignores the older ones' rates, so the actor's acknowledged state
changes. The control stays with the second release."""

from tools.operating import *

BEFORE = """
class Config:
    lr = 0

@ray.remote
class Trainer:
    def __init__(self):
        self.rates = []
    def train(self, config: Config):
        self.rates.append(config.lr)
    def tried(self):
        return self.rates

configs = [ray.put(Config()) for Config.lr in (1, 2, 3)]
for name in "silent", "asked":
    trainer = Trainer.options(name=name, lifetime="detached").remote()
    ray.get([trainer.train.remote(it) for it in reversed(configs)])
print(ray.get(trainer.tried.remote()))
"""
AFTER = "print(ray.get(ray.get_actor({!r}).tried.remote()))"


def main():
    sys.modules["tools.operating"].CONTROL = False
    cluster = FromSecondRelease().up("--nodes", 1, "--cpus", 2)
    assert cluster.script(BEFORE) == "[3, 2, 1]"
    if CONTROL:
        cluster.down()
        cluster.up()
    else:
        cluster.upgrade()
    return differs([last_line(cluster.script(AFTER.format(it), 90)) for it in ("silent", "asked")], ["[3, 2, 1]"] * 2)


run(main)
