"""A long task sits inside SciPy's integrator, whose right-hand side reports each evaluation."""

from scipy.integrate import solve_ivp

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


class Stopped(Exception):
    pass


def integrate(report):
    def slope(t, y):
        if not report((t, *y)):
            raise Stopped
        return [y[1], 2 * (1 - y[0] ** 2) * y[1] - y[0]]

    try:
        solve_ivp(slope, (0, 1e6), [2.0, 0.0], method="Radau")
    except Stopped:
        return


@ray.remote
def identify(monitor):
    integrate(lambda entry: compute() or ray.get(monitor.report.remote(entry)))


def main(trial):
    monitor, twin = Monitor.remote(), []
    _, told = outlast(trial, identify.remote(monitor), monitor, node_of("identify"))
    integrate(lambda entry: twin.append(entry) or len(twin) < len(told))
    same("evaluations", told, twin)


if __name__ == "__main__":
    run(main)
