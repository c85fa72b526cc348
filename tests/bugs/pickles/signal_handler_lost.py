# Bug K4: fixed.
"""A constructor installs a SIGALRM handler to limit each search. The recovered actor has none, so the alarm kills
its worker. The search should time out as before."""

from harness import *
from tools.checkpoints import *


def expire(*_):
    raise TimeoutError


@ray.remote
class Solver:
    def __init__(self):
        signal.signal(signal.SIGALRM, expire)

    def solve(self):
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        try:
            while True:
                sum(range(1000))
        except TimeoutError:
            return "timed out"

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    solver = Solver.remote()
    keep_busy(solver)
    lose("Solver")
    return differs(answer(solver.solve.remote()), "timed out")


run(main)
