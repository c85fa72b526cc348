# Bug F2113: fixed.
"""An actor reads its table through a read-only map, and updates it by `write`. In a replay the map does not follow."""

from tools.moves import *


@ray.remote
class Table:
    def __init__(self):
        self.path = Path(SHARED, "table")
        self.path.write_bytes(bytes(4))
        self.view = np.memmap(self.path, mode="r")

    def set(self, value):
        with open(self.path, "r+b") as file:
            file.write(bytes([value]))
        return int(self.view.sum())


def main():
    machines()
    table = Table.options(**on(2)).remote()
    sums = [get(table.set.remote(it)) for it in (1, 2, 3)]
    kill_machine(2)
    return differs([*sums, outcome(table.set.remote(4))], [1, 2, 3, 4])


run(main)
