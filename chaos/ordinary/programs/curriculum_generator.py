"""An actor hands out levels from a generator that shuffles each pass, and is sent each outcome."""

import itertools
import random

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


def levels():
    difficulty = 0
    for lap in itertools.count():
        order = list(range(25))
        random.shuffle(order)
        for level in order:
            difficulty += yield lap, level, difficulty


@ray.remote
class Teacher:
    def __init__(self):
        self.levels = levels()
        self.first = next(self.levels)

    def opening(self):
        return self.first

    def advance(self, has_won):
        return self.levels.send(has_won)


def main(trial):
    teacher = Teacher.remote()
    given = [trial.get(teacher.opening.remote())]
    given += trial.drive(lambda i: teacher.advance.remote(i % 2), node_of("Teacher"), worker_of("Teacher"), gap=120)
    same("laps and difficulty", [(lap, hard) for lap, _, hard in given], [(i // 25, i // 2) for i in range(len(given))])
    same("levels once in a lap", [len({level[:2] for level in given})], [len(given)])


if __name__ == "__main__":
    run(main)
