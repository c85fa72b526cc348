# Bug R1406: fixed.
"""Two actors have `checkpoint="every_call"`. One reads `rdtsc` in code that it makes as it runs, and has a generator.
The other's state is in the C library. That option turned on pickles, which hold neither. Both should come back as they
were.
"""

import mmap

from tools.shared_folder import *

READ_COUNTER = b"\x0f\x31\xc3"  # rdtsc; ret


@ray.remote(checkpoint="every_call")
class Simulator:
    def __init__(self):
        self.seeds, self.levels = [], (level for level in range(9))

    def reset(self):
        with mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC) as code:
            code.write(READ_COUNTER)
            self.seeds.append(ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))())
        return self.seeds[-1]

    def read(self):
        return self.seeds


@ray.remote(checkpoint="every_call")
class Dice:
    def roll(self):
        return ctypes.CDLL(None).lrand48()


def main():
    _, doomed, _ = cluster()
    simulator, dice, twin = on(doomed, Simulator).remote(), on(doomed, Dice).remote(), ctypes.CDLL(None).lrand48
    seeds, rolls = get([simulator.reset.remote() for _ in range(3)]), get([dice.roll.remote() for _ in range(3)])
    kill(doomed)
    rolls.append(answer(dice.roll.remote()))
    return differs((answer(simulator.read.remote()), rolls), (seeds, [twin() for _ in range(4)]))


run(main)
