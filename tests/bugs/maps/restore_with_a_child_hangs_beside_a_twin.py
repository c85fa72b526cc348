# Bug K2111: fixed.
"""An actor with a child process is restored where another file has the name of its own. The restore never ended.
Right: it goes on with both."""

from tools.moves import *


@ray.remote
class Keeper:
    def __init__(self):
        Path(OWN, "state").write_text("own")
        self.child = subprocess.Popen(["cat"], stdin=-1, stdout=-1, bufsize=0)

    def read(self):
        self.child.stdin.write(Path(OWN, "state").read_bytes())
        return self.child.stdout.read(3)


def main():
    machines()
    Path(DIR, "disk3", "state").write_text("another's")
    keeper = Keeper.options(**on(2)).remote()
    get([keeper.read.remote() for _ in range(3)])
    kill_machine(2)
    return differs(outcome(keeper.read.remote()), b"own")


run(main)
