"""A task runs Reptile: it sends a network's state to unseeded children, and reports each new state as tensors."""

import time

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def adapt(state):
    net = torch.nn.Linear(3, 1)
    net.load_state_dict(state)
    x = torch.randn(16, 3)
    (net(x) - x.sum(1, keepdim=True)).square().mean().backward()
    torch.optim.SGD(net.parameters(), 0.1).step()
    time.sleep(0.06)
    return net.state_dict()


@ray.remote
def reptile(ledger):
    state, states = torch.nn.Linear(3, 1).state_dict(), []
    for _ in range(120):
        adapted = ray.get([adapt.remote(state) for _ in range(2)])
        state = {name: torch.stack([one[name] for one in adapted]).mean(0) for name in state}
        states.append(state)
        ray.get(ledger.add.remote(state))
    return states


def main(trial):
    ledger = Ledger.remote()
    states = trial.finish(reptile.remote(ledger), ledger.size, node_of("reptile"), worker_of("reptile"))
    same(
        "states", [s["weight"].numpy() for s in trial.get(ledger.read.remote())], [s["weight"].numpy() for s in states]
    )


if __name__ == "__main__":
    run(main)
