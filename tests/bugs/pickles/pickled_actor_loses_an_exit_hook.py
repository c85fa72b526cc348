# Bug K4: fixed.
"""An actor has asked for pickles. After its node's death what it had given to `atexit`, `weakref.finalize`, `copyreg`
and `warnings` was gone, its tensor was not shared, and its `psutil.Process` was dead. All should be as they were."""

import atexit
import copy
import copyreg
import warnings
import weakref

from harness import *
from tools.checkpoints import *


class Batch:
    pass


class Token:
    pass


@ray.remote(checkpoint="pickle")
class Trainer:
    def __init__(self, path):
        import torch

        atexit.register(os.mkdir, path)
        atexit.unregister(atexit.register(os.abort))
        self.batch, self.freed = Batch(), []
        self.finalizer = weakref.finalize(self.batch, self.freed.append, "batch")
        copyreg.pickle(Token, lambda _: (str, ("a copy",)))
        warnings.filterwarnings("ignore", "slow")
        self.weights, self.process = torch.zeros(3).share_memory_(), psutil.Process()

    def look(self):
        was_alive, self.batch = self.finalizer.alive, None
        with warnings.catch_warnings(record=True) as shown:
            warnings.warn("slow", stacklevel=1)
        return was_alive, self.freed, copy.copy(Token()), shown, self.weights.is_shared(), self.process.is_running()

    def end(self):
        ray.actor.exit_actor()


def main():
    start()
    trainer = Trainer.remote(f"{DIR}/ended")
    get(trainer.__ray_ready__.remote())
    assert until(lambda: row_of("Trainer")["restores_from"] == "pickle", 10)
    lose("Trainer")
    found = answer(trainer.look.remote())
    answer(trainer.end.remote())
    return differs([found, os.path.exists(f"{DIR}/ended")], [(True, ["batch"], "a copy", [], True, True), True])


run(main)
