"""An actor streams sampled tokens from a generator method, to a task that reports each sentence."""

import random
import time

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Speaker:
    def __init__(self):
        self.said = []

    def speak(self):
        self.said.append([])
        for _ in range(random.randint(3, 8)):
            time.sleep(0.02)
            self.said[-1].append(torch.distributions.Categorical(torch.ones(50)).sample().item())
            yield self.said[-1][-1]

    def history(self):
        return self.said


@ray.remote
def listen(speaker, ledger):
    for _ in range(120):
        ray.get(ledger.add.remote([ray.get(ref) for ref in speaker.speak.remote()]))


def main(trial):
    speaker, ledger = Speaker.remote(), Ledger.remote()
    trial.finish(listen.remote(speaker, ledger), ledger.size, node_of("Speaker"), worker_of("listen"))
    same("sentences", trial.get(ledger.read.remote()), trial.get(speaker.history.remote()))


if __name__ == "__main__":
    run(main)
