"""Subscribers wait on an async actor's condition for weights that are newer than theirs."""

import asyncio

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
class Hub:
    def __init__(self):
        self.changed, self.version, self.weights = asyncio.Condition(), 0, None

    async def publish(self, weights):
        async with self.changed:
            self.version, self.weights = self.version + 1, weights
            self.changed.notify_all()
            return self.version

    async def newer_than(self, version):
        async with self.changed:
            await self.changed.wait_for(lambda: self.version > version)
            return self.version, self.weights


@ray.remote
def subscribe(hub):
    seen, version = [], 0
    while True:
        version, weights = ray.get(hub.newer_than.remote(version))
        if weights is None:
            return seen
        seen.append((version, weights[0]))


def main(trial):
    hub = Hub.remote()
    subscribers = [subscribe.remote(hub) for _ in range(3)]
    faults = node_of("Hub"), worker_of("subscribe")
    versions = trial.drive(lambda i: hub.publish.remote(np.full(1000, i + 1)), *faults, gap=120)
    trial.get(hub.publish.remote(None))
    same("versions", versions, range(1, len(versions) + 1))
    for seen in trial.get(subscribers):
        same("weights", seen, [(version, version) for version in sorted({version for version, _ in seen})])


if __name__ == "__main__":
    run(main)
