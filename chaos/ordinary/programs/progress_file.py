"""A long task writes a row of CSV for each step to a file that it holds open, and flushes now and then."""

import csv
import itertools
import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


@ray.remote
def evaluate(path, monitor):
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        for step in itertools.count():
            compute()
            row = [str(step), str(time.time()), str(random.random())]
            writer.writerow(row)
            if step % 7 == 0:
                file.flush()
            if not ray.get(monitor.report.remote(row)):
                return


def main(trial):
    monitor, path = Monitor.remote(), trial.folder / "progress.csv"
    _, told = outlast(trial, evaluate.remote(path, monitor), monitor, node_of("evaluate"), worker_of("evaluate"))
    same("rows", csv.reader(path.read_text().splitlines()), told)


if __name__ == "__main__":
    run(main)
