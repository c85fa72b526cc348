# Bug K2: fixed.
"""An actor that is saved by snapshots has loaded a shared library, and a routine update replaces that file with a
compatible build. No node can then restore the actor, and its calls are gone, so it waits for ever. It should come
back."""

import _bz2
import ctypes
import itertools

from harness import *
from tools.checkpoints import *


@ray.remote
class Tickets:
    def __init__(self, library):
        self.library, self.numbers = ctypes.CDLL(library), (number for number in itertools.count())

    def work(self):
        sum(range(3_000_000))
        return next(self.numbers)


def main():
    start()
    original = next(
        each.path for each in psutil.Process().memory_maps() if "libbz2" in each.path or "_bz2" in each.path
    )
    library = shutil.copy(original, f"{DIR}/libcodec.so")
    tickets = Tickets.remote(library)
    calls = keep_busy(tickets, 7)
    time.sleep(2)
    with open(shutil.copy(original, f"{DIR}/update"), "ab") as update:
        update.write(b"build 2")
    os.replace(f"{DIR}/update", library)
    lose("Tickets")
    return differs(answer(tickets.work.remote()), calls)


run(main)
