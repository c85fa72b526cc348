# Bug F2852: fixed.
"""Actors with pickles or snapshots note the status of a file that they have closed, and rename it. They lose their
machine, and then their workers. The rebuilt file was taken for another. Right: it is the same, and no other is."""

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"


class Keeper:
    def __init__(self, name):
        self.paths = [Path(OWN, name + suffix) for suffix in (".kept", ".other")]
        (draft := Path(OWN, name)).write_text("data")
        self.status = draft.stat()
        draft.rename(self.paths[0])
        self.paths[1].write_text("more")

    def compare(self):
        return [os.path.samestat(self.status, os.stat(it)) for it in self.paths]

    def work(self):
        return sum(range(500_000))


def main():
    def have_checkpoints():
        get([it.work.remote() for it in keepers])
        return all(row["checkpoint_age_us"] for row in json.loads(ask("list", "actors", "--json")))

    machines()
    keepers = [
        ray.remote(checkpoint=it)(Keeper).options(**on(2)).remote(it) for it in ("pickle_every_call", "snapshot")
    ]
    until(have_checkpoints)
    kill_machine(2)
    found = [outcome(it.compare.remote()) for it in keepers]
    harness._kill_all(family(3)[1:])
    return differs(found + [outcome(it.compare.remote()) for it in keepers], [[True, False]] * 4)


run(main)
