# Bug K2354: fixed.
"""An actor that asks for pickles keeps two open files, and a table of their numbers. After a recovery they were opened
in another order, so each had the other's writes. They should keep their numbers."""

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="pickle")
class Shards:
    def __init__(self, folder):
        self.files = [open(f"{folder}/{name}", "ab", buffering=0) for name in ("train", "test")][::-1]
        self.numbers = {os.path.basename(it.name): [it.fileno()] for it in self.files}

    def write(self, name):
        os.write(self.numbers[name][0], name.encode())

    def work(self):
        return sum(range(500_000))


def main():
    start()
    shards = Shards.remote(folder := new_scratch())
    assert until(lambda: get(shards.work.remote()) and row_of("Shards")["restores_from"] == "pickle", 90)
    lose("Shards")
    answer([shards.write.remote(name) for name in ("train", "test")])
    return differs([Path(folder, name).read_text() for name in ("train", "test")], ["train", "test"])


run(main)
