# Bug C2457: fixed.
"""The script sets Policy.epsilon and puts a policy in a Queue. The task that takes it sees the value from its
function's first call. Right: what was put. The control's task does not name the class."""

from harness import *
from upwell.util.queue import Queue


class Policy:
    epsilon = None


KIND = object if CONTROL else Policy


@ray.remote
def roll(queue):
    policy = queue.get()
    assert isinstance(policy, KIND)
    return policy.epsilon


def main():
    start(1)
    queue, got = Queue(), []
    for Policy.epsilon in 1.0, 0.5, 0.25:
        queue.put(Policy())
        got.append(get(roll.remote(queue)))
    return differs(got, [1.0, 0.5, 0.25])


run(main)
