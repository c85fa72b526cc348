# Bug R2: fixed.
"""A task seeds itself from the time and its PID, and posts each generation's best to an actor. After a node kill the
actor has two searches mixed. It should have just the 60 generations that the task returns."""

from tools.tallies import *


@ray.remote
class Board:
    def __init__(self):
        self.bests = []

    def post(self, best):
        self.bests.append(best)

    def all(self):
        return self.bests


@ray.remote
def evolve(board):
    rng, bests = np.random.default_rng(int(time.time()) + os.getpid()), [0.0]
    for _ in range(60):
        time.sleep(0.04)
        bests.append(float(max(bests[-1] + rng.standard_normal(4))))
        ray.get(board.post.remote(bests[-1]))
    return bests[1:]


def main():
    start()
    board = Board.remote()
    ref = evolve.remote(board)
    node = node_of("tasks", "evolve")
    wait_until(lambda: len(get(board.all.remote())) >= 30)
    kill(node)
    returned, posted = answer(ref), answer(board.all.remote())
    return differs(f"{len(posted)} posted, as returned: {posted == returned}", "60 posted, as returned: True")


run(main)
