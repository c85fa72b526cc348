# Bug K2354: fixed.
"""An actor that asks for pickles keeps its descriptors in a list. After a recovery they give EBADF. It should write on.
Another has such a number only by chance, and should keep its pickles."""

from harness import *
from tools.checkpoints import *

FLAGS = os.O_CREAT | os.O_APPEND


@ray.remote(checkpoint="pickle_every_call")
class Shards:
    def __init__(self, path):
        self.outputs = [os.open(path, os.O_WRONLY | FLAGS)]

    def write(self, text):
        return os.write(self.outputs[0], text)


@ray.remote(checkpoint="pickle_every_call")
class Scores:
    def __init__(self, path):
        self.file, self.scores = os.fdopen(os.open(path, os.O_WRONLY | FLAGS), "a"), list(range(200))

    def count(self):
        return len(self.scores)


def main():
    start()
    shards, scores = Shards.remote(path := f"{new_scratch()}/shard"), Scores.remote(f"{path}.scores")
    get([shards.write.remote(b"first "), scores.count.remote()])
    kind = row_of("Scores")["restores_from"]
    lose("Shards")
    answer(shards.write.remote(b"last"))
    with open(path) as file:
        return differs((file.read(), kind), ("first last", "pickle"))


run(main)
