# Bug R540: open, now and then.
# Symptom: "got ['NondeterminismError'], expected ["
"""A task with a thread looks for its marker, tells an actor a key that native code has drawn, and exits if there was no
marker. Every process that goes on from that call's snapshot exits too, and a replay draws another key. Right: it
returns the key that the actor has."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

from tools.submitting import *


@ray.remote(num_cpus=0)
class Ledger:
    keys = ()

    def add(self, *keys):
        self.keys += keys
        return list(self.keys)


@ray.remote
def enter(ledger, marker):
    def tell():
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(6), 6)
        ray.get(ledger.add.remote(key.raw.hex()))
        return key.raw.hex()

    is_first = ctypes.CDLL(None).symlink(b"crashed", marker.encode()) == 0
    key = ThreadPoolExecutor().submit(tell).result()
    if is_first:
        os._exit(1)
    return key


def main():
    start()
    if CONTROL:
        Path(DIR, "marker").touch()
    try:
        key = get(enter.remote(ledger := Ledger.remote(), f"{DIR}/marker"), 90)
    except ray.exceptions.NondeterminismError:
        key = "NondeterminismError"
    assert len(keys := get(ledger.add.remote())) == 1, keys
    return differs([key], keys)


run(main)
