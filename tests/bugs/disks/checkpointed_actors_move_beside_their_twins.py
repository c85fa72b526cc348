# Bug F1530: fixed.
"""Actors on two machines keep local files of the same names, in many ways, and have pickles or snapshots. One machine's
are recovered on the other, and then all of them back on the first. Right: each goes on with its own files."""

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"


class Keeper:
    def __init__(self, kind):
        self.kind, self.names = kind, []

    def add(self, name):
        self.names.append(name)
        state, journal, folder, best, shared = (
            Path(OWN, it) for it in (*(f"{self.kind}.{it}" for it in ("state", "journal", "folder", "best")), "shared")
        )
        earlier = state.read_text() if state.exists() else ""
        state.unlink(missing_ok=True)
        state.write_text(f"{earlier} {name}")
        best.is_symlink() or best.symlink_to(state.name)
        folder.mkdir(exist_ok=True)
        (folder / name).touch()
        for log in journal, shared:
            with log.open("a") as file:
                print(name, file=file)
        found = {
            "state": best.read_text().split(),
            "journal": journal.read_text().split(),
            "folder": sorted(it.name for it in folder.iterdir() if it.parent == folder),
            "shared": [it for it in shared.read_text().split() if it[:-1] == name[:-1]],
        }
        return {way: names for way, names in found.items() if names != self.names}

    def work(self):
        return sum(range(500_000))


def main():
    def add(step):
        return {name: outcome(it.add.remote(f"{name}{step}")) for name, it in keepers.items()}

    def await_checkpoints():
        def have_them():
            get([it.work.remote() for it in keepers.values()])
            ages_us = [row["checkpoint_age_us"] or 1e12 for row in json.loads(ask("list", "actors", "--json"))]
            return max(ages_us) / 1e6 < time.monotonic() - began

        began = time.monotonic()
        until(have_them)

    machines()
    keepers = {
        f"{kind}-{n}-": ray.remote(checkpoint=kind)(Keeper).options(**on(n)).remote(kind)
        for kind in ("pickle_every_call", "snapshot")
        for n in (2, 3)
    }
    rounds = [add(0), add(1)]
    await_checkpoints()
    kill_machine(2)
    rounds.append(add(2))
    CONTROL or boot(2)
    await_checkpoints()
    ready()
    kill_machine(3)
    rounds.append(add(3))
    return differs([(step, *it) for step, wrong in enumerate(rounds) for it in wrong.items() if it[1]], [])


run(main)
