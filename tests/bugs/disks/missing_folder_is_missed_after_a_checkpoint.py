# Bug F1533: fixed.
"""Actors with pickles or snapshots enter folders on their machine's disk, write there, and are recovered on a machine
that lacks those. Right: a folder that had the files of others is missed by name, until they are put back. One that had
only the actor's own, or that the actor had emptied, is listed as before."""

from tools.moves import *

os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"
KINDS, FOLDERS = ("pickle_every_call", "snapshot"), ("data", "inbox", "outputs")


class Loader:
    def __init__(self, folder):
        os.chdir(f"{OWN}/{folder}")
        Path("index").write_text("own")
        if "inbox" in folder:
            os.remove("shard")

    def names(self):
        return [it.name for pattern in ("i*", "s*") for it in Path().glob(pattern)]

    def work(self):
        return sum(range(500_000))


def main():
    def have_checkpoints():
        get([it.work.remote() for it in loaders])
        return all(row["checkpoint_age_us"] for row in json.loads(ask("list", "actors", "--json")))

    machines()
    loaders = []
    for kind, folder in ((kind, folder) for kind in KINDS for folder in FOLDERS):
        os.mkdir(path := f"{DIR}/disk2/{kind}-{folder}")
        if folder != "outputs":
            Path(path, "shard").touch()
        loaders.append(ray.remote(checkpoint=kind)(Loader).options(**on(2)).remote(f"{kind}-{folder}"))
    until(have_checkpoints)
    kill_machine(2, always=True)
    found = [outcome(it.names.remote()) for it in loaders]
    found = ["missed" if "RuntimeError" in it and "-data" in it else it for it in found]
    for kind in KINDS:
        Path(DIR, "disk3", f"{kind}-data", "shard").touch()
    found += [outcome(it.names.remote()) for it in loaders[::3]]
    return differs(found, ["missed", ["index"], ["index"]] * 2 + [["index", "shard"]] * 2)


run(main)
