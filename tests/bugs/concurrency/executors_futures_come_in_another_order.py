# Bug R7160: fixed.
"""LOST actor; one death. A plain actor with an idle thread gathers the results of `upwell.util.executor.Executor` by
`concurrent.futures.wait`. Its recovery ends in `ActorDiedError`: "its reply was different". Right: a set comes in
the same order in a replay, as it does without that thread (`--no-thread`).
"""

from tools.lost_actors import *

import threading
from concurrent.futures import wait

from upwell.util.executor import Executor

HAS_THREAD = "--no-thread" not in sys.argv


@ray.remote
class Trainer:
    def __init__(self):
        self.executor, self.batches = Executor(), []
        if HAS_THREAD:
            threading.Thread(target=threading.Event().wait, daemon=True).start()

    def step(self, n):
        done, _ = wait([self.executor.submit(abs, n + k) for k in range(6)])
        self.batches.append([it.result() for it in done])
        return self.batches[-1]

    def history(self):
        return self.batches


def main():
    start()
    return count_lost(Trainer, actors=2, before=10)


run(main)
