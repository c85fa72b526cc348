"""A task races three planners under asyncio.wait, and reports the first plan of each race."""

import asyncio
import random
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def attempt_plan(planner):
    time.sleep(random.uniform(0.04, 0.12))
    return planner, np.random.rand(3).tolist()


async def race(ledger):
    plans = []
    for _ in range(100):
        futures = [asyncio.wrap_future(attempt_plan.remote(name).future()) for name in ("rrt", "prm", "chomp")]
        done, _ = await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        plans.append(done.pop().result())
        await ledger.add.remote(plans[-1])
        await asyncio.gather(*futures)
    return plans


@ray.remote
def navigate(ledger):
    return asyncio.run(race(ledger))


def main(trial):
    ledger = Ledger.remote()
    plans = trial.finish(navigate.remote(ledger), ledger.size, node_of("navigate"), gap=30)
    same("plans", trial.get(ledger.read.remote()), plans)


if __name__ == "__main__":
    run(main)
