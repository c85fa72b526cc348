# Bug F7033: fixed.
"""An actor maps a 24 MB file on its node's own volume. The node dies. From then on its stores go to the dead node's
volume. Takes: one death, or a drain. The layout: containers of one host, each with `data` mounted, and with its own
`data/nodeN` mounted at `data/local`. Seen: the file is put back on the new volume, but the map is of the old one.
The two differ from then on. No warning says so. Maps of 0.5 MB were hit too, in young actors that had a plain
snapshot and no output snapshot yet. Right: map and file agree, as in the control, whose volumes lie two folders
further away.
"""

from tools.volumes import *


def main():
    volume = lambda n: DATA / f"node{n}" if not CONTROL else Path(DIR, "far", "away", f"node{n}")
    machines(lambda n: f"mkdir -p {volume(n)} && mount --bind {volume(n)} {LOCAL}")
    table = new_table(f"{LOCAL}/table")
    get([table.store.remote(index, 1) for index in (0, 1)])
    time.sleep(2)
    kill_machine(2)
    get([table.store.remote(index, 2) for index in (2, 3)], 90)
    seen, first = get(table.look.remote()), lambda n: list((volume(n) / "table").read_bytes()[:4])
    print(
        f"it sees {seen}; the new machine's file has {first(3)}, and the dead one's {first(2)}; right is [1, 1, 2, 2]"
    )
    return seen != {"map": [1, 1, 2, 2], "file": [1, 1, 2, 2]}


run(main)
