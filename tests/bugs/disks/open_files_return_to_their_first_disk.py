# Bug F1505: fixed.
"""An actor keeps a log and a table open on its machine's disk. It is replayed on a second machine, and then on the
first again. What it had written on the second was gone. Right: both have all of it."""

from tools.moves import *


@ray.remote
class Keeper:
    def __init__(self):
        Path(OWN, "table").write_text("")
        self.files = open(f"{OWN}/log", "a"), open(f"{OWN}/table", "r+"), open(f"{OWN}/report", "w")

    def add(self, step):
        for file in self.files:
            print(step, file=file, flush=True)

    def read(self):
        return [Path(file.name).read_text().split() for file in self.files]


def main():
    machines()
    keeper = Keeper.options(**on(2)).remote()
    get(keeper.add.remote("a"))
    kill_machine(2)
    get(keeper.add.remote("b"))
    CONTROL or boot(2)
    ready()
    kill_machine(3)
    get(keeper.add.remote("c"))
    return differs(outcome(keeper.read.remote()), [list("abc")] * 3)


run(main)
