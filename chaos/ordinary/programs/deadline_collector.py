"""A task gives each round of rollouts a deadline, and carries the late ones' refs into the next round."""

import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote(num_cpus=0)
def rollout(i):
    time.sleep(random.random() / 8)
    return i


@ray.remote
def gather(ledger):
    late, rounds = [], []
    for first in range(0, 400, 2):
        late += [rollout.remote(first), rollout.remote(first + 1)]
        deadline = time.perf_counter() + 0.06
        done, late = ray.wait(late, num_returns=len(late), timeout=max(0, deadline - time.perf_counter()))
        rounds.append((ray.get(done), time.perf_counter() > deadline))
        ledger.add.remote(rounds[-1])
    return rounds, ray.get(late), ray.get(ledger.read.remote())


def main(trial):
    ledger = Ledger.remote()
    rounds, late, kept = trial.finish(gather.remote(ledger), ledger.size, node_of("gather"), gap=25)
    same("rounds", kept, rounds)
    same("rollouts", sorted(late + [i for done, _ in rounds for i in done]), range(400))


if __name__ == "__main__":
    run(main)
