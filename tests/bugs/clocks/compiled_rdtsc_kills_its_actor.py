# Bug R1406: open, now and then.
# Symptom: "got ActorDiedError"
"""A simulator takes its seeds from an `rdtsc` in code that it has made as it runs. It dies with its node. It should
keep those seeds."""

import mmap

from tools.shared_folder import *

READ_COUNTER = b"\x0f\x31\xc3"  # rdtsc; ret


@ray.remote
class Simulator:
    def reset(self):
        with mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC) as code:
            code.write(READ_COUNTER)
            self.seed = ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))()
        return self.seed

    def read(self):
        return self.seed


def main():
    _, doomed, _ = cluster()
    simulator = on(doomed, Simulator).remote()
    seed = get(simulator.reset.remote())
    kill(doomed)
    return differs(answer(simulator.read.remote()), seed)


run(main)
