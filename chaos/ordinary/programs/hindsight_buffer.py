"""A deque of named tuples holds views of the episodes that it was sent by ref, with goals relabelled at random."""

import random
from collections import deque, namedtuple

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

Transition = namedtuple("Transition", "episode step state goal")


@ray.remote
def play(number):
    return number, np.random.default_rng(number).normal(size=(8, 4000))


class Buffer:
    def __init__(self):
        random.seed(8)
        self.memory = deque(maxlen=400)

    def add_and_sample(self, episode):
        number, states = episode
        for step, state in enumerate(states):
            self.memory.append(Transition(number, step, state, states[random.randint(step, 7)]))
        return [(t.episode, t.step, t.state[0], t.goal[-1]) for t in random.sample(self.memory, 6)]


def main(trial):
    buffer = ray.remote(Buffer).remote()
    faults = node_of("Buffer"), worker_of("Buffer")
    samples = trial.drive(lambda i: buffer.add_and_sample.remote(play.remote(i)), *faults, gap=120)
    twin = Buffer()
    episodes = ((i, np.random.default_rng(i).normal(size=(8, 4000))) for i in range(len(samples)))
    same("samples", samples, map(twin.add_and_sample, episodes))


if __name__ == "__main__":
    run(main)
