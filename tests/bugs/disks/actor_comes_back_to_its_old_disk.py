# Bug F691: fixed.
"""An actor adds files to a folder on its machine's own disk, and is moved. There it is recovered again, and so meets
the files of its last attempt. It then counted those that were set aside too. Right: it finds each file once."""

from tools.own_disks import *
from tools.commands import *


@ray.remote
class Spool:
    def __init__(self):
        (OWN / "spool").mkdir(exist_ok=True)

    def add(self, name):
        (OWN / "spool" / name).write_text(name)
        return sorted(os.listdir(OWN / "spool"))


def main():
    start_machines()
    spool = on(2, Spool).remote()
    get(spool.add.remote("a"))
    kill_machine(2)
    get(spool.add.remote("b"))
    ray.kill(spool, no_restart=False)
    return differs(outcome(spool.add.remote("c")), ["a", "b", "c"])


run(main)
