# Bug F2114: fixed.
"""Two actors of one machine have each seen the other rewrite a local file, and that machine dies. Each silently went on
from its own last version. Right: an error that names the file, until the actor writes it afresh."""

from tools.moves import *


class Worker:
    def add(self, name, start=None):
        path = Path(OWN, name)
        path.write_text(str(total := (int(path.read_text()) if start is None else start) + 1))
        return total


def main():
    machines()
    kinds = "pickle_every_call", "snapshot"
    pairs = {it: [ray.remote(checkpoint=it)(Worker).options(**on(2)).remote() for _ in "ab"] for it in kinds}
    for kind, (first, second) in pairs.items():
        get(first.add.remote(kind, 0))
        assert [get(it.add.remote(kind)) for it in (second, first, second)] == [2, 3, 4]
    kill_machine(2, always=True)
    found = []
    for kind, (first, second) in pairs.items():
        found += [f"{OWN}/{kind}" in str(outcome(it.add.remote(kind))) for it in (first, second)]
        found += [outcome(first.add.remote(kind, 10)), outcome(first.add.remote(kind))]
    return differs(found, [True, True, 11, 12] * 2)


run(main)
