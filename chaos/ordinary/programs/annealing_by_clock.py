"""A long task cools by the clock, with unseeded moves, and stamps what it reports."""

import random
import time
import uuid
from datetime import datetime

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


@ray.remote
def anneal(monitor):
    start, x, trace = time.monotonic(), 0.0, []
    while True:
        compute()
        age = time.monotonic() - start
        x += random.gauss(0, 1 / (1 + age)) + np.random.rand()
        trace.append((age, x, datetime.now().isoformat(), uuid.uuid4().hex))
        if not ray.get(monitor.report.remote(trace[-1])):
            return trace


def main(trial):
    monitor = Monitor.remote()
    trace, told = outlast(trial, anneal.remote(monitor), monitor, node_of("anneal"), node_of("anneal"))
    same("trace", told, trace)
    same("ages", [entry[0] for entry in told], sorted(entry[0] for entry in told))
    assert len({entry[3] for entry in told}) == len(told), "an ID was repeated"


if __name__ == "__main__":
    run(main)
