# Bug R312: fixed.
"""An actor's handler for a signal does nothing, yet each reply after it took an image. It should take none."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Parent:
    def __init__(self):
        signal.signal(signal.SIGUSR1, lambda *_: None)

    def work(self):
        if not CONTROL:
            signal.raise_signal(signal.SIGUSR1)


def main():
    start()
    parent = Parent.remote()
    for _ in range(10):
        get(parent.work.remote())
    return differs(until(lambda: row_of("Parent")["replay_steps"] > 2, 5), True)


run(main)
