# Bug K3: fixed.
"""An actor has pickles for a GPU. It keeps an error whose arguments it has reworded, and which therefore does not load.
It dies with its node. It should go on. The GPU here is only counted."""

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=1)
class Reader:
    def __init__(self):
        self.errors = []

    def read(self, data):
        try:
            data.decode()
        except UnicodeDecodeError as error:
            error.args = ("a damaged label",)
            self.errors.append(error.with_traceback(None))
        return len(self.errors)


def main():
    start(3, 2, "--gpus", 1)
    get((reader := Reader.remote()).read.remote(b"\xff"))
    lose("Reader")
    return differs(answer(reader.read.remote(b"fine")), 1)


run(main)
