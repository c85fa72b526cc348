# Bug K140: fixed.
"""The script has attached an actor's shared memory. Their node is drained, and the actor moves. It counted 2, and the
script read 1. Right: both have 2, or the script's read raises."""

from tools.shared_folder import *
from multiprocessing.shared_memory import SharedMemory


@ray.remote
class Maker:
    def __init__(self):
        self.segment = SharedMemory("steps", create=True, size=8)

    def add(self):
        self.segment.buf[0] += 1
        return self.segment.buf[0]


def main():
    here = machines()[0]
    maker = on(here, Maker).remote()
    get(maker.add.remote())
    segment = SharedMemory("steps")
    assert segment.buf[0] == 1
    node = processes_of(here)[0]
    send([node], signal.SIGTERM)
    CONTROL or until(lambda: not node.is_running() or node.status() == "zombie")
    count = answer(maker.add.remote())
    time.sleep(1)
    try:
        return differs((count, segment.buf[0]), (2, 2))
    except Exception as error:  # Two machines cannot share memory, so an error is right.
        print(error)
        return differs(count, 2)


run(main)
