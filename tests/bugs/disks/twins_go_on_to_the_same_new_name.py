# Bug F1533: open.
# Symptom: "got [("
"""Trainers on two machines each save numbered checkpoints on their own disk. One is recovered beside the other, and
both go on to the next number. They share that file. Right: each reads back its own."""

from tools.moves import *


class Trainer:
    def __init__(self, kind, name):
        self.kind, self.name = kind, name

    def save(self, step):
        path = Path(OWN, f"{self.kind}-{step}")
        (draft := path.with_suffix(".tmp") if step % 2 else path).write_text(self.name)
        draft.replace(path)
        Path(OWN, f"{self.kind}-{step - 2}").unlink(missing_ok=True)

    def load(self, step):
        return [Path(OWN, f"{self.kind}-{it}").read_text() for it in (step - 1, step)]


def main():
    machines()
    trainers = {
        (kind, f"from {n}"): ray.remote(checkpoint=kind)(Trainer).options(**on(n)).remote(kind, f"from {n}")
        for kind in ("pickle_every_call", "snapshot")
        for n in (2, 3)
    }
    get([it.save.remote(0) for it in trainers.values()])
    kill_machine(2)
    wrong = []
    for step, order in enumerate([1, 1, -1, -1, 1], 1):
        for trainer in list(trainers.values())[::order]:
            get(trainer.save.remote(step))
        if step == 5:
            kill_machine(3)
            CONTROL or boot(3)
        loaded = {key: outcome(it.load.remote(step)) for key, it in trainers.items()}
        wrong += [(step, key, it) for key, it in loaded.items() if it != [key[1]] * 2]
    return differs(wrong, [])


run(main)
