# Bug R1804: fixed.
# It needs cgroup v1.
"""An actor has taken all but 60 MB of its machine's memory, and replies with a native draw. The reply waits for ever
for more to be free, though an image on disk would fit. Right: it comes."""

import ctypes

from tools.small_memory import *
from upwell._native import free_memory_bytes


@ray.remote(resources={"m1": 1})
class Simulator:
    def reset(self):
        self.world = []
        while free_memory_bytes() > (300 if CONTROL else 60) * MB:
            self.world.append(bytearray(MB))
        ctypes.CDLL(None).getentropy(seed := ctypes.create_string_buffer(4), 4)
        return len(seed.raw)


def main():
    machines = [Box(1, 900), Machine(2), Machine(3)]
    connect(form(machines), machines[1])
    return differs(answer(Simulator.remote().reset.remote(), 90), 4)


run(main)
