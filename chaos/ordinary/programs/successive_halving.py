"""A scheduler stops the worse trials at each rung, while a task keeps four unseeded trials running."""

import heapq
import itertools
import math
import random
import time
import uuid
from collections import defaultdict

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


class Halving:
    def __init__(self):
        self.rungs = defaultdict(list)
        self.tickets = itertools.count(1)
        self.reports = 0

    def report(self, name, rung, loss):
        self.reports += 1
        heapq.heappush(self.rungs[rung], (loss, name))
        best = heapq.nsmallest(max(1, len(self.rungs[rung]) // 2), self.rungs[rung])
        return next(self.tickets), (loss, name) in best

    def count(self):
        return self.reports


@ray.remote
def attempt(scheduler, rate):
    name, reports = uuid.uuid4().hex[:8], []
    for rung in range(4):
        time.sleep(0.1)
        loss = abs(math.log10(rate) + 3) + random.gauss(0, 0.3)
        ticket, goes_on = ray.get(scheduler.report.remote(name, rung, loss))
        reports.append((ticket, goes_on, name, rung, loss))
        if not goes_on:
            break
    return reports


@ray.remote
def tune(scheduler):
    running, reports = [], []
    for _ in range(200):
        running.append(attempt.remote(scheduler, 10 ** random.uniform(-5, -1)))
        if len(running) == 4:
            done, running = ray.wait(running)
            reports += ray.get(done[0])
    return reports + [report for rest in ray.get(running) for report in rest]


def main(trial):
    scheduler = ray.remote(Halving).remote()
    reports = sorted(trial.finish(tune.remote(scheduler), scheduler.count, node_of("tune"), gap=60))
    twin = Halving()
    same("decisions", [report[:2] for report in reports], [twin.report(*report[2:]) for report in reports])
    same("reports", [trial.get(scheduler.count.remote())], [len(reports)])


if __name__ == "__main__":
    run(main)
