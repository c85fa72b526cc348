"""A task makes an ActorPool of evaluators, and passes on their unseeded scores in the order that they come."""

import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util import ActorPool


@ray.remote
class Evaluator:
    def __init__(self):
        self.scored = []

    def score(self, policy):
        time.sleep(random.uniform(0.1, 0.3))
        self.scored.append((policy, random.random()))
        return self.scored[-1]

    def history(self):
        return self.scored


@ray.remote
def tournament(table):
    evaluators, scores = [Evaluator.remote() for _ in range(3)], []
    for score in ActorPool(evaluators).map_unordered(lambda actor, policy: actor.score.remote(policy), range(200)):
        scores.append(score)
        table.add.remote(score)
    return scores, [score for actor in evaluators for score in ray.get(actor.history.remote())]


def main(trial):
    table = Ledger.remote()
    scores, kept = trial.finish(tournament.remote(table), table.size, node_of("tournament"), worker_of("Evaluator"))
    same("policies", sorted(policy for policy, _ in scores), range(200))
    same("evaluations", sorted(kept), sorted(scores))
    trial.wait_until(lambda: trial.get(table.size.remote()) >= 200)
    same("table", trial.get(table.read.remote()), scores)


if __name__ == "__main__":
    run(main)
