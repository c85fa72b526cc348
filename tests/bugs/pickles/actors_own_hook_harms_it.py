# Bug K7: fixed.
"""An actor has a GPU, and so has pickles. Its `__getstate__` drops its unsaved edits, and a checkpoint runs that on the
living actor. The edits should stay. The GPU here is only counted, and the control has none."""

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=0 if CONTROL else 1)
class Editor:
    def __init__(self):
        self.edits = {"title": "draft"}

    def __getstate__(self):
        self.edits.clear()
        return {"edits": {}}

    def read(self):
        return self.edits


def main():
    start(3, 2, "--gpus", 1)
    return differs(answer(Editor.remote().read.remote()), {"title": "draft"})


run(main)
