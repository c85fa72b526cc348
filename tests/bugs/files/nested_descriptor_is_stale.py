# Bug K2354: fixed.
"""An actor that asks for pickles keeps a descriptor in a list in a dict. After a recovery it gives EBADF, or stands for
another file. The actor should write on."""

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="pickle_every_call")
class Shards:
    def __init__(self, path):
        self.outputs = {"train": [os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)]}

    def write(self, text):
        return os.write(self.outputs["train"][0], text)


def main():
    start()
    shards = Shards.remote(path := f"{new_scratch()}/shard")
    get(shards.write.remote(b"first "))
    lose("Shards")
    answer(shards.write.remote(b"last"))
    return differs(Path(path).read_text(), "first last")


run(main)
