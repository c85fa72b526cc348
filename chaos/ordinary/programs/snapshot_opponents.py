"""A self-play actor keeps refs to its past weights in a deque, and plays against one of them at random."""

import collections
import itertools
import random

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
def play(mine, theirs):
    return float(mine[0] - theirs[0] + np.random.randn())


@ray.remote
class Player:
    def __init__(self):
        self.weights = np.zeros(30_000)
        self.past = collections.deque(maxlen=8)

    def improve(self):
        self.past.append(ray.put(self.weights))
        score = ray.get(play.remote(self.past[-1], random.choice(self.past)))
        self.weights = self.weights + np.tanh(score)
        return score, self.weights[0]


def main(trial):
    player = Player.remote()
    scores, weights = zip(
        *trial.drive(lambda _: player.improve.remote(), node_of("Player"), worker_of("Player")), strict=True
    )
    same("weights", weights, itertools.accumulate(np.tanh(score) for score in scores))


if __name__ == "__main__":
    run(main)
