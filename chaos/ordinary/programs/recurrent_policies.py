"""A policy server keeps an LSTM's hidden state for each robot, and samples from a generator of its own."""

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Policy:
    def __init__(self):
        torch.manual_seed(3)
        self.lstm = torch.nn.LSTM(4, 16).eval()
        self.hidden = {}
        self.generator = torch.Generator().manual_seed(4)

    @torch.inference_mode()
    def act(self, robot, observation):
        out, self.hidden[robot] = self.lstm(observation[None], self.hidden.get(robot))
        return torch.multinomial(out[0].softmax(0), 1, generator=self.generator).item(), out.numpy()


def request(i):
    return f"robot{i % 5}", torch.arange(4.0).add(i).sin()


def main(trial):
    policy, twin = ray.remote(Policy).remote(), Policy()
    replies = trial.drive(lambda i: policy.act.remote(*request(i)), node_of("Policy"), worker_of("Policy"))
    same("actions", replies, [twin.act(*request(i)) for i in range(len(replies))])


if __name__ == "__main__":
    run(main)
