# Bug G14: fixed.
"""An async actor with a GPU adds numbers up, and its worker dies. Its calls are run again, and a GPU adds in another
order each time, for which an unrecorded clock stands in here. It should have the sum that it acknowledged."""

from tools import unseen
from tools.placement import *


@ray.remote(num_gpus=1)
class Sums:
    total = 0

    async def step(self):
        self.total += int.from_bytes(unseen.noise(8), "little")

    async def read(self):
        return self.total


def main():
    ray.init(num_cpus=2, num_gpus=1)
    sums = Sums.remote()
    for _ in range(3):
        get(sums.step.remote())
    before = get(sums.read.remote())
    ray.kill(sums, no_restart=False)
    return differs(answer(sums.read.remote()), before)


run(main)
