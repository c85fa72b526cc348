# Bug F1533: fixed.
"""An actor enters a folder of data on its machine's disk, and is recovered on a machine that lacks it. Its
command finds an empty one. Right: an error that names the folder."""

from tools.moves import *


@ray.remote
class Loader:
    def __init__(self):
        os.chdir(f"{OWN}/data")

    def shards(self):
        return subprocess.check_output(["ls"], text=True).split()


def main():
    machines()
    os.mkdir(f"{DIR}/disk2/data"), Path(DIR, "disk2/data/shard-0").touch()
    loader = Loader.options(**on(2)).remote()
    get(loader.shards.remote())
    kill_machine(2)
    print("its shards are", shards := outcome(loader.shards.remote()))
    return shards != ["shard-0"] and "/data" not in str(shards)


run(main)
