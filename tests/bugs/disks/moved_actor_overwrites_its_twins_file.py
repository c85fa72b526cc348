# Bug F1530: fixed.
"""Two actors on two machines each keep a local state.json, and move it aside before they write the next. One is
recovered beside the other, and its next save wrote over the other's file. Right: each reads its own rows."""

from tools.moves import *


@ray.remote
class Keeper:
    def add(self, row):
        path, rows = Path(OWN, "state.json"), []
        if path.exists():
            rows = json.loads(path.read_text())
            path.replace(path.with_suffix(".bak"))
        path.write_text(json.dumps([*rows, row]))
        return [*rows, row]


def main():
    machines()
    a, b = (Keeper.options(**on(n)).remote() for n in (2, 3))
    get([a.add.remote("a0"), b.add.remote("b0")])
    kill_machine(2)
    rows = [outcome(a.add.remote("a1")), outcome(b.add.remote("b1"))]
    print("the two actors read", rows)
    return rows != [["a0", "a1"], ["b0", "b1"]]


run(main)
