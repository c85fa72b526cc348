# Bug K4: open.
"""An actor has asked for pickles. After its node's death the function that it had given to `atexit` is gone,
and nothing is said. It should still be run."""

from harness import *
from _tools import *


@ray.remote(checkpoint="pickle")
class Trainer:
    def __init__(self, path):
        import atexit

        atexit.register(os.mkdir, path)

    def end(self):
        ray.actor.exit_actor()


def main():
    start()
    trainer = Trainer.remote(f"{DIR}/ended")
    get(trainer.__ray_ready__.remote())
    lose("Trainer")
    answer(trainer.end.remote())
    return differs(os.path.exists(f"{DIR}/ended"), True)


run(main)
