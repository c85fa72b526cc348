# Bug C2457: fixed.
"""A task decays `Policy.epsilon`, puts the policy, and gives the ref to an actor whose code has that class. The actor
goes on with the first value. The same loop in the driver (the control) is right."""

from harness import *


class Policy:
    epsilon = 1.0


@ray.remote
class Roller:
    def __init__(self):
        self.policy = Policy()

    def roll(self, policy):
        self.policy = policy
        return policy.epsilon


def train():
    roller, used = Roller.remote(), []
    for _ in range(3):
        used.append(ray.get(roller.roll.remote(ray.put(Policy()))))
        Policy.epsilon /= 2
    return used


def main():
    start(1)
    return differs(train() if CONTROL else get(ray.remote(train).remote()), [1.0, 0.5, 0.25])


run(main)
