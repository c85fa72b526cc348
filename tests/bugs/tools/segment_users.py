"""An actor that makes a segment, or attaches it."""

from multiprocessing.shared_memory import SharedMemory

import upwell


@upwell.remote(num_cpus=0)
class Board:
    def __init__(self, size=0):
        self.memory = SharedMemory("board", create=size > 0, size=size)

    def add(self, amount):
        self.memory.buf[0] += amount
        return self.memory.buf[0]
