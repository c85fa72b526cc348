"""A PyTorch critic clips gradients in tensor hooks, and sums them over several calls before each step."""

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Critic:
    def __init__(self):
        torch.manual_seed(0)
        self.net = torch.nn.Linear(4, 1)
        self.net.weight.register_hook(lambda grad: grad.clamp(-0.05, 0.05))
        self.optimiser = torch.optim.SGD(self.net.parameters(), 0.01)

    def learn(self, i):
        (self.net(torch.randn(8, 4)) - i % 9).square().mean().backward()
        if i % 7 == 6:
            self.optimiser.step()
            self.optimiser.zero_grad()
        return i

    def weights(self):
        return self.net.weight.detach().numpy()


def main(trial):
    critic = ray.remote(Critic).remote()
    told = trial.drive(critic.learn.remote, node_of("Critic"), worker_of("Critic"), gap=200)
    twin = Critic()
    same("steps", told, [twin.learn(i) for i in range(len(told))])
    same("weights", trial.get(critic.weights.remote()), twin.weights())


if __name__ == "__main__":
    run(main)
