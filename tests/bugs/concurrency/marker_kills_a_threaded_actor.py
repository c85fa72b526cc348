# Bug R1908: fixed.
"""A threaded actor has replied with a key from native code. Its next call tells a ledger, leaves a marker and crashes
once. The actor should go on."""

import ctypes

from harness import *


def draw():
    ctypes.CDLL(None).getentropy(drawn := ctypes.create_string_buffer(4), 4)
    return drawn.raw.hex()


def crash_once(marker):
    if not os.path.exists(marker):
        os.mkdir(marker)
        os.kill(os.getpid(), signal.SIGKILL)


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.keys = []

    def add(self, *keys):
        self.keys += keys
        return self.keys


@ray.remote(max_concurrency=1 if CONTROL else 2, max_restarts=20, max_task_retries=20)
class Learner:
    def begin(self):
        self.key = draw()
        return self.key

    def step(self, ledger, folder):
        ray.get(ledger.add.remote(draw()))
        crash_once(f"{folder}/marker")
        return self.key


def main():
    start()
    ledger, learner = Ledger.remote(), Learner.remote()
    key = get(learner.begin.remote())
    try:
        got = get(learner.step.remote(ledger, new_scratch()))
    except ray.exceptions.RayError as error:
        got = type(error).__name__
    return differs(got, key)


run(main)
