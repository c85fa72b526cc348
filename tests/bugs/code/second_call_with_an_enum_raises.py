# Bug C2457: fixed.
"""A task names its script's enum, and is passed a member. Every later call on that worker raises `AttributeError:
cannot reassign member`. The control passes the member's value."""

import enum

from harness import *


class Mode(enum.Enum):
    TRAIN = 1
    EVAL = 2


@ray.remote
def is_training(mode):
    return Mode(mode) is Mode.TRAIN


def outcome(ref):
    try:
        return get(ref)
    except AttributeError as error:
        return repr(error.cause)


def main():
    start(1, 1)
    return differs([outcome(is_training.remote(1 if CONTROL else Mode.TRAIN)) for _ in range(3)], [True] * 3)


run(main)
