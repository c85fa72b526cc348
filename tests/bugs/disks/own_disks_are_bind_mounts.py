# Bug F572: fixed.
"""Each machine's own disk is a folder of one file system, as containers' volumes are. An actor appends to a file there,
and its machine dies. The next disk was taken for the same one, and the file for one that was removed. Right: it has
both."""

from tools.own_disks import *


@ray.remote
class Spool:
    def add(self):
        with open(OWN / "spool", "a") as file:
            file.write("x")
        return os.path.getsize(OWN / "spool")


def main():
    start_machines(are_bound=True)
    get((spool := on(4, Spool).remote()).add.remote())
    kill_machine(4)
    return differs(outcome(spool.add.remote()), 2)


run(main)
