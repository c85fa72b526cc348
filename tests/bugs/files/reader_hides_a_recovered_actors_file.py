# Bug F1533: fixed.
"""A new actor is started beside a recovered one, to read its checkpoint. The read renamed that file out of sight."""

from tools.moves import *


@ray.remote
class Trainer:
    def __init__(self, name):
        self.path = Path(OWN, f"{name}.ckpt")
        self.save("fresh")

    def save(self, weights):
        self.path.write_text(weights)
        return str(self.path)

    def load(self, path):
        return Path(path).read_text()


def main():
    machines()
    best = Trainer.options(**on(2)).remote("best")
    get(best.save.remote("epoch 1"))
    kill_machine(2)
    path = get(best.save.remote("epoch 2"))
    home = 2 if CONTROL else 3
    clone = Trainer.options(**on(home)).remote("clone")
    loaded = outcome(clone.load.remote(path))
    return differs((loaded, sorted(os.listdir(f"{DIR}/disk{home}"))), ("epoch 2", ["best.ckpt", "clone.ckpt"]))


run(main)
