"""A curriculum lives in a module's singleton, a class's counter, a decorator's closure and a default argument."""

import functools
import itertools
import random
from collections import defaultdict

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

LEVELS = defaultdict(lambda: {"tries": 0, "wins": 0})
DIFFICULTY = 1.0


def smoothed(function):
    mean = 0.0

    @functools.wraps(function)
    def wrapper(*args):
        nonlocal mean
        mean = 0.9 * mean + 0.1 * function(*args)
        return mean

    return wrapper


@smoothed
def success(won):
    return float(won)


def is_new(level, seen=set()):  # noqa: B006
    return level not in seen and not seen.add(level)


class Episode:
    numbers = itertools.count()

    def __init__(self):
        self.number = next(Episode.numbers)


class Config:
    instance = None

    @classmethod
    def get(cls):
        if cls.instance is None:
            cls.instance = cls()
            cls.instance.rng = random.Random(5)
        return cls.instance


class Teacher:
    def play(self):
        global DIFFICULTY
        rng = Config.get().rng
        level = rng.randrange(int(20 * DIFFICULTY))
        won = rng.random() < 0.8
        LEVELS[level]["tries"] += 1
        LEVELS[level]["wins"] += won
        if (rate := success(won)) > 0.85:
            DIFFICULTY += 0.01
        return Episode().number, level, is_new(level), dict(LEVELS[level]), rate


def main(trial):
    teacher = ray.remote(Teacher).remote()
    told = trial.drive(lambda _: teacher.play.remote(), worker_of("Teacher"), node_of("Teacher"), gap=200)
    twin = Teacher()
    same("episodes", told, [twin.play() for _ in told])


if __name__ == "__main__":
    run(main)
