# Bug F1530: fixed.
"""Two actors on two machines each make a local folder of checkpoints, and keep only its newest file. One is recovered
beside the other, and removed the other's only checkpoint. Right: each can load its own."""

from tools.moves import *


@ray.remote
class Trainer:
    def save(self, name):
        (folder := Path(OWN, "checkpoints")).mkdir(exist_ok=True)
        older, self.path = list(folder.iterdir()), folder / name
        self.path.write_text(name)
        for path in older:
            path.unlink()

    def load(self):
        return self.path.read_text()


def main():
    machines()
    a, b = (Trainer.options(**on(n)).remote() for n in (2, 3))
    get([a.save.remote("a0"), b.save.remote("b0")])
    kill_machine(2)
    get(a.save.remote("a1"))
    print("they load", loaded := [outcome(a.load.remote()), outcome(b.load.remote())])
    return loaded != ["a1", "b0"]


run(main)
