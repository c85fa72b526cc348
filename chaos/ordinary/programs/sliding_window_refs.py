"""A long task keeps a window of child tasks and large puts in flight, and reads some of them much later."""

import itertools
import random

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


@ray.remote(num_cpus=0)
def score(weights):
    return float(weights[0]), random.random()


@ray.remote
def optimise(monitor):
    pending, kept, seen = [], [], []
    for step in itertools.count():
        compute()
        weights = ray.put(np.full(30_000, step))
        if step % 25 == 0:
            kept.append(weights)
        pending.append(score.remote(weights))
        if len(pending) > 4:
            [done], pending = ray.wait(pending)
            seen.append(ray.get(done))
            if not ray.get(monitor.report.remote(seen[-1])):
                return seen, [int(array[-1]) for array in ray.get(kept)]


def main(trial):
    monitor = Monitor.remote()
    (seen, kept), told = outlast(trial, optimise.remote(monitor), monitor, node_of("optimise"), worker_of("optimise"))
    same("scores", told, seen)
    same("kept weights", kept, range(0, len(seen) + 4, 25))


if __name__ == "__main__":
    run(main)
