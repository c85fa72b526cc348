# Bug M16: fixed.
"""Two actors sum by `torch.distributed`, and one's node dies between steps. That actor is dead for good, and the
other's step raises. Both should go on."""

from tools.shared_folder import *


@ray.remote(num_cpus=2)
class Rank:
    def __init__(self, rank):
        import torch.distributed

        torch.distributed.init_process_group("gloo", init_method="tcp://127.0.0.1:29511", rank=rank, world_size=2)
        self.total = 0

    def step(self):
        import torch.distributed

        torch.distributed.all_reduce(gradient := torch.ones(1))
        self.total += int(gradient)
        return self.total


def main():
    _, safe, doomed = cluster()
    ranks = [on(node, Rank).remote(rank) for rank, node in enumerate([safe, doomed])]
    for _ in range(5):
        get([rank.step.remote() for rank in ranks], 120)
    kill(doomed)
    return differs([answer(ref, 40) for ref in [rank.step.remote() for rank in ranks]], [12, 12])


run(main)
