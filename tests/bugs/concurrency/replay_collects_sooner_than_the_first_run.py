# Bug R7503: fixed.
"""LOST actor; one death. An async actor keeps its episodes in a `WeakSet`, and each has a cycle. The collector has yet
to free one. A replay allocates otherwise, as it reads its log, and so collects among those calls.
The recovery ends in `ActorDiedError`: "its reply was different". Right: it goes on with its state.
"""

import weakref

from tools.lost_actors import *


class Episode:
    def __init__(self):
        self.steps = [self, *([] for _ in range(3))]


@ray.remote
class Tracker:
    def __init__(self):
        self.live, self.counts = weakref.WeakSet(), []

    async def step(self, n):
        self.live.add(Episode())
        self.counts.append(len(self.live))
        return self.counts[-1]

    async def history(self):
        return self.counts


def main():
    start()
    return count_lost(Tracker, actors=8, before=30)


run(main)
