"""A controller is a generator that is sent each error, and adds unseeded noise that it sums."""

import itertools
import random

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


def control():
    rng, total, noise = np.random.default_rng(), 0.0, 0.0
    while True:
        error = yield noise, total
        noise = rng.normal() + random.random()
        total += error + noise


@ray.remote
class Servo:
    def __init__(self):
        self.law = control()
        next(self.law)

    def act(self, error):
        compute(0.02)
        return self.law.send(error)


def main(trial):
    told = trial.drive(Servo.remote().act.remote, node_of("Servo"), worker_of("Servo"), gap=150)
    same("sums", [total for _, total in told], itertools.accumulate(i + noise for i, (noise, _) in enumerate(told)))
    assert len({noise for noise, _ in told}) == len(told), "noise was repeated"


if __name__ == "__main__":
    run(main)
