"""An async actor's endless method polls a simulator with a timeout, while other calls change its goal."""

import asyncio
import os
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Pilot:
    def __init__(self):
        self.goal, self.sent = 0, []

    async def fly(self, ledger):
        while self.goal is not None:
            self.sent.append((self.goal, await asyncio.to_thread(os.getpid) > 0, time.time()))
            await asyncio.wait([asyncio.wrap_future(ledger.add.remote(self.sent[-1]).future())], timeout=0.004)
            await asyncio.sleep(0.02)
        return self.sent, await ledger.read.remote()

    async def aim(self, goal):
        before, self.goal = self.goal, goal
        return before


def main(trial):
    pilot = Pilot.remote()
    flight = pilot.fly.remote(Ledger.remote())
    told = trial.drive(lambda i: pilot.aim.remote(i + 1), node_of("Pilot"), worker_of("Pilot"), gap=100)
    pilot.aim.remote(None)
    same("goals", told, range(len(told)))
    same("commands", *trial.get(flight))


if __name__ == "__main__":
    run(main)
