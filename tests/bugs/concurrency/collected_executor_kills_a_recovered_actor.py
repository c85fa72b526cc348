# Bug R7159: fixed.
"""LOST actor; one death. An actor makes a loader for each episode. The loader has a `ThreadPoolExecutor` and a bound
method of its own, so the collector frees it. The recovery ends in `ActorDiedError`: "a thread of its executor waited
where it had not before". Right: it goes on with its state.
"""

from tools.lost_actors import *

from concurrent.futures import ThreadPoolExecutor


class Loader:
    def __init__(self, episode):
        self.episode, self.pool = episode, ThreadPoolExecutor(2)
        self.transform = self.scale

    def scale(self, n):
        return {"episode": self.episode, "rows": [[n, k] for k in range(100)]}

    def load(self):
        return list(self.pool.map(self.transform, range(4)))


@ray.remote
class Learner:
    def __init__(self):
        self.sizes = []

    def step(self, n):
        self.sizes.append(sum(len(batch["rows"]) + n for batch in Loader(n).load()))
        return self.sizes[-1]

    def history(self):
        return self.sizes


def main():
    start()
    return count_lost(Learner, actors=4, before=15)


run(main)
