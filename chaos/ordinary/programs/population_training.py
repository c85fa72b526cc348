"""A task has the worst of its PyTorch members copy the best one's state by a ref, and perturbs its rate."""

import copy
import time

import numpy as np
import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


class Member:
    def __init__(self, seed):
        self.data = torch.Generator().manual_seed(seed)
        self.model = torch.nn.Linear(8, 1)
        torch.nn.init.zeros_(self.model.weight)
        torch.nn.init.zeros_(self.model.bias)
        self.optimiser = torch.optim.SGD(self.model.parameters(), lr=0.001, momentum=0.5)

    def train(self):
        x = torch.randn(32, 8, generator=self.data)
        loss = (self.model(x).squeeze() - x.sum(1).sin()).square().mean()
        self.optimiser.zero_grad()
        loss.backward()
        self.optimiser.step()
        return loss.item()

    def state(self):
        return self.model.state_dict(), self.optimiser.state_dict()

    def exploit(self, state, rate):
        weights, optimiser = copy.deepcopy(state)
        self.model.load_state_dict(weights)
        self.optimiser.load_state_dict(optimiser)
        self.optimiser.param_groups[0]["lr"] = rate


@ray.remote
def evolve(ledger):
    members, history = [ray.remote(Member).remote(seed) for seed in range(3)], []
    for _ in range(250):
        losses = ray.get([member.train.remote() for member in members])
        rate = float(np.random.uniform(0.001, 0.02))
        members[np.argmax(losses)].exploit.remote(members[np.argmin(losses)].state.remote(), rate)
        history.append((losses, rate))
        ray.get(ledger.add.remote(history[-1]))
        time.sleep(0.04)
    return history


def main(trial):
    ledger = Ledger.remote()
    history = trial.finish(evolve.remote(ledger), ledger.size, node_of("evolve"), worker_of("Member"), gap=40)
    same("generations", trial.get(ledger.read.remote()), history)
    twins = [Member(seed) for seed in range(3)]
    for losses, rate in history:
        same("losses", losses, [twin.train() for twin in twins])
        twins[np.argmax(losses)].exploit(twins[np.argmin(losses)].state(), rate)


if __name__ == "__main__":
    run(main)
