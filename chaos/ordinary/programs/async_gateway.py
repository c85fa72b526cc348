"""An async gateway limits its calls to a model with a semaphore, times them out, and shares those in flight."""

import asyncio
import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def infer(prompt):
    time.sleep(random.uniform(0.005, 0.06))
    return prompt, random.random()


@ray.remote
class Gateway:
    def __init__(self, billing):
        self.billing, self.slots, self.flights, self.answers = billing, asyncio.Semaphore(2), {}, {}

    async def fetch(self, prompt):
        async with self.slots:
            await self.billing.add.remote(prompt)
            return await infer.remote(prompt)

    async def ask(self, request, prompt):
        if prompt not in self.flights:
            self.flights[prompt] = asyncio.create_task(self.fetch(prompt))
        try:
            self.answers[request] = await asyncio.wait_for(asyncio.shield(self.flights[prompt]), 0.05)
        except asyncio.TimeoutError:
            self.answers[request] = None
        return self.answers[request]

    async def drain(self):
        await asyncio.gather(*self.flights.values())
        return self.answers


def main(trial):
    billing = Ledger.remote()
    gateway = Gateway.remote(billing)
    told = trial.drive(lambda step: gateway.ask.remote(step, step // 3), node_of("Gateway"), gap=150)
    same("answers", sorted(trial.get(gateway.drain.remote()).items()), enumerate(told))
    same("bills", sorted(trial.get(billing.read.remote())), range((len(told) + 2) // 3))


if __name__ == "__main__":
    run(main)
