# Bug C2457: fixed.
"""An actor's own method reads a global that the script has set to 2. A task, whose code was sent while it was 1, passes
the actor an `Env()`. From then on the actor's own code reads 1. In the control the task passes nothing."""

from harness import *

GAMMA = 1


class Env:
    def discount(self):
        return GAMMA


@ray.remote
class Learner:
    def note(self, env: Env):
        pass

    def gamma(self):
        return GAMMA


@ray.remote
def roll(learner=None):
    if learner:
        ray.get(learner.note.remote(None if CONTROL else Env()))


def main():
    global GAMMA
    start(1)
    get(roll.remote())
    GAMMA = 2
    learner = Learner.remote()
    before = get(learner.gamma.remote())
    get(roll.remote(learner))
    return differs((before, get(learner.gamma.remote())), (2, 2))


run(main)
