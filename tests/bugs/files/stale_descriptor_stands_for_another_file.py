# Bug K2354: fixed.
"""An actor with a GPU keeps a descriptor where no pickle can tell it from a number. After a recovery it opens another
file, which was given that number, and so the first one's writes. They should fail instead. The GPU is only counted."""

from harness import *
from tools.checkpoints import *


@ray.remote(num_gpus=1)
class Shards:
    def __init__(self, folder):
        self.outputs = {"train": [tempfile.mkstemp(dir=folder)[0]]}

    def write(self, other):
        with open(other, "w"):
            try:
                return os.write(self.outputs["train"][0], b"row")
            except OSError as error:
                return error.strerror


def main():
    start(3, 2, "--gpus", 1)
    shards = Shards.remote(folder := new_scratch())
    get(shards.write.remote(f"{folder}/first"))
    lose("Shards")
    print(answer(shards.write.remote(other := f"{folder}/second")))
    return differs(Path(other).read_text(), "")


run(main)
