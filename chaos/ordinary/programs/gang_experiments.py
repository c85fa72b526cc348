"""A task reserves a placement group for each experiment, runs two ranks in it, and gives it back."""

import os
import socket
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util.placement_group import placement_group, remove_placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote(num_cpus=1)
def rank(number, seed):
    time.sleep(0.15)
    return {"rank": number, "score": np.random.default_rng([seed, number]).random(), "host": socket.gethostname()}


@ray.remote
def sweep(ledger):
    results = []
    for _ in range(50):
        group = placement_group([{"CPU": 1}] * 2, strategy="PACK")
        ray.get(group.ready())
        seed = int.from_bytes(os.urandom(4), "little")
        places = [PlacementGroupSchedulingStrategy(group, placement_group_bundle_index=i) for i in range(2)]
        results.append(ray.get([rank.options(scheduling_strategy=p).remote(i, seed) for i, p in enumerate(places)]))
        ray.get(ledger.add.remote(results[-1]))
        remove_placement_group(group)
    return results


def main(trial):
    ledger = Ledger.remote()
    results = trial.finish(sweep.remote(ledger), ledger.size, node_of("sweep"), gap=10)
    same("results", trial.get(ledger.read.remote()), results)
    trial.wait_until(lambda: ray.available_resources().get("CPU") == ray.cluster_resources()["CPU"])


if __name__ == "__main__":
    run(main)
