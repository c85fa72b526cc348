# Bug C1102: fixed.
"""B2, docs/libraries.md: `register_ray` runs joblib's batches as tasks, and `Executor` is a
`concurrent.futures.Executor`. No fault.

A driver feeds the results of `Executor.map` to `joblib.Parallel`, as they come. It hangs for ever, and from then on
so does every `await ref` and `ref.future()` in the process. The control has `ProcessPoolExecutor` for the first
stage."""

from tools.projects import *

from concurrent.futures import ProcessPoolExecutor

import joblib
from upwell.util.executor import Executor
from upwell.util.joblib import register_ray


def simulate(n):
    time.sleep(0.3)
    return -n


def pipeline():
    executor = ProcessPoolExecutor(2) if CONTROL else Executor(2)
    results = executor.map(simulate, range(40))
    return sum(joblib.Parallel(n_jobs=2, backend="ray")(joblib.delayed(abs)(result) for result in results))


def main():
    start(3, 2)
    register_ray()
    total = outcome(pipeline, 40)
    return differs((total, outcome(lambda: ray.put(1).future().result(), 5)), (780, 1))


run(main)
