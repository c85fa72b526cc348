# Bug F2114: open.
# Symptom: "got [1, 2, 3, 4, "
"""Two actors of one machine take turns at one local file. Both are recovered on the same other machine."""

from tools.moves import *


@ray.remote
class Worker:
    def __init__(self, name):
        Path(OWN, f"{name}.cfg").write_text(name)

    def add(self):
        path = Path(OWN, "total")
        path.write_text(str(total := int(path.read_text()) + 1 if path.exists() else 1))
        return total


def main():
    machines()
    both = [Worker.options(**on(2)).remote(name) for name in "ab"]
    totals = [get(it.add.remote()) for it in both * 2]
    kill_machine(2)
    totals += [outcome(it.add.remote()) for it in both * 2]
    return differs([it if type(it) is int else it[:60] for it in totals], list(range(1, 9)))


run(main)
