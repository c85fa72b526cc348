# Bug R540: fixed.
"""A threaded actor keeps a child process, so it has no output snapshots. Its replies hold a token that differs in
its replay, and it is dead for good. It should go on with what it had shown."""

import threading

from tools import unseen
from tools.tallies import *


@ray.remote(max_concurrency=2)
class Pair:
    def __init__(self):
        self.barrier, self.seen, self.child = threading.Barrier(2), [], subprocess.Popen(["sleep", "100"])

    def meet(self):
        self.barrier.wait()
        self.seen.append(token := unseen.noise(8))
        return token

    def read(self):
        return sorted(self.seen)


def main():
    start()
    pair = Pair.remote()
    shown = sorted(get([pair.meet.remote(), pair.meet.remote()]))
    kill(node_of("actors", "Pair"))
    return differs(answer(pair.read.remote()), shown)


run(main)
