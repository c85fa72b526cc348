# Bug K7: open.
# Symptom: "got {}, expected"
"""An actor has a GPU, and so has pickles. Two of its objects have sockets, so those need their `__getstate__`, which
drops unsaved edits. Only the second has any, and they should stay. The GPU here is only counted."""

import socket

from harness import *
from tools.checkpoints import *


class Document:
    def __init__(self, **edits):
        self.link, self.edits = socket.socket(), edits

    def __getstate__(self):
        self.edits.clear()
        return {"edits": {}}

    def __setstate__(self, state):
        vars(self).update(state, link=socket.socket())


@ray.remote(num_gpus=0 if CONTROL else 1)
class Editor:
    def __init__(self):
        self.blank, self.document = Document(), Document(title="draft")

    def read(self):
        return self.document.edits


def main():
    start(1, 2, "--gpus", 1)
    return differs(answer(Editor.remote().read.remote()), {"title": "draft"})


run(main)
