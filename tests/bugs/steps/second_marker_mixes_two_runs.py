# Bug R1908: fixed.
"""A task draws a key in native code, tells a ledger, leaves a marker and crashes. It does so twice, with two markers.
It should return the keys that the ledger has."""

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


@ray.remote(max_retries=20)
def work(ledger, folder, crashes):
    keys = []
    for step in range(2):
        keys.append(draw())
        ray.get(ledger.add.remote(keys[-1]))
        if step < crashes:
            crash_once(f"{folder}/marker{step}")
    return keys


def main():
    start()
    ledger = Ledger.remote()
    keys = get(work.remote(ledger, new_scratch(), 1 if CONTROL else 2))
    return differs(keys, get(ledger.add.remote()))


run(main)
