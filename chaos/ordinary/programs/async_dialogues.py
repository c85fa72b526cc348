"""A task runs eight dialogues at once under asyncio.run, each awaiting a sampling model and then reporting."""

import asyncio
import random

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Model:
    async def complete(self, prompt):
        await asyncio.sleep(random.uniform(0.02, 0.08))
        return prompt + random.choice("abcdef")


@ray.remote
def converse(model, ledger):
    slots = asyncio.Semaphore(8)

    async def dialogue(number):
        async with slots:
            text = f"{number}:"
            for _ in range(5):
                text = await model.complete.remote(text)
            return await ledger.add.remote(text), text

    async def everything():
        return await asyncio.gather(*map(dialogue, range(300)))

    return asyncio.run(everything())


def main(trial):
    model, ledger = Model.remote(), Ledger.remote()
    dialogues = trial.finish(converse.remote(model, ledger), ledger.size, node_of("converse"), gap=50)
    same("dialogues", enumerate(trial.get(ledger.read.remote()), 1), sorted(dialogues))


if __name__ == "__main__":
    run(main)
