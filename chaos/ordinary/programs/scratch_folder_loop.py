"""A long task spills rollouts to a temporary folder, and reads and removes each ten steps later."""

import itertools
import os
import tempfile

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


@ray.remote
def collect(monitor):
    with tempfile.TemporaryDirectory() as scratch:
        for step in itertools.count():
            compute()
            np.save(f"{scratch}/{step}.npy", np.full(100, step))
            if step >= 10:
                old = f"{scratch}/{step - 10}.npy"
                entry = int(np.load(old).sum()), len(os.listdir(scratch))
                os.remove(old)
                if not ray.get(monitor.report.remote(entry)):
                    return


def main(trial):
    monitor = Monitor.remote()
    _, told = outlast(trial, collect.remote(monitor), monitor, worker_of("collect"), node_of("collect"))
    same("rollouts", told, [(100 * i, 11) for i in range(len(told))])


if __name__ == "__main__":
    run(main)
