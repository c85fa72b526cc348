# Bug R1412: fixed.
"""An unseeded actor builds a model, and gives its torch.initial_seed(). That seed gave other weights."""

from harness import *


class Learner:
    def begin(self):
        import torch

        return torch.nn.Linear(2, 1).weight.tolist(), torch.initial_seed()


def main():
    import torch

    start()
    weights, seed = Learner().begin() if CONTROL else get(ray.remote(Learner).remote().begin.remote())
    torch.manual_seed(seed)
    again = torch.nn.Linear(2, 1).weight.tolist()
    print(f"the run had {weights}, and its seed gives {again}")
    return weights != again


run(main)
