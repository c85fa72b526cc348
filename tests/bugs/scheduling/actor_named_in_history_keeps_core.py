# Bug C12: fixed.
"""A driver shows each of six one-CPU actors to a judge, and then drops it. The judge keeps no handle. No fault. Its
history keeps the dropped actors alive, so the fourth never starts, and the judge waits for that one. The loop should
finish."""

from tools.outcomes import *


@ray.remote(num_cpus=1)
class Player:
    def move(self):
        return 1


@ray.remote(num_cpus=0)
class Judge:
    def rate(self, player):
        return ray.get(player.move.remote())


def main():
    start(3, 1)
    judge = Judge.remote()

    def play():
        player = Player.remote()
        return ray.get(player.move.remote() if CONTROL else judge.rate.remote(player))

    return differs(outcome(lambda: [play() for _ in range(6)], 25), [1] * 6)


run(main)
