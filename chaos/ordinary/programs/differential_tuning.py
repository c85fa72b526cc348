"""A task tunes a damper with SciPy's unseeded differential evolution, and maps each generation over tasks."""

import time

import numpy as np
from scipy import integrate, optimize

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def settle(gains):
    time.sleep(0.05)
    path = integrate.solve_ivp(lambda _, y: [y[1], -gains[0] * y[0] - gains[1] * y[1]], (0, 2), [1, 0])
    return float(np.abs(path.y[0]).mean())


@ray.remote
def tune(ledger):
    best = []

    def report(intermediate_result):
        best.append((intermediate_result.x.copy(), intermediate_result.fun))
        ray.get(ledger.add.remote(best[-1]))

    def spread(_, population):
        return ray.get([settle.remote(gains) for gains in population])

    optimize.differential_evolution(
        sum,
        [(0, 9)] * 2,
        maxiter=80,
        popsize=4,
        tol=0,
        atol=-1,
        polish=False,
        workers=spread,
        updating="deferred",
        callback=report,
    )
    return best


def main(trial):
    ledger = Ledger.remote()
    best = trial.finish(tune.remote(ledger), ledger.size, node_of("tune"))
    same("generations", trial.get(ledger.read.remote()), best)


if __name__ == "__main__":
    run(main)
