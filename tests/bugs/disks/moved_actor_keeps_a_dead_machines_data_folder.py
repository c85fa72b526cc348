# Bug R2001: fixed.
"""Each machine says in a variable where its copy of the data is. A moved actor's new calls get the dead one's path."""

from tools.moves import *


@ray.remote
class Loader:
    def load(self):
        return Path(os.environ["LOCAL_DATA"], "shard").read_text()


def main():
    for n in 2, 3:
        prefixes[n] = ["env", f"LOCAL_DATA={OWN}/nvme{n}"]
        os.makedirs(f"{DIR}/disk{n}/nvme{n}"), Path(DIR, f"disk{n}/nvme{n}/shard").write_text("rows")
    machines()
    loader = Loader.options(**on(2)).remote()
    get(loader.load.remote())
    kill_machine(2)
    return differs(outcome(loader.load.remote()), "rows")


run(main)
