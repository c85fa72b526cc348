# Bug K7: fixed.
"""An actor has a GPU, and so has pickles. One of its objects has a socket, so those need that object's `__getstate__`,
which drops its unsaved edits. The edits should stay. The GPU here is only counted."""

import socket

from harness import *
from tools.checkpoints import *


class Document:
    def __init__(self):
        self.link, self.edits = socket.socket(), {"title": "draft"}

    def __getstate__(self):
        self.edits.clear()
        return {"edits": {}}

    def __setstate__(self, state):
        vars(self).update(state, link=socket.socket())


@ray.remote(num_gpus=0 if CONTROL else 1)
class Editor:
    def __init__(self):
        self.document = Document()

    def read(self):
        return self.document.edits


def main():
    start(1, 2, "--gpus", 1)
    return differs(answer(Editor.remote().read.remote()), {"title": "draft"})


run(main)
