# Bug K7: fixed.
"""An actor has a GPU, and so has pickles. Its `__getstate__` moves its edits to a file, and a checkpoint runs that on
the living actor. The edits should stay. The GPU here is only counted."""

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=0 if CONTROL else 1)
class Editor:
    def __init__(self, path):
        self.path, self.edits = path, {"title": "draft"}

    def __getstate__(self):
        with open(self.path, "a") as file:
            print(self.edits, file=file)
        self.edits.clear()
        return {"path": self.path, "edits": {}}

    def __setstate__(self, state):
        vars(self).update(state)

    def read(self):
        return self.edits


def main():
    start(1, 2, "--gpus", 1)
    return differs(answer(Editor.remote(f"{new_scratch()}/edits").read.remote()), {"title": "draft"})


run(main)
