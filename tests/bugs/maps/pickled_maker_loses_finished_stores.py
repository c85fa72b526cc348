# Bug K140: fixed.
"""Three tasks each add one to the shared memory of an actor that asks for pickles, and return. The machine dies. The
actor read 0. Right: 3."""

from tools.shared_folder import *
from multiprocessing.shared_memory import SharedMemory


@ray.remote(checkpoint="pickle")
class Maker:
    def __init__(self):
        self.segment = SharedMemory("steps", create=True, size=8)

    def read(self):
        return self.segment.buf[0]


@ray.remote
def add():
    segment = SharedMemory("steps")
    segment.buf[0] += 1
    segment.close()


def main():
    doomed = machines()[-1]
    maker = on(doomed, Maker).remote()
    get(maker.read.remote())
    for _ in range(3):
        get(on(doomed, add).remote())
    kill(doomed)
    return differs(answer(maker.read.remote()), 3)


run(main)
