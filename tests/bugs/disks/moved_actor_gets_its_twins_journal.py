# Bug F1530: fixed.
"""Two actors on two machines each append to a local journal, and read it back. One is recovered beside the other, and
each then read the other's rows. Right: each reads its own."""

from tools.moves import *


@ray.remote
class Keeper:
    def add(self, row):
        with open(f"{OWN}/journal", "a") as file:
            print(row, file=file)
        return Path(OWN, "journal").read_text().split()


def main():
    machines()
    a, b = (Keeper.options(**on(n)).remote() for n in (2, 3))
    get([a.add.remote("a0"), b.add.remote("b0")])
    kill_machine(2)
    rows = [outcome(a.add.remote("a1")), outcome(b.add.remote("b1"))]
    print("the two actors read", rows)
    return rows != [["a0", "a1"], ["b0", "b1"]]


run(main)
