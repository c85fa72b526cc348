# Bug F1530: fixed.
"""An actor writes model-1 on its machine's disk, with a link to it. It is recovered where an old run has left a
model-1, and the link led to that. Right: to its own."""

from tools.moves import *


@ray.remote
class Trainer:
    def __init__(self):
        Path(OWN, "model-1").write_text("this run's")
        Path(OWN, "best").symlink_to("model-1")

    def best(self):
        return Path(OWN, "best").read_text()


def main():
    machines()
    Path(DIR, "disk3/model-1").write_text("an old run's")
    trainer = Trainer.options(**on(2)).remote()
    get(trainer.best.remote())
    kill_machine(2)
    print("the best model is", model := outcome(trainer.best.remote()))
    return model != "this run's"


run(main)
