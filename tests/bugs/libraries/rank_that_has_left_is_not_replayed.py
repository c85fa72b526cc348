# Bug M16: fixed.
"""Two actors have summed by `torch.distributed`, and one has left the group. The other's node dies. It must not wait
for the first to join again, and both should give their totals."""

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
    get(ranks[0].__ray_call__.remote(lambda _: sys.modules["torch.distributed"].destroy_process_group()))
    kill(doomed)
    return differs(answer([rank.__ray_call__.remote(lambda it: it.total) for rank in ranks], 120), [10, 10])


run(main)
