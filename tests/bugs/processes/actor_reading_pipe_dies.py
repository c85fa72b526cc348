# Bug R8: fixed.
"""An actor keeps a helper process that has no state, and asks it for a stamp over a pipe. After a node kill the
actor is dead for good. It should come back with the 20 stamps that it gave out."""

from tools.tallies import *


@ray.remote
class Stamper:
    def __init__(self):
        command = "while read name; do echo $name $(date +%s%N); done"
        self.helper = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.stamps = []

    def stamp(self, name):
        print(name, file=self.helper.stdin, flush=True)
        self.stamps.append(self.helper.stdout.readline())
        return self.stamps[-1]

    def all(self):
        return self.stamps


def main():
    start()
    stamper = Stamper.remote()
    node = node_of("actors", "Stamper")
    given = [get(stamper.stamp.remote(f"item-{number}")) for number in range(20)]
    kill(node)
    kept = answer(stamper.all.remote())
    return differs(kept if isinstance(kept, str) else sum(stamp in kept for stamp in given), 20)


run(main)
