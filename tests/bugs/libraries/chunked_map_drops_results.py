# Bug C1103: fixed.
"""A function given to `Executor.map(chunksize=5)` raises `StopIteration` for one of ten inputs. Seven results came, and
no error. It should be an error."""

from tools.projects import *
import upwell
from upwell.util.executor import Executor


def first(row):
    return next(iter(row))


def main():
    upwell.init(num_cpus=1)
    rows = [[] if i == 2 else [i] for i in range(10)]
    got = outcome(lambda: list(Executor().map(first, rows, chunksize=1 if CONTROL else 5)))
    return differs(got if isinstance(got, list) else "an error", "an error")


run(main)
