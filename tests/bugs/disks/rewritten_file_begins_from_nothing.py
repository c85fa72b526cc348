# Bug F2401: fixed.
"""An actor adds to a count that another has left on its machine's disk, if there is one. That machine dies. The replay
was told that there was none, so the actor counted from nothing and died."""

from tools.moves import *


class Counter:
    def add(self, name):
        path = Path(OWN, name)
        total = int(path.read_text()) + 1 if path.exists() else 1
        (draft := path.with_suffix(".tmp") if "replace" in name else path).write_text(str(total))
        draft.replace(path)
        return total


def main():
    machines()
    for name in (names := ["write", "replace"]):
        Path(DIR, "disk2", name).write_text("10")
    counter = ray.remote(Counter).options(**on(2)).remote()
    totals = get([counter.add.remote(it) for it in names])
    kill_machine(2)
    return differs(totals + [outcome(counter.add.remote(it)) for it in names], [11, 11, 12, 12])


run(main)
