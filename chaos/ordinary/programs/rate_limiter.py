"""An async actor spaces out permits by the event loop's clock, behind a lock, for three labelling tasks."""

import asyncio
import itertools

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Limiter:
    def __init__(self):
        self.lock, self.next_at, self.granted = asyncio.Lock(), 0.0, []

    async def acquire(self, who):
        async with self.lock:
            loop = asyncio.get_running_loop()
            await asyncio.sleep(max(0, self.next_at - loop.time()))
            self.next_at = loop.time() + 0.015
            self.granted.append(who)
            return len(self.granted)

    async def count(self):
        return len(self.granted)

    async def read(self):
        return self.granted


@ray.remote
def label(rank, limiter):
    return [(ray.get(limiter.acquire.remote((rank, item))), (rank, item)) for item in range(200)]


def main(trial):
    limiter = Limiter.remote()
    permits = trial.finish([label.remote(r, limiter) for r in range(3)], limiter.count, node_of("Limiter"), gap=150)
    same("permits", sorted(itertools.chain(*permits)), enumerate(trial.get(limiter.read.remote()), 1))


if __name__ == "__main__":
    run(main)
